package api

import (
	"strconv"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/rpc"
)

const backupChunksPath = "admin/backups/{id}/groups/{group}/chunks"

func (h *handler) listBackupRoutes() []route {
	return []route{
		{"POST", "admin/backups", accessAdministrator, withReply(h.beginBackup)},
		{"POST", "admin/backups/{id}/finish", accessAdministrator, withoutReply(h.finishBackup)},
		{"DELETE", "admin/backups/{id}", accessAdministrator, withoutReply(h.releaseBackup)},
		{"GET", backupChunksPath, accessAdministrator, withReply(h.readBackupChunk)},
		{"POST", backupChunksPath, accessAdministrator, withBody(maxSpecBytes, h.writeRestoreChunk)},
		{"POST", "admin/restore", accessAdministrator, h.withJobCheck(withBody(maxBodyBytes, h.restoreMetadata))},
		{"POST", "admin/restore/backup", accessAdministrator, h.withJobCheck(withBody(maxSpecBytes, h.restoreBackup))},
		{"POST", "admin/salvage", accessAdministrator, withBody(maxBodyBytes, h.salvagePage)},
		{"POST", "admin/salvage/finish", accessAdministrator, withoutReply(h.finishSalvage)},
		{"GET", "admin/keys/suspended", accessAdministrator, withReply(h.listSuspendedKeys)},
		{"POST", "admin/keys/resume", accessAdministrator, withBody(maxBodyBytes, h.resumeKeys)},
	}
}

func (h *handler) beginBackup(c *call) (*api.Backup, error) {
	const parameter = "max_retained_bytes"
	ctx := new(invocation.Attempt).Begin(c.Request, time.Now(), c.user.Name, c.URL.Path)
	if c.URL.Query().Get(parameter) == "" {
		return h.recovery.BeginBackup(ctx, nil)
	}
	limit, err := c.parseOffset(parameter)
	if err != nil {
		return nil, err
	}
	return h.recovery.BeginBackup(ctx, &limit)
}

func (h *handler) finishBackup(c *call) error {
	return h.recovery.FinishBackup(c.Context(), c.PathValue("id"))
}

func (h *handler) releaseBackup(c *call) error {
	return h.recovery.ReleaseBackup(c.Context(), c.PathValue("id"))
}

func (h *handler) salvagePage(c *call, request *api.SalvageRequest) (*api.SalvageReport, error) {
	return h.recovery.SalvagePage(c.Context(), c.user.Id, request)
}

func (h *handler) finishSalvage(c *call) error { return h.recovery.FinishSalvage(c.Context()) }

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
	return h.recovery.ReadBackupChunk(c.Context(), c.PathValue("id"), group, query.Get("node"), query.Get("start"))
}

func (h *handler) writeRestoreChunk(c *call, chunk *api.RestoreChunk) (*api.BackupGroup, error) {
	group, err := c.parseGroup()
	if err != nil {
		return nil, err
	}
	return &api.BackupGroup{Group: group, Node: chunk.Node}, h.recovery.WriteRestoreChunk(c.Context(), c.PathValue("id"), group, chunk)
}

func (h *handler) restoreMetadata(c *call, request *api.ChangeRequest) (*api.ChangePlan, error) {
	ctx, cancel := c.beginChange()
	defer cancel()
	return h.recovery.RestoreMetadata(ctx, request)
}

func (h *handler) restoreBackup(c *call, request *api.RestoreRequest) (*api.RestorePlan, error) {
	c.auditBody(api.RestoreRequest{Change: request.Change, Backup: api.Backup{ID: request.Backup.ID, Time: request.Backup.Time}})
	ctx, cancel := c.beginChange()
	defer cancel()
	return h.recovery.RestoreBackup(ctx, request)
}
