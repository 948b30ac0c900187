package maintenance

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// pollInterval is the shortest pause between two passes of a task.
	pollInterval      = 200 * time.Millisecond
	sweepInterval     = 10 * time.Second
	rebalanceInterval = 5 * time.Second
	// The scrub follows the first reconciliation, so that a start's two scans do not delay writes together.
	// It needs no shard, and so waits at most maxScrubDelay.
	maxScrubDelay = 30 * time.Second
	// localPageSize bounds the time for which a listing locks the store.
	localPageSize = 1024
)

// storageWorker does a storage node's maintenance of its own disk.
type storageWorker struct {
	*Service
	store   *blob.Store
	marks   *markKeeper
	repairs repairQueue
	// transfers limits the bandwidth of all restorations together.
	transfers pacer
	// needsReconciliation asks for a comparison of the whole store with the shards, ahead of its schedule.
	needsReconciliation atomic.Bool
	wakeReconciliation  chan struct{}
	hasReconciled       atomic.Bool
	// reconciledGenerationSum is markKeeper.sumShardGenerations before the last complete reconciliation.
	reconciledGenerationSum atomic.Uint64
	// reconciledRequestCount is reconciliationRequestCount before that reconciliation. While they differ, the repair
	// queue may lack damaged copies.
	reconciliationRequestCount, reconciledRequestCount atomic.Uint64
	// undecided receives the copies that the next sweep must classify again.
	undecided copyList
	// openTickets may still link a copy that the store has lost.
	openTickets openTicketSet

	// Each of these belongs to one task.
	reconciliation  backoff
	scrubStartTime  time.Time
	rebalanceCursor *blobpb.WriteID
	rebalanceDebt   float64
}

func (s *Service) startStorageWorker(store *blob.Store) {
	w := &storageWorker{Service: s, store: store, wakeReconciliation: make(chan struct{}, 1), repairs: repairQueue{wake: make(chan struct{}, 1)}}
	w.openTickets.wake = make(chan struct{}, 1)
	// A restored record may name a copy that has since been moved or deleted.
	w.marks = s.startMarkKeeper(store, w.requestReconciliation)
	member, reachability := s.objects.Member, s.startReachabilityCheck()
	member.AddStatusSource(func(status *clusterpb.NodeStatus) {
		reachability.annotateStatus(status)
		w.annotateStatus(status)
	})
	store.SetCorruptionHandler(w.queueRepair)
	reportDamageMethod.HandleInline(member.GetTransport(), func(_ rpc.NodeID, id *blobpb.WriteID, reply func(*rpc.Empty, error)) {
		w.queueRepair(id)
		reply(&rpc.Empty{}, nil)
	})
	sweepMethod.Handle(member.GetTransport(), func(ctx context.Context, _ rpc.NodeID, request *maintenancepb.SweepRequest) (*maintenancepb.SweepResponse, error) {
		return w.sweepStore(ctx, request.DeleteKept)
	})
	ListKeptMethod.Handle(member.GetTransport(), w.listKeptBlobs)
	CheckNotKeptMethod.Handle(member.GetTransport(), w.checkNotKept)
	deleteGarbageMethod.Handle(member.GetTransport(), w.deleteGarbage)
	if !s.config.Disabled {
		store.TakeNewCopies() // The first reconciliation covers the earlier ones.
	}
	s.runOnDemand("reconciliation", w.wakeReconciliation, func() time.Duration { return computeDelay(w.reconciliation.dueTime) }, w.reconcileIfDue)
	s.runOnDemand("check of open tickets", w.openTickets.wake, w.getTicketPollInterval, w.checkOpenTickets)
	s.runOnDemand("repair", w.repairs.wake, w.repairs.getPollInterval, w.repairQueuedCopies)
	// The pass over an empty store must not wait, or it would read the first writes again.
	startTime, hasCopies := time.Now(), store.GetUsage().CopyCount > 0
	s.runPeriodically("scrub", fixInterval(time.Second), func(ctx context.Context) error {
		if hasCopies && !w.hasReconciled.Load() && time.Since(startTime) < maxScrubDelay {
			return nil
		}
		return w.scrubIfDue(ctx, s.objects.Metadata.GetShardCount())
	})
	s.runPeriodically("orphan sweep", s.scaleInterval(sweepInterval), w.sweepNewCopies)
	s.runPeriodically("rebalancing", s.scaleInterval(rebalanceInterval), w.rebalanceCopies)
	w.startSiteVerifier()
}

func (w *storageWorker) annotateStatus(status *clusterpb.NodeStatus) {
	// These precede the count of repairs, which then includes those that the reconciliation has found.
	status.Reconciling = !w.hasReconciled.Load() && !w.config.Disabled
	if status.ReconciledGenerationSum = w.reconciledGenerationSum.Load(); w.config.Disabled {
		status.ReconciledGenerationSum = math.MaxUint64
	}
	// No request fails for a lost copy that only a backup lists, so nothing waits for its repair.
	lostCount := w.repairs.lostBackupCount.Load()
	status.StoredBytes, status.PendingRepairCount = w.store.GetStoredBytes(), uint64(max(int64(w.repairs.countCopies())-lostCount, 0))
	status.HasLostBackupCopies = lostCount > 0 && format.GetActive() >= format.Version5
	if duration, err := w.store.GetDiskFailure(); err != nil {
		status.StoreProblem, status.StoreFailureMilliseconds = "storage disk failed ("+err.Error()+")", uint64(duration.Milliseconds())
	}
	status.SourcelessRepairCount = uint64(w.repairs.sourcelessCount.Load())
}

// visitCopies visits the stored copies of a shard in order, until visit fails.
func visitCopies(store *blob.Store, shardID uint32, visit func(blob.CopyInfo) error) error {
	var after *blobpb.WriteID
	for {
		page := store.ListCopies(shardID, after, localPageSize)
		for _, stored := range page {
			if err := visit(stored); err != nil {
				return err
			}
			after = stored.ID
		}
		if len(page) < localPageSize {
			return nil
		}
	}
}

// copyKey is a comparable WriteID.
type copyKey struct {
	writer, sequence uint64
	shard            uint32
}

func makeCopyKey(id *blobpb.WriteID) copyKey {
	return copyKey{id.GetWriter(), id.GetSequence(), id.GetShard()}
}

func (w *storageWorker) makeLocalCopy(id *blobpb.WriteID) *blobpb.Copy {
	return &blobpb.Copy{Node: uint32(w.self), Id: id}
}
