package maintenance

// Each storage node of a joining site reads its copies once, because they may have aged on a stopped disk. It saves
// its position beside them, so a restart continues there. That says nothing of copies that the node has lost since, so
// the node is complete only after the reconciliation of its current run. See journal/site-return.md.
//
//	blobs/site-verification: a checkpoint of maintenancepb.VerificationState

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// A batch of the verification ends at this many copies or bytes.
	maxVerificationBatchCount = 64
	maxVerificationBatchBytes = 64 << 20
	// An idle store has verificationConcurrency reads in flight. One that takes writes has one, for half of the time.
	verificationConcurrency  = 8
	verificationSaveInterval = 2 * time.Second
)

// GetVerificationMethod returns a storage node's progress in the return of its site.
var GetVerificationMethod = rpc.NewMethod[maintenancepb.VerificationRequest, maintenancepb.VerificationStatus](
	"maintenance.GetVerification", rpc.Data)

// siteVerifier reads a storage node's copies for the return of its site.
type siteVerifier struct {
	*storageWorker
	path     string
	progress atomic.Pointer[verificationProgress]

	// These belong to verifyCopies. state is nil before the first return of this run.
	state    *maintenancepb.VerificationState
	saveTime time.Time
	// earlierCopies has those of the start of the pass. Later ones were verified on arrival.
	earlierCopies copySet
	totalBytes    int64
}

type verificationProgress struct {
	joinVersion           uint64
	hasReadAll            bool
	readBytes, totalBytes int64
}

func (w *storageWorker) startSiteVerifier() {
	v := &siteVerifier{storageWorker: w, path: w.store.GetStatePath("site-verification")}
	GetVerificationMethod.Handle(w.objects.Member.GetTransport(), v.getVerification)
	w.startTask("site verification", nil, fixInterval(siteCheckInterval), v.verifyCopies)
}

func (v *siteVerifier) getVerification(
	_ context.Context, _ rpc.NodeID, request *maintenancepb.VerificationRequest,
) (*maintenancepb.VerificationStatus, error) {
	// The progress precedes the count of repairs, which then includes those that the pass has found.
	progress, status := v.progress.Load(), &clusterpb.NodeStatus{}
	if progress == nil || progress.joinVersion != request.JoinVersion {
		return &maintenancepb.VerificationStatus{}, nil
	}
	reconciledRequestCount := v.reconciledRequestCount.Load()
	v.annotateStatus(status)
	isQueueComplete := reconciledRequestCount == v.reconciliationRequestCount.Load() || v.config.Disabled
	hasCopies := !status.Reconciling && status.ReconciledGenerationSum >= request.GenerationSum && status.PendingRepairCount == 0
	return &maintenancepb.VerificationStatus{
		IsComplete: progress.hasReadAll && hasCopies && isQueueComplete && status.StoreProblem == "",
		ReadBytes:  progress.readBytes, TotalBytes: progress.totalBytes,
	}, nil
}

// getJoinVersion returns 0 unless this node's site joins.
func (v *siteVerifier) getJoinVersion() uint64 {
	if clusterMap := v.objects.Member.GetMap(); clusterMap.GetJoiningSite() == v.objects.Member.GetTransport().Self().Site {
		return clusterMap.GetSiteJoinVersion()
	}
	return 0
}

func (v *siteVerifier) verifyCopies(ctx context.Context) error {
	joinVersion := v.getJoinVersion()
	if joinVersion == 0 {
		return nil
	}
	if v.state.GetJoinVersion() != joinVersion {
		if err := v.beginPass(ctx, joinVersion); err != nil {
			return err
		}
	}
	if v.state.HasReadAll {
		return nil
	}
	defer v.saveState()
	for !v.state.HasReadAll && v.getJoinVersion() == joinVersion {
		batch := v.listNextBatch()
		damaged, err := v.verifyBatch(ctx, batch)
		if err != nil {
			return err
		}
		v.state.Damaged, v.state.HasReadAll = append(v.state.Damaged, damaged...), len(batch) == 0
		for _, stored := range batch {
			v.state.Cursor, v.state.ReadBytes = stored.ID, v.state.ReadBytes+stored.Size
		}
		if v.publishProgress(); time.Since(v.saveTime) > verificationSaveInterval {
			v.saveState()
		}
	}
	return nil
}

// beginPass continues a saved pass. A restart empties the repair queue, so it reads the damaged copies again.
func (v *siteVerifier) beginPass(ctx context.Context, joinVersion uint64) (err error) {
	state := &maintenancepb.VerificationState{}
	if loadCheckpoint(v.config.FS, v.path, state); state.JoinVersion != joinVersion {
		state = &maintenancepb.VerificationState{JoinVersion: joinVersion}
	}
	suspects := make([]blob.CopyInfo, len(state.Damaged))
	for index, id := range state.Damaged {
		suspects[index].ID = id
	}
	if state.Damaged, err = v.verifyBatch(ctx, suspects); err != nil {
		return err
	}
	v.state, v.saveTime, v.earlierCopies, v.totalBytes = state, time.Now(), copySet{}, state.ReadBytes
	if !state.HasReadAll {
		v.visitUnreadCopies(func(stored blob.CopyInfo) bool {
			v.earlierCopies.add(stored.ID)
			v.totalBytes += stored.Size
			return true
		})
	}
	v.publishProgress()
	return nil
}

// visitUnreadCopies visits the copies after the cursor in order, while visit returns true.
func (v *siteVerifier) visitUnreadCopies(visit func(blob.CopyInfo) bool) {
	for shardID, after := v.state.Cursor.GetShard(), v.state.Cursor; shardID < v.objects.Metadata.GetShardCount(); {
		page := v.store.ListCopies(shardID, after, maxVerificationBatchCount)
		for _, stored := range page {
			if after = stored.ID; !visit(stored) {
				return
			}
		}
		if len(page) == 0 {
			shardID, after = shardID+1, nil
		}
	}
}

// listNextBatch returns no copy at the end of the pass.
func (v *siteVerifier) listNextBatch() (batch []blob.CopyInfo) {
	var byteCount int64
	v.visitUnreadCopies(func(stored blob.CopyInfo) bool {
		if v.earlierCopies.contains(stored.ID) {
			batch, byteCount = append(batch, stored), byteCount+stored.Size
		}
		return len(batch) < maxVerificationBatchCount && byteCount < maxVerificationBatchBytes
	})
	return batch
}

// verifyBatch reads copies, and returns the damaged ones once they are in the repair queue.
func (v *siteVerifier) verifyBatch(ctx context.Context, copies []blob.CopyInfo) (damaged []*blobpb.WriteID, _ error) {
	var reads errgroup.Group
	isShared, startTime := v.store.HasSmallWrites(), time.Now()
	if reads.SetLimit(verificationConcurrency); isShared {
		reads.SetLimit(1)
	}
	isDamaged := make([]bool, len(copies))
	for index, stored := range copies {
		reads.Go(func() error {
			err := v.store.CheckCopy(ctx, stored.ID, true)
			if !blob.IsDamage(err) {
				return err
			}
			isDamaged[index] = v.store.IsIndexed(stored.ID) // Otherwise it has been deleted.
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if isShared {
		wait.Pause(ctx, time.Since(startTime))
	}
	for index, stored := range copies {
		for isQueued := !isDamaged[index]; !isQueued && ctx.Err() == nil; {
			if isQueued, _ = v.repairs.addCopy(stored.ID, false); isQueued {
				damaged = append(damaged, stored.ID)
			} else {
				wait.Pause(ctx, siteCheckInterval)
			}
		}
	}
	return damaged, ctx.Err()
}

func (v *siteVerifier) publishProgress() {
	progress := &verificationProgress{v.state.JoinVersion, v.state.HasReadAll, v.state.ReadBytes, max(v.totalBytes, v.state.ReadBytes)}
	if progress.hasReadAll {
		progress.totalBytes = progress.readBytes // The rest has been deleted.
	}
	v.progress.Store(progress)
}

// saveState leaves out the copies that have left the repair queue, which are intact or unreferenced.
func (v *siteVerifier) saveState() {
	v.state.Damaged = slices.DeleteFunc(v.state.Damaged, func(id *blobpb.WriteID) bool { return !v.repairs.hasCopy(id) })
	if err := saveCheckpoint(v.config.FS, v.path, v.state); err != nil {
		v.logger.Debug("the position of the site's verification was not saved", "error", err)
	}
	v.saveTime = time.Now()
}
