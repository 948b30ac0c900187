package maintenance

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A pass over a deletion queue calls each node. The passes are spaced so that all shards together make about
	// garbageCallsPerSecond calls, as each costs a node more than hundreds of deletions.
	minGarbageInterval    = time.Second
	maxGarbageInterval    = 30 * time.Second
	garbageCallsPerSecond = 400
	observationInterval   = 500 * time.Millisecond
	expiryInterval        = 10 * time.Second
	// passTimeout bounds a pass over a deletion queue or the expirations. The next pass continues the work.
	passTimeout = time.Minute
)

// shardWorker does one shard's maintenance while this node leads the shard.
type shardWorker struct {
	*Service
	getLeaderTerm func(shardID uint32) uint64
	shardID       uint32
	budget        *repairBudget
	siteScans     *siteScanTable
	// transfers limits the bandwidth of all scans together.
	transfers pacer
	topology  atomic.Pointer[topology]
	// singleCopies is the audit's, while this node leads the shard.
	singleCopies atomic.Pointer[clusterpb.SingleCopies]
	// catchUp is the audit's last pass that only adds copies, and siteScanBlocker is SiteScan.Blocker.
	catchUp         atomic.Pointer[catchUpPass]
	siteScanBlocker atomic.Pointer[string]

	// announcedGenerations maps an rpc.NodeID to the generation of its last announceEpoch.
	announcedGenerations sync.Map

	// fencedScan belongs to scanJoiningSite, which has fenced the shard under its return and generation.
	fencedScan *maintenancepb.SiteScan

	// Only observeCluster uses these.
	detector    lossDetector
	policy      string
	generation  uint64
	audit       *scan
	evacuations map[rpc.NodeID]*scan
}

func (s *Service) startShardWorkers(getLeaderTerm func(shardID uint32) uint64) {
	var workers []*shardWorker
	budget, siteScans := &repairBudget{member: s.objects.Member}, s.openSiteScanTable()
	for shardID := range s.objects.Metadata.GetShardCount() {
		w := &shardWorker{
			Service: s, getLeaderTerm: getLeaderTerm, shardID: shardID, budget: budget, siteScans: siteScans,
			audit: &scan{}, evacuations: map[rpc.NodeID]*scan{},
		}
		s.runPeriodically("placement", fixInterval(observationInterval), w.observeCluster)
		w.runAsLeader("garbage collection", s.computeGarbageInterval, func(ctx context.Context) error {
			_, err := drainGarbage(ctx, s.objects, shardID)
			return err
		})
		writers := writerExpiry{objects: s.objects, shardID: shardID}
		w.runAsLeader("expiry", s.scaleInterval(expiryInterval), func(ctx context.Context) error {
			writers.downTimeout = s.getRepairDelay()
			return errors.Join(writers.expireDeadWriters(ctx), w.expireByClock(ctx), emptyDeletedBuckets(ctx, s.objects, shardID, false))
		})
		w.startLifecycle()
		workers = append(workers, w)
	}
	s.shareRepairBudget(budget, workers)
	s.startSiteScans(siteScans, workers)
	s.objects.Member.AddStatusSource(func(status *clusterpb.NodeStatus) { status.SingleCopies = sumSingleCopies(workers) })
}

func sumSingleCopies(workers []*shardWorker) (sum *clusterpb.SingleCopies) {
	for _, w := range workers {
		if counts := w.singleCopies.Load(); counts != nil {
			sum = &clusterpb.SingleCopies{
				ScannedShardCount: sum.GetScannedShardCount() + counts.ScannedShardCount,
				BlobCount:         sum.GetBlobCount() + counts.BlobCount, ByteCount: sum.GetByteCount() + counts.ByteCount,
			}
		}
	}
	return sum
}

func (s *Service) computeGarbageInterval() time.Duration {
	callCount := s.countStorageNodes() * int(s.objects.Metadata.GetShardCount())
	return min(max(time.Duration(callCount)*time.Second/garbageCallsPerSecond, minGarbageInterval), maxGarbageInterval)
}

func (w *shardWorker) isLeader() bool { return w.getLeaderTerm(w.shardID) != 0 }

func (w *shardWorker) runAsLeader(task string, getInterval func() time.Duration, pass func(context.Context) error) {
	w.runPeriodically(task, getInterval, func(ctx context.Context) error {
		if !w.isLeader() {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, passTimeout)
		defer cancel()
		return pass(ctx)
	})
}
