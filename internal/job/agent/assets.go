package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	assetIdleTimeout = time.Hour
	// archiveIdleTimeout applies to the stream of an image, which only the children in its tree read.
	archiveIdleTimeout = 2 * assetTreeLifetime
	maxAssetFetchCount = 8
)

// assetEntry is one version of an asset in the node's cache.
type assetEntry struct {
	size        int64
	checksum    uint64
	idleTimeout time.Duration
	// referenceCount and lastUsed are guarded by the cache's mutex.
	referenceCount int
	lastUsed       time.Time

	// fetchMutex guards file, which is nil until the asset has been fetched.
	fetchMutex sync.Mutex
	file       *spool
	// users are the jobs that have taken file.
	users []*jobState

	progress assetProgress
}

// assetCache keeps assets, by object version, for later jobs.
type assetCache struct {
	// maxIdleSize bounds the bytes of the assets that no job uses.
	maxIdleSize int64

	mutex   sync.Mutex
	entries map[string]*assetEntry
	// trees are the distributions that this node coordinates, by version.
	trees map[string]*assetTree
}

// acquire returns the entry of asset, which stays cached until ctx ends.
func (c *assetCache) acquire(ctx context.Context, asset *metadatapb.Object, idleTimeout time.Duration) *assetEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[asset.FormatVersion()]
	if entry == nil {
		entry = &assetEntry{size: asset.Blob.GetSize(), checksum: asset.Blob.GetChecksum(), idleTimeout: idleTimeout}
		c.entries[asset.FormatVersion()] = entry
	}
	entry.referenceCount++
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		entry.referenceCount--
		entry.lastUsed = time.Now()
	})
	return entry
}

// evict removes the unused assets that are too old, or the least recently used ones beyond maxIdleSize.
func (c *assetCache) evict(now time.Time) {
	c.mutex.Lock()
	maps.DeleteFunc(c.trees, func(_ string, tree *assetTree) bool { return now.Sub(tree.lastJoin) > assetTreeLifetime })
	versions := slices.SortedFunc(maps.Keys(c.entries), func(first, second string) int {
		return c.entries[second].lastUsed.Compare(c.entries[first].lastUsed)
	})
	var evicted []*assetEntry
	var idleSize int64
	for _, version := range versions {
		entry := c.entries[version]
		if entry.referenceCount > 0 {
			continue
		}
		if idleSize += entry.size; idleSize > c.maxIdleSize || now.Sub(entry.lastUsed) > entry.idleTimeout {
			delete(c.entries, version)
			evicted = append(evicted, entry)
		}
	}
	c.mutex.Unlock()
	for _, entry := range evicted {
		entry.fetchMutex.Lock()
		if entry.file != nil {
			entry.file.remove()
		}
		entry.fetchMutex.Unlock()
	}
}

// getAssets returns the job's assets, and fetches those that the node lacks.
func (a *Agent) getAssets(j *jobState) ([]sandbox.File, error) {
	j.assetMutex.Lock()
	defer j.assetMutex.Unlock()
	if len(j.assetFiles) == len(j.plan.Assets) {
		return j.assetFiles, nil
	}
	assets, err := jobplan.GetPinnedObjects(j.ctx, a.config.Objects.Metadata, j.plan, j.plan.Assets...)
	if err != nil {
		return nil, err
	}
	files := make([]sandbox.File, len(assets))
	var group errgroup.Group
	group.SetLimit(maxAssetFetchCount)
	for index, asset := range assets {
		group.Go(job.GuardPanic(func() (err error) {
			files[index], err = a.fetchAsset(j, asset)
			files[index].Name = service.GetAssetName(j.plan, index)
			return err
		}))
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	j.assetFiles = files
	for _, asset := range assets {
		j.assetEntries = append(j.assetEntries, a.assets.acquire(j.ctx, asset.Object, assetIdleTimeout))
	}
	return files, nil
}

// getJobFiles returns what the job's sandboxes share until the node drops the job.
func (a *Agent) getJobFiles(j *jobState) *sandbox.JobFiles {
	j.assetMutex.Lock()
	defer j.assetMutex.Unlock()
	if j.jobFiles == nil {
		j.jobFiles = a.config.Sandboxes.NewJobFiles()
		context.AfterFunc(j.ctx, j.jobFiles.Release)
	}
	return j.jobFiles
}

func (a *Agent) fetchAsset(j *jobState, asset *metadatapb.PinnedObject) (sandbox.File, error) {
	if asset.Object == nil {
		return sandbox.File{}, fmt.Errorf("snapshot %s lacks asset %s", j.plan.SnapshotId, asset.Key)
	}
	entry := a.assets.acquire(j.ctx, asset.Object, assetIdleTimeout)
	entry.fetchMutex.Lock()
	defer entry.fetchMutex.Unlock()
	entry.users = slices.DeleteFunc(entry.users, func(user *jobState) bool { return user == j || user.ctx.Err() != nil })
	a.verifyAsset(entry, asset.Key)
	if entry.users = append(entry.users, j); entry.file == nil {
		download := assetDownload{asset.Object, shuffle.NewPinnedExtent(j.plan, asset), &entry.progress, io.Discard}
		file, err := a.downloadAsset(j.ctx, download, true)
		if errors.Is(err, errAssetChecksum) {
			file, err = a.downloadAsset(j.ctx, download, false)
		}
		if err != nil {
			return sandbox.File{}, err
		}
		entry.file = file
	}
	return entry.file.getFile(""), nil
}

// verifySharedFiles fails if the job has been dropped, as for a damaged image, asset or file of its init command.
func (a *Agent) verifySharedFiles(j *jobState) error {
	if err := a.verifyTrees(j); err != nil {
		return err
	}
	j.assetMutex.Lock()
	defer j.assetMutex.Unlock()
	for index := 0; index < len(j.assetEntries) && j.ctx.Err() == nil; index++ {
		entry := j.assetEntries[index]
		entry.fetchMutex.Lock()
		a.verifyAsset(entry, j.assetFiles[index].Name)
		entry.fetchMutex.Unlock()
	}
	return j.ctx.Err()
}

// verifyAsset discards the entry's file if it is damaged. The caller holds fetchMutex.
func (a *Agent) verifyAsset(entry *assetEntry, name string) {
	if entry.file == nil {
		return
	}
	if sum, err := computeFileChecksum(entry.file.getFile("")); err != nil || sum != entry.checksum {
		a.config.Logger.Warn("cached asset fails its checksum, and is fetched again", "asset", name, "error", err)
		a.discardAsset(entry)
	}
}

// discardAsset removes the entry's file, and drops the jobs that use it, whose tasks then run again. The caller holds fetchMutex.
func (a *Agent) discardAsset(entry *assetEntry) {
	a.mutex.Lock()
	for _, user := range entry.users {
		a.dropJob(user)
	}
	a.mutex.Unlock()
	entry.file.remove()
	entry.file, entry.users = nil, nil
}

// checksumWriter holds the checksum of the bytes written to it.
type checksumWriter struct{ sum uint64 }

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.sum = checksum.Update(w.sum, data)
	return len(data), nil
}

func computeFileChecksum(file sandbox.File) (uint64, error) {
	var writer checksumWriter
	err := copyFile(file, &writer)
	return writer.sum, err
}
