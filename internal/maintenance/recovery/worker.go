package recovery

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	pollInterval = time.Second
	// A check that has found a problem is repeated after checkIdleRatio times its duration, unless another restore comes first.
	checkIdleRatio = 10
)

// Worker does the background work of the shards that this node leads.
type Worker struct {
	objects *object.Service
	logger  *slog.Logger

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// StartWorker returns the Worker of a metadata node. repairDelay is maintenance.Config.RepairDelay.
func StartWorker(objects *object.Service, isShardLeader func(shardID uint32) bool, repairDelay time.Duration, logger *slog.Logger) *Worker {
	ctx, cancel := context.WithCancel(context.Background())
	w := &Worker{objects: objects, logger: logger, cancel: cancel}
	runAsLeader := func(shardID uint32, pass func(context.Context, *metadatapb.RecoveryState) error) {
		w.goroutines.Go(func() {
			for wait.Sleep(ctx, pollInterval) == nil {
				if !isShardLeader(shardID) {
					continue
				}
				readCtx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
				state, err := objects.Metadata.GetRecoveryState(readCtx, shardID)
				if cancel(); err == nil {
					err = pass(ctx, state)
				}
				if err != nil {
					logger.Debug("a pass of the recovery worker failed", "shard", shardID, "error", err)
				}
			}
		})
	}
	monitor := &retentionMonitor{member: objects.Member, records: objects.Metadata, logger: logger}
	monitor.losses.RepairDelay = repairDelay
	runAsLeader(decidingShard, monitor.checkBackups)
	runAsLeader(decidingShard, (&shardChecker{Worker: w}).deleteDuplicatesIfDue)
	for shardID := range objects.Metadata.GetShardCount() {
		runAsLeader(shardID, (&shardChecker{Worker: w, shardID: shardID}).checkIfDue)
	}
	return w
}

// Close stops the work.
func (w *Worker) Close() {
	w.cancel()
	w.goroutines.Wait()
}
