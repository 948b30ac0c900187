package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/image"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	prefetchInterval = time.Second
	// The pause after a failed prefetch doubles up to maxPrefetchInterval.
	maxPrefetchInterval = 5 * time.Minute
	// abandonedFetchTimeout is how long the fetch of an image continues after its job has ended.
	abandonedFetchTimeout = 5 * time.Minute
)

// jobTrees has the unpacked image and init files of a job, which stay until the node drops it.
type jobTrees struct {
	// fetchMutex is held while one of them is fetched. mutex guards byKey.
	fetchMutex, mutex sync.Mutex
	byKey             map[treeKey]*image.Lease
}

type treeKey struct {
	digest      string
	isTemporary bool
}

func (t *jobTrees) getLease(key treeKey) *image.Lease {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byKey[key]
}

func (t *jobTrees) listLeases() (leases []*image.Lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, lease := range t.byKey {
		leases = append(leases, lease)
	}
	return leases
}

// reportFailure follows a command that has failed, and precedes the verification of its result.
func (t *jobTrees) reportFailure() {
	for _, lease := range t.listLeases() {
		lease.ReportFailure()
	}
}

// openImageCache does nothing on a node that simulates its tasks.
func (a *Agent) openImageCache() (err error) {
	if a.config.Sandboxes == nil {
		return nil
	}
	config := image.Config{
		Directory: a.config.Sandboxes.GetImageDirectory(), MaxIdleBytes: int64(a.config.Resources.DiskBytes / 4), Logger: a.config.Logger,
	}
	config.UID, config.GID = a.config.Sandboxes.GetImageOwner()
	config.GetFreeBytes = func() int64 {
		var status unix.Statfs_t
		_ = unix.Statfs(config.Directory, &status) // A failed file system has no space.
		return int64(status.Bavail)*status.Bsize - a.config.Store.GetReserveBytes()
	}
	if a.images, err = image.OpenCache(config); err != nil {
		return err
	}
	a.group.Go(func() {
		a.images.RunEviction(a.ctx, expiryInterval)
		a.images.Close()
	})
	a.group.Go(a.runPrefetch)
	a.group.Go(a.runDamageChecks)
	return nil
}

// getRoot returns the root of the job's sandboxes with this image, and fetches that if the node lacks it.
func (a *Agent) getRoot(j *jobState, reference *clusterpb.Image) (sandbox.Root, error) {
	if reference.GetDigest() == "" {
		return sandbox.Root{}, nil
	}
	lease, err := a.acquireTree(j, treeKey{digest: reference.Digest}, func(ctx context.Context) (*metadatapb.Object, shuffle.Source, error) {
		plan := jobplan.GetImageOwner(j.plan, reference)
		pinned, err := jobplan.GetPinnedImage(ctx, a.config.Objects.Metadata, plan, reference)
		if err != nil {
			return nil, nil, err
		}
		return pinned.Object, shuffle.NewPinnedExtent(plan, pinned).Source, nil
	})
	if err != nil {
		return sandbox.Root{}, fmt.Errorf("image %s: %w", reference.Name, err)
	}
	config := &lease.Config
	return sandbox.Root{Directory: lease.Directory, IsOnHost: config.IsOnHost, Prefixes: config.Prefixes, Environment: config.Environment}, nil
}

// archiveLocator returns the object that holds an image's stream. It is called only if the node lacks the image.
type archiveLocator func(context.Context) (*metadatapb.Object, shuffle.Source, error)

func (a *Agent) acquireTree(j *jobState, key treeKey, locate archiveLocator) (*image.Lease, error) {
	j.trees.fetchMutex.Lock()
	defer j.trees.fetchMutex.Unlock()
	if lease := j.trees.getLease(key); lease != nil {
		return lease, nil
	}
	lease, err := a.acquireLease(j.ctx, a.newImageSource(key, locate))
	if err != nil {
		return nil, err
	}
	j.trees.mutex.Lock()
	defer j.trees.mutex.Unlock()
	if j.trees.byKey == nil {
		j.trees.byKey = map[treeKey]*image.Lease{}
	}
	j.trees.byKey[key] = lease
	return lease, nil
}

// acquireLease returns a lease that ends with ctx. The fetch of an image outlasts ctx, because the nodes that have it
// first may end the job, and each job of a series would otherwise start the others' fetches anew.
func (a *Agent) acquireLease(ctx context.Context, source image.Source) (*image.Lease, error) {
	if source.IsTemporary {
		return a.images.Acquire(ctx, source)
	}
	leaseContext, release := context.WithCancel(a.ctx)
	var lease *image.Lease
	var err error
	done := make(chan struct{})
	a.group.Go(func() {
		defer close(done)
		err = job.CatchPanic(func() (err error) {
			lease, err = a.images.Acquire(leaseContext, source)
			return err
		})
		context.AfterFunc(ctx, release)
	})
	select {
	case <-done:
		return lease, err
	case <-ctx.Done():
		time.AfterFunc(abandonedFetchTimeout, release)
		return nil, ctx.Err()
	}
}

// verifyTrees drops the job, whose tasks then run again, if its image or its init files are damaged.
func (a *Agent) verifyTrees(j *jobState) error {
	for _, lease := range j.trees.listLeases() {
		err := lease.Verify(j.ctx)
		if errors.Is(err, image.ErrDamaged) {
			a.mutex.Lock()
			a.dropJob(j)
			a.mutex.Unlock()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runDamageChecks drops the jobs whose image is known to be damaged, since their tasks may never end.
func (a *Agent) runDamageChecks() {
	for wait.Sleep(a.ctx, expiryInterval) == nil {
		a.mutex.Lock()
		jobs := slices.Collect(maps.Values(a.jobs))
		a.mutex.Unlock()
		for _, j := range jobs {
			if j.shell == nil && slices.ContainsFunc(j.trees.listLeases(), (*image.Lease).IsKnownDamaged) {
				_ = a.verifyTrees(j)
			}
		}
	}
}

// createSandbox verifies the job's trees after an error, which their damage may have caused.
func (a *Agent) createSandbox(ctx context.Context, j *jobState, spec sandbox.Spec) (*sandbox.Sandbox, error) {
	box, err := a.config.Sandboxes.NewSandbox(ctx, spec)
	if err != nil && ctx.Err() == nil {
		j.trees.reportFailure()
		err = cmp.Or(a.verifyTrees(j), err)
	}
	return box, err
}

// newImageSource returns a source whose stream spreads like an asset.
func (a *Agent) newImageSource(key treeKey, locate archiveLocator) image.Source {
	fetch := func(ctx context.Context, output io.Writer, isRetry bool) error {
		stored, source, err := locate(ctx)
		if err != nil {
			return err
		}
		extent := shuffle.Extent{Blob: stored.Blob, Length: stored.Blob.GetSize(), Source: source}
		if isRetry || extent.Length < minDistributedAssetSize || a.findLocalCopy(stored.Blob) != nil {
			return shuffle.CopyExtentWithinSite(ctx, a.config.Objects, extent, output)
		}
		entry := a.assets.acquire(ctx, stored, archiveIdleTimeout)
		entry.fetchMutex.Lock()
		defer entry.fetchMutex.Unlock()
		if entry.file != nil {
			a.discardAsset(entry)
		}
		entry.file, err = a.streamAsset(ctx, assetDownload{stored, extent, &entry.progress, output})
		if errors.Is(err, errAssetChecksum) {
			return fmt.Errorf("%w: %w", imagefile.ErrInvalid, err)
		}
		return err
	}
	return image.Source{Digest: key.digest, IsTemporary: key.isTemporary, Fetch: fetch}
}

func (a *Agent) newHiddenArchiveLocator(bucket *clusterpb.Bucket, key string) archiveLocator {
	return func(ctx context.Context) (*metadatapb.Object, shuffle.Source, error) {
		source := shuffle.HiddenObject{Bucket: bucket, Key: key}
		stored, err := source.GetRecord(ctx, a.config.Objects)
		return stored, source, err
	}
}

// runPrefetch keeps the default image unpacked.
func (a *Agent) runPrefetch() {
	var digest string
	var lease *image.Lease
	release := func() {}
	for interval := prefetchInterval; wait.Sleep(a.ctx, interval) == nil; {
		reference := a.config.Objects.Member.GetMap().GetDefaultImage()
		if reference.GetDigest() == digest && (lease == nil || !lease.IsKnownDamaged()) {
			continue
		}
		release()
		if digest, lease = "", nil; reference.GetDigest() == "" {
			continue
		}
		var ctx context.Context
		var err error
		ctx, release = context.WithCancel(a.ctx) //nolint:govet // The next iteration or the agent's end calls it.
		locate := a.newHiddenArchiveLocator(cluster.NewImageBucket(reference.BucketId), reference.Key)
		if lease, err = a.images.Acquire(ctx, a.newImageSource(treeKey{digest: reference.Digest}, locate)); err == nil {
			digest, interval = reference.Digest, prefetchInterval
		} else if interval = min(2*interval, maxPrefetchInterval); a.ctx.Err() == nil {
			a.config.Logger.Warn("cannot fetch the default image", "image", reference.Name, "error", err)
		}
	}
	release()
}

func (a *Agent) handleFindHostChange(context.Context, rpc.NodeID, *rpc.Empty) (*jobpb.HostChange, error) {
	if a.config.Sandboxes == nil {
		return &jobpb.HostChange{}, nil
	}
	lastChange, err := a.config.Sandboxes.FindHostChange()
	if err != nil {
		a.config.Logger.Warn("cannot find the last change of the tasks' programs, so no result on the host is reused", "error", err)
		return &jobpb.HostChange{UnixMs: math.MaxInt64}, nil
	}
	return &jobpb.HostChange{UnixMs: lastChange.UnixMilli()}, nil
}
