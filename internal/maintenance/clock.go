package maintenance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// clockTimeout bounds the wait for one replica's clock.
const clockTimeout = 2 * time.Second

var getClockMethod = rpc.NewMethod[rpc.Empty, maintenancepb.Clock]("maintenance.GetClock", rpc.Control)

func serveClock(transport *rpc.Transport, getTime func() time.Time) {
	getClockMethod.Handle(transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*maintenancepb.Clock, error) {
		return &maintenancepb.Clock{UnixMs: getTime().UnixMilli()}, nil
	})
}

// clockBounds tolerate wrong clocks in up to half of the readings: some correct clock has reached notAhead, and some correct clock has not passed notBehind.
type clockBounds struct{ notAhead, notBehind time.Time }

// computeClockBounds requires two readings.
func computeClockBounds(readings []time.Time) clockBounds {
	slices.SortFunc(readings, time.Time.Compare)
	return clockBounds{notAhead: readings[(len(readings)-1)/2], notBehind: readings[len(readings)/2]}
}

// ReadReachedTime returns a time that the clocks of most of the shard's answering replicas have reached.
func ReadReachedTime(ctx context.Context, member *cluster.Member, shardID uint32) (time.Time, error) {
	clocks, err := readClocks(ctx, member, shardID)
	return clocks.notAhead, err
}

// readClocks asks the shard's replicas.
func readClocks(ctx context.Context, member *cluster.Member, shardID uint32) (clockBounds, error) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	replicas := member.GetMap().GetReplicas(cluster.GetShardGroup(shardID))
	readings := make([]time.Time, len(replicas))
	var calls sync.WaitGroup
	for index, replica := range replicas {
		calls.Go(func() {
			if clock, err := getClockMethod.Call(ctx, member.GetTransport(), replica, &rpc.Empty{}); err == nil {
				readings[index] = time.UnixMilli(clock.UnixMs)
			}
		})
	}
	calls.Wait()
	if readings = slices.DeleteFunc(readings, time.Time.IsZero); len(readings) < 2 {
		return clockBounds{}, rpc.Errorf(rpc.NotReady, "%d replicas of shard %d reported their time, and expiry needs 2", len(readings), shardID)
	}
	return computeClockBounds(readings), nil
}

// expireByClock aborts abandoned uploads. It also advances the shard's clock, so that a writer
// whose clock is behind cannot make a noncurrent version or an upload look older than the last call.
func (w *shardWorker) expireByClock(ctx context.Context) error {
	clocks, err := readClocks(ctx, w.objects.Member, w.shardID)
	if err != nil {
		return err
	}
	if w.needsClock() {
		err = w.objects.Metadata.SetClock(ctx, w.shardID, clocks.notBehind)
	}
	return errors.Join(err, abortAbandonedUploads(ctx, w.objects, w.shardID, clocks.notAhead.Add(-w.config.UploadLifetime)))
}

func (w *shardWorker) needsClock() bool {
	return slices.ContainsFunc(w.objects.Member.GetMap().ListBuckets(), func(bucket *clusterpb.Bucket) bool {
		return bucket.Versioning != clusterpb.Versioning_VERSIONING_NEVER_ENABLED || len(bucket.LifecycleRules) > 0
	})
}
