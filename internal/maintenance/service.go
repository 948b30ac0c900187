package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// The defaults of Config.
const (
	DefaultRepairDelay        = 10 * time.Minute
	DefaultUploadLifetime     = 7 * 24 * time.Hour
	DefaultScrubInterval      = 14 * 24 * time.Hour
	DefaultRebalanceThreshold = 4 << 30
)

const (
	// nodesPerIntervalStep is the cluster size up to which periodic work runs at its base interval.
	// Beyond it the intervals grow, so that the shards' total load from it stays constant.
	nodesPerIntervalStep = 200
	// The default repair bandwidth is proportional to the number of storage nodes, within bounds.
	repairBandwidthPerNode = 2 << 20
	minRepairBandwidth     = 64 << 20
	maxRepairBandwidth     = 1 << 30
)

var (
	getWritersMethod    = rpc.NewMethod[rpc.Empty, maintenancepb.WriterList]("maintenance.GetWriters", rpc.Data)
	flushWriterMethod   = rpc.NewMethod[rpc.Empty, rpc.Empty]("maintenance.FlushWriter", rpc.Control)
	sweepMethod         = rpc.NewMethod[maintenancepb.SweepRequest, maintenancepb.SweepResponse]("maintenance.Sweep", rpc.Data)
	deleteGarbageMethod = rpc.NewMethod[maintenancepb.GarbageRequest, rpc.Empty]("maintenance.DeleteGarbage", rpc.Data)
	reportDamageMethod  = rpc.NewMethod[blobpb.WriteID, rpc.Empty]("maintenance.ReportDamage", rpc.Data).ForStorageNodes()
)

// Config holds the node's flags. A zero field takes the cluster's setting of that name, if there is one, or its default.
type Config struct {
	// RepairDelay is how long a storage node must be down before its copies are made again elsewhere.
	RepairDelay time.Duration
	// RepairBandwidth limits those transfers, in bytes per second over the whole cluster.
	RepairBandwidth uint64
	// UploadLifetime is the age at which an open multipart upload is aborted.
	UploadLifetime time.Duration
	// ScrubInterval is the period in which a node verifies all its bytes.
	ScrubInterval time.Duration
	// RebalanceThreshold is the least deficit, in bytes, for which a node receives copies from others.
	RebalanceThreshold uint64
	// FS and Directory are no settings: they hold the marks of a storage node, or of one that confirms writes.
	FS             vfs.FS
	Directory      string
	ConfirmsWrites bool
	// NodesPerMachine is the number of storage nodes that share this machine's cores. Zero means 1.
	NodesPerMachine int
	// Disabled stops all background work but the marks and the checks of a joining site, for tests that inspect damage.
	// Collect and Checker still work.
	Disabled bool
	// GetTime is the wall clock of expiry, which tests replace.
	GetTime func() time.Time
	// GetAgreedTime is wallclock.GetAgreedTime, which tests replace.
	GetAgreedTime func() (time.Time, bool)
}

// Service is one node's background maintenance.
type Service struct {
	config  Config
	objects *object.Service
	logger  *slog.Logger
	self    rpc.NodeID

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Start registers the node's handlers and starts its work. getLeaderTerm and store are nil on a node without that role.
// getLeaderTerm returns 0 for a shard that the node does not lead.
func Start(config Config, objects *object.Service, getLeaderTerm func(shardID uint32) uint64, store *blob.Store, logger *slog.Logger) *Service {
	config.UploadLifetime = cmp.Or(config.UploadLifetime, DefaultUploadLifetime)
	config.RebalanceThreshold = cmp.Or(config.RebalanceThreshold, DefaultRebalanceThreshold)
	if config.GetTime == nil {
		config.GetTime = time.Now
	}
	if config.GetAgreedTime == nil {
		config.GetAgreedTime = wallclock.GetAgreedTime
	}
	transport := objects.Member.GetTransport()
	s := &Service{config: config, objects: objects, logger: logger, self: transport.Self().ID}
	s.ctx, s.cancel = context.WithCancel(context.Background())

	getWritersMethod.Handle(transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*maintenancepb.WriterList, error) {
		list := &maintenancepb.WriterList{}
		for shardID := range objects.Metadata.GetShardCount() {
			list.Writers = append(list.Writers, objects.Metadata.GetWriterID(shardID))
		}
		return list, nil
	})
	flushWriterMethod.Handle(transport, func(ctx context.Context, _ rpc.NodeID, _ *rpc.Empty) (*rpc.Empty, error) {
		return &rpc.Empty{}, objects.Metadata.ReportProgress(ctx)
	})
	serveClock(transport, config)
	serveCallbacks(transport)
	objects.Blobs.SetDamageHandler(func(_ *blobpb.Blob, damaged *blobpb.Copy) { reportDamage(objects, damaged) })
	if store != nil {
		s.startStorageWorker(store)
	} else if config.ConfirmsWrites {
		s.startMarkKeeper(nil, nil)
	}
	if getLeaderTerm != nil {
		s.startShardWorkers(getLeaderTerm)
	}
	return s
}

// Close stops the background work.
func (s *Service) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// reportDamage asks a node to check its copy. If the message is lost, the next read or scrub finds the damage again.
func reportDamage(objects *object.Service, damaged *blobpb.Copy) {
	_ = reportDamageMethod.Send(objects.Member.GetTransport(), rpc.NodeID(damaged.Node), damaged.Id)
}

// runPeriodically calls pass, from the time that the node has a fresh map, with pauses of about getInterval.
func (s *Service) runPeriodically(task string, getInterval func() time.Duration, pass func(context.Context) error) {
	s.runOnDemand(task, nil, getInterval, pass)
}

// runOnDemand is runPeriodically, with a pause that ends pollInterval after a send to wake.
func (s *Service) runOnDemand(task string, wake <-chan struct{}, getInterval func() time.Duration, pass func(context.Context) error) {
	if !s.config.Disabled {
		s.startTask(task, wake, getInterval, pass)
	}
}

// startTask is runOnDemand that ignores Config.Disabled.
func (s *Service) startTask(task string, wake <-chan struct{}, getInterval func() time.Duration, pass func(context.Context) error) {
	s.goroutines.Go(func() {
		if s.objects.Member.WaitRegistered(s.ctx) != nil {
			return
		}
		for failed := false; ; {
			select {
			// The jitter keeps nodes that start together from calling the shards together.
			case <-time.After(time.Duration(float64(getInterval()) * (0.75 + rand.Float64()/2))):
			case <-wake:
				wait.Pause(s.ctx, pollInterval)
			case <-s.ctx.Done():
			}
			if s.ctx.Err() != nil {
				return
			}
			err := pass(s.ctx)
			if err != nil && !failed && s.ctx.Err() == nil {
				s.logger.Warn("maintenance task failed and will be retried", "task", task, "error", err)
			}
			failed = err != nil
		}
	})
}

func (s *Service) countStorageNodes() int {
	return len(s.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE))
}

// scaleInterval returns an interval that grows with the cluster.
func (s *Service) scaleInterval(base time.Duration) func() time.Duration {
	return func() time.Duration { return base * time.Duration(1+s.countStorageNodes()/nodesPerIntervalStep) }
}

// computeDelay returns the pause before a task that is due at dueTime.
func computeDelay(dueTime time.Time) time.Duration { return max(time.Until(dueTime), pollInterval) }

func fixInterval(interval time.Duration) func() time.Duration {
	return func() time.Duration { return interval }
}
