package api

import (
	"context"
	"strconv"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/rpc"
)

const backupChunksPath = "admin/backups/{id}/groups/{group}/chunks"

// evictionTimeout bounds the check of intermediate outputs that follows a restore.
const evictionTimeout = 10 * time.Minute

func (h *handler) listBackupRoutes() []route {
	return []route{
		{"POST", "admin/backups", accessAdministrator, withReply(h.beginBackup)},
		{"GET", backupChunksPath, accessAdministrator, withReply(h.readBackupChunk)},
		{"POST", backupChunksPath, accessAdministrator, withBody(maxSpecBytes, h.writeRestoreChunk)},
		{"POST", "admin/restore/backup", accessAdministrator, h.withJobCheck(withBody(maxBodyBytes, h.restoreBackup))},
		{"POST", "admin/salvage", accessAdministrator, withBody(maxBodyBytes, h.salvagePage)},
	}
}

func (h *handler) beginBackup(c *call) (*api.Backup, error) {
	return h.administrator.BeginBackup(c.Context())
}

func (c *call) parseGroup() (uint32, error) {
	group, err := strconv.ParseUint(c.PathValue("group"), 10, 32)
	if err != nil {
		return 0, rpc.Errorf(rpc.Invalid, "group is %q, expected the number of a Raft group", c.PathValue("group"))
	}
	return uint32(group), nil
}

func (h *handler) readBackupChunk(c *call) (*api.BackupChunk, error) {
	group, err := c.parseGroup()
	if err != nil {
		return nil, err
	}
	query := c.URL.Query()
	return h.administrator.ReadBackupChunk(c.Context(), c.PathValue("id"), group, query.Get("node"), query.Get("start"))
}

func (h *handler) writeRestoreChunk(c *call, chunk *api.RestoreChunk) (*api.BackupGroup, error) {
	group, err := c.parseGroup()
	if err != nil {
		return nil, err
	}
	return &api.BackupGroup{Group: group, Node: chunk.Node}, h.administrator.WriteRestoreChunk(c.Context(), c.PathValue("id"), group, chunk)
}

func (h *handler) restoreBackup(c *call, request *api.RestoreRequest) (*api.RestorePlan, error) {
	ctx, cancel := context.WithTimeout(c.Context(), changeTimeout)
	defer cancel()
	plan, err := h.administrator.RestoreBackup(ctx, request)
	if err == nil && plan.Plan.Applied {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), evictionTimeout)
			defer cancel()
			h.jobs.EvictLostIntermediates(ctx)
		}()
	}
	return plan, err
}
