package client

// A backup is a directory:
//
//	backup.json   the manifest, written last
//	incomplete    exists while a command writes the backup, and keeps a second one out
//	group-N       the chunks of one group, each after its length in 4 big-endian bytes

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
)

const (
	manifestFileName = "backup.json"
	manifestFormat   = 1
	claimFileName    = "incomplete"
	// maxConcurrentUploads bounds the groups that a restore sends at once.
	maxConcurrentUploads = 8
	releaseTimeout       = 5 * time.Second
	// salvageHoldTime covers a copy of the largest object.
	salvageHoldTime = 24 * time.Hour
)

type manifest struct {
	Format int `json:"format"`
	api.Backup
	// Checksums holds the SHA-256 of each group's file.
	Checksums []string `json:"sha256"`
}

func getGroupPath(directory string, group uint32) string {
	return filepath.Join(directory, fmt.Sprint("group-", group))
}

func getChunksPath(backupID string, group uint32) string {
	return fmt.Sprintf("admin/backups/%s/groups/%d/chunks", escapeSegment(backupID), group)
}

// BackupOptions are those of CreateBackup.
type BackupOptions struct {
	// MaxRetainedBytes bounds the deleted bytes that the cluster retains. By default the retention ends only
	// once it exceeds a quarter of the present free space, and less than that is free.
	MaxRetainedBytes *int64
}

// BackUpMetadata is CreateBackup with the default options.
func (c *Client) BackUpMetadata(ctx context.Context, directory string) (*api.Backup, error) {
	return c.CreateBackup(ctx, directory, BackupOptions{})
}

// ReleaseBackup lets the cluster delete the bytes that only this backup lists. It succeeds for an unknown ID, and requires an administrator.
func (c *Client) ReleaseBackup(ctx context.Context, id string) error {
	return c.callWithoutReply(ctx, http.MethodDelete, "admin/backups/"+escapeSegment(id), nil)
}

// CreateBackup saves the cluster's metadata, as of one instant, in a directory that is empty or absent. The cluster
// then retains the bytes that it lists, instead of those of the earlier backups. It requires an administrator.
func (c *Client) CreateBackup(ctx context.Context, directory string, options BackupOptions) (*api.Backup, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	claimPath := filepath.Join(directory, claimFileName)
	if err := createFile(claimPath, func(io.Writer) error { return nil }); errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("directory %s is not empty: another backup is being written to it, or was interrupted", directory)
	} else if err != nil {
		return nil, err
	}
	defer os.Remove(claimPath)
	if entries, err := os.ReadDir(directory); err != nil {
		return nil, err
	} else if len(entries) > 1 {
		return nil, fmt.Errorf("directory %s is not empty, and a backup replaces no file", directory)
	}
	begin := request{method: http.MethodPost, path: "admin/backups", holdTime: changeHoldTime}
	if options.MaxRetainedBytes != nil {
		begin.query = url.Values{"max_retained_bytes": {fmt.Sprint(*options.MaxRetainedBytes)}}
	}
	backup, err := callAPI[api.Backup](ctx, c, begin, nil)
	if err != nil {
		return nil, err
	}
	saved := manifest{Format: manifestFormat, Backup: *backup, Checksums: make([]string, len(backup.Groups))}
	// All groups are read at once, because a node releases a snapshot that nobody reads.
	downloads, downloadCtx := errgroup.WithContext(ctx)
	for index, group := range backup.Groups {
		downloads.Go(func() error {
			return createFile(getGroupPath(directory, group.Group), func(file io.Writer) error {
				hash := sha256.New()
				err := c.downloadGroup(downloadCtx, backup.ID, group, io.MultiWriter(file, hash))
				saved.Checksums[index] = hex.EncodeToString(hash.Sum(nil))
				return err
			})
		})
	}
	if err = downloads.Wait(); err == nil {
		err = createFile(filepath.Join(directory, manifestFileName), func(file io.Writer) error { return json.NewEncoder(file).Encode(saved) })
	}
	if err == nil {
		err = errors.Join(syncPath(directory), syncPath(filepath.Join(directory, "..")))
	}
	if err != nil {
		releaseCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		_ = c.ReleaseBackup(releaseCtx, backup.ID)                // Otherwise it expires.
		_ = os.Remove(filepath.Join(directory, manifestFileName)) // The command can then be repeated.
		for _, group := range backup.Groups {
			_ = os.Remove(getGroupPath(directory, group.Group))
		}
		return nil, err
	}
	// After an unknown outcome the earlier backup may be released, so the files stay.
	if err := c.callWithoutReply(ctx, http.MethodPost, "admin/backups/"+escapeSegment(backup.ID)+"/finish", nil); err != nil {
		return nil, fmt.Errorf("the files in %s are written, but the cluster has not confirmed that it retains their bytes: %w", directory, err)
	}
	return backup, nil
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func createFile(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Sync(), file.Close())
}

func (c *Client) downloadGroup(ctx context.Context, backupID string, group api.BackupGroup, file io.Writer) error {
	for start := ""; ; {
		query := url.Values{"node": {group.Node}, "start": {start}}
		chunk, err := callAPI[api.BackupChunk](ctx, c, request{method: http.MethodGet, path: getChunksPath(backupID, group.Group), query: query, holdTime: changeHoldTime}, nil)
		if err != nil {
			return err
		}
		if _, err := file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(chunk.Data))), chunk.Data...)); err != nil || chunk.Next == "" {
			return err
		}
		start = chunk.Next
	}
}

// loadManifest also verifies every file of the backup.
func loadManifest(directory string) (*manifest, error) {
	path := filepath.Join(directory, manifestFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s holds no complete backup: %w", directory, err)
	}
	saved := &manifest{}
	if err := json.Unmarshal(encoded, saved); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if saved.Format != manifestFormat || len(saved.Checksums) != len(saved.Groups) {
		return nil, fmt.Errorf("%s has format %d and %d checksums, expected format %d and %d", path, saved.Format, len(saved.Checksums), manifestFormat, len(saved.Groups))
	}
	for index, group := range saved.Groups {
		file, err := os.Open(getGroupPath(directory, group.Group))
		if err != nil {
			return nil, err
		}
		hash := sha256.New()
		_, err = io.Copy(hash, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		if hex.EncodeToString(hash.Sum(nil)) != saved.Checksums[index] {
			return nil, fmt.Errorf("%s is damaged: its SHA-256 differs from that in %s", file.Name(), manifestFileName)
		}
	}
	return saved, nil
}

// RestoreBackup plans, or carries out, the continuation of the Raft groups that have lost metadata from the backup in directory.
// With change.AcceptDataLoss it returns every group to the backup. It requires an administrator.
func (c *Client) RestoreBackup(ctx context.Context, directory string, change api.ChangeRequest) (*api.ChangePlan, error) {
	saved, err := loadManifest(directory)
	if err != nil {
		return nil, err
	}
	call, body := request{method: http.MethodPost, path: "admin/restore/backup", holdTime: changeHoldTime}, api.RestoreRequest{Change: change, Backup: saved.Backup}
	body.Change.Apply = false
	preview, err := callAPI[api.RestorePlan](ctx, c, call, body)
	if err != nil {
		return nil, err
	}
	if !change.Apply || len(preview.Plan.Problems) > 0 {
		return &preview.Plan, nil
	}
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentUploads)
	for _, group := range preview.Uploads {
		uploads.Go(func() error { return c.uploadGroup(uploadCtx, saved.ID, group, getGroupPath(directory, group.Group)) })
	}
	if err := uploads.Wait(); err != nil {
		return nil, err
	}
	body.Change, body.Uploads = change, preview.Uploads
	applied, err := callAPI[api.RestorePlan](ctx, c, call, body)
	if err != nil {
		return nil, err
	}
	return &applied.Plan, nil
}

func (c *Client) uploadGroup(ctx context.Context, backupID string, group api.BackupGroup, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for chunk, remaining := (api.RestoreChunk{Node: group.Node}), info.Size(); !chunk.Last; chunk.Number++ {
		var length uint32
		if err = binary.Read(file, binary.BigEndian, &length); err == nil {
			chunk.Data = make([]byte, length)
			_, err = io.ReadFull(file, chunk.Data)
		}
		if err != nil {
			return fmt.Errorf("read chunk %d of %s: %w", chunk.Number, path, err)
		}
		remaining -= int64(binary.Size(length)) + int64(length)
		chunk.Last = remaining == 0
		if _, err := callAPI[struct{}](ctx, c, request{method: http.MethodPost, path: getChunksPath(backupID, group.Group), holdTime: changeHoldTime}, chunk); err != nil {
			return err
		}
	}
	return nil
}

// SalvageCopies makes objects of one page of the copies that a restore has left without a record. It requires an administrator.
func (c *Client) SalvageCopies(ctx context.Context, page api.SalvageRequest) (*api.SalvageReport, error) {
	return callAPI[api.SalvageReport](ctx, c, request{method: http.MethodPost, path: "admin/salvage", holdTime: salvageHoldTime}, page)
}

// FinishSalvage declares that every storage node's copies have been salvaged. It requires an administrator.
func (c *Client) FinishSalvage(ctx context.Context) error {
	return c.callWithoutReply(ctx, http.MethodPost, "admin/salvage/finish", nil)
}
