package metadata

// A resolver starts the resolution (resolution.go) of each staged write whose writer has died or stalled.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// blockedResolutionDelay is the age of a staged write up to which a request waits for its own writer.
	// It exceeds the time in which that writer replaces a slow copy.
	blockedResolutionDelay = 250 * time.Millisecond
	// backgroundResolutionInterval is the period of the leader's pass over the writes that were pending in its previous one.
	backgroundResolutionInterval = time.Second
	// maxConcurrentResolutions bounds one replica's resolutions in progress. Background ones take at most half.
	maxConcurrentResolutions = 512
)

type resolver struct {
	server  *Server
	shardID uint32
	local   *replica
	// requests carries the writes for which a request is blocked.
	requests chan []*shard.Pending
	// oldIndex was applied at least blockedResolutionDelay ago.
	oldIndex atomic.Uint64

	mutex sync.Mutex
	// running has the writes that are being resolved.
	running map[shard.WriteKey]bool
}

func newResolver(server *Server, shardID uint32, local *replica) *resolver {
	return &resolver{server: server, shardID: shardID, local: local, requests: make(chan []*shard.Pending), running: map[shard.WriteKey]bool{}}
}

// waitForPending returns once each of blockers has changed, once decisive, which may be nil, is confirmed, or after blockedResolutionDelay.
// With resolve, it has the undecided writes of their keys resolved after that delay, or at once if one of those is overdue.
func (r *replica) waitForPending(ctx context.Context, blockers []*shard.Pending, decisive *shard.Pending, resolve bool) error {
	unchanged := make(map[*shard.Pending]bool, len(blockers))
	for _, write := range blockers {
		unchanged[write] = true
	}
	timeout := time.NewTimer(blockedResolutionDelay)
	defer timeout.Stop()
	var requests chan<- []*shard.Pending
	if resolve && r.resolver.hasOverduePredecessor(blockers) {
		requests = r.resolver.requests
	}
	for {
		published := r.machine.GetPublished()
		position := slices.IndexFunc(published.Pending, func(write *shard.Pending) bool { return unchanged[write] })
		if position < 0 {
			return nil
		}
		var confirmed <-chan struct{}
		if decisive != nil {
			if confirmed = r.machine.watchConfirmations(); r.machine.isConfirmed(decisive.ID) {
				return nil
			}
		}
		select {
		case <-confirmed:
		case <-r.machine.WatchPublished(published.AppliedIndex):
		case requests <- blockers:
			requests, resolve = nil, false
		case <-timeout.C:
			if !resolve || requests != nil { // The resolver stops with its replica.
				return nil
			}
			requests = r.resolver.requests
			timeout.Reset(blockedResolutionDelay)
		case <-ctx.Done():
			return rpc.Errorf(rpc.NotReady, "an earlier write of key %q is not resolved: %w", published.Pending[position].Key, ctx.Err())
		}
	}
}

// hasOverduePredecessor reports whether the key of one of blockers has an undecided write that is blockedResolutionDelay old, or names a suspect node.
func (r *resolver) hasOverduePredecessor(blockers []*shard.Pending) bool {
	oldIndex := r.oldIndex.Load()
	return slices.ContainsFunc(r.local.machine.GetPublished().Pending, func(write *shard.Pending) bool {
		hasSameKey := func(blocker *shard.Pending) bool {
			return blocker.Key == write.Key && blocker.BucketID == write.BucketID
		}
		return write.IsUndecided() && slices.ContainsFunc(blockers, hasSameKey) &&
			(write.Index <= oldIndex || slices.ContainsFunc(write.Blob.Copies, r.isOnSuspectNode))
	})
}

func (r *resolver) isOnSuspectNode(stored *blobpb.Copy) bool {
	return r.server.member.GetTransport().IsSuspect(rpc.NodeID(stored.Node))
}

func (r *resolver) run(ctx context.Context) {
	var resolutions sync.WaitGroup
	defer resolutions.Wait()
	start := func(write *shard.Pending, isBlocking bool) {
		if r.claimWrite(write.ID, isBlocking) {
			resolutions.Go(func() { r.runResolution(ctx, write) })
		}
	}
	ticker := time.NewTicker(backgroundResolutionInterval)
	defer ticker.Stop()
	// aged receives blockedResolutionDelay after agingIndex was applied. It is nil on a replica without pending writes.
	var aged <-chan time.Time
	for previousHorizon, agingIndex := uint64(0), uint64(0); ; {
		if published := r.local.machine.GetPublished(); aged == nil && len(published.Pending) > 0 {
			aged, agingIndex = time.After(blockedResolutionDelay), published.AppliedIndex
		}
		select {
		case <-aged:
			aged = nil
			r.oldIndex.Store(agingIndex)
			// A live writer has aborted such a write by now. The client of a dead one is about to resend it, and would wait for the probe.
			for _, write := range r.local.machine.GetPublished().Pending {
				if write.Index <= agingIndex && write.IsUndecided() && slices.ContainsFunc(write.Blob.Copies, r.isOnSuspectNode) && r.server.IsLeader(r.shardID) {
					start(write, false)
				}
			}
		case <-ctx.Done():
			return
		case blockers := <-r.requests:
			for _, write := range listUndecidedPredecessors(r.local.machine.GetPublished().Pending, blockers) {
				start(write, true)
			}
		case <-ticker.C:
			published, isLeader := r.local.machine.GetPublished(), r.server.IsLeader(r.shardID)
			for _, write := range published.Pending {
				if isLeader && write.Index <= previousHorizon && (write.IsUndecided() || write.Unverified) {
					start(write, false)
				}
			}
			previousHorizon = published.AppliedIndex
		}
	}
}

// listUndecidedPredecessors returns the undecided writes that are among blockers or queued before them.
func listUndecidedPredecessors(pending, blockers []*shard.Pending) []*shard.Pending {
	type objectKey struct {
		bucketID uint64
		key      string
	}
	lastIndexes := map[objectKey]uint64{}
	for _, write := range blockers {
		key := objectKey{write.BucketID, write.Key}
		lastIndexes[key] = max(lastIndexes[key], write.Index)
	}
	return slices.DeleteFunc(slices.Clone(pending), func(write *shard.Pending) bool {
		return !write.IsUndecided() || write.Index > lastIndexes[objectKey{write.BucketID, write.Key}]
	})
}

// claimWrite reports whether the caller is to start the write's resolution.
func (r *resolver) claimWrite(id shard.WriteKey, isBlocking bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	limit := maxConcurrentResolutions
	if !isBlocking {
		limit /= 2
	}
	if r.running[id] || len(r.running) >= limit {
		return false
	}
	r.running[id] = true
	return true
}
