package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/internal/wallclock"
)

const (
	// clockTimeout bounds the wait for one replica's clock.
	clockTimeout = 2 * time.Second
	// agreedClockSpread is the difference of a majority's readings at which the other replicas are not awaited.
	agreedClockSpread = 50 * time.Millisecond
	// clockFollowInterval and clockRetryInterval follow a successful and a failed reading of FollowClocks.
	clockFollowInterval, clockRetryInterval = 2 * time.Second, 250 * time.Millisecond
)

var getClockMethod = rpc.NewMethod[rpc.Empty, maintenancepb.Clock]("maintenance.GetClock", rpc.Control)

func serveClock(transport *rpc.Transport, config Config) {
	getClockMethod.Handle(transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*maintenancepb.Clock, error) {
		clock := &maintenancepb.Clock{UnixMs: config.GetTime().UnixMilli()}
		if agreed, isAgreed := config.GetAgreedTime(); isAgreed {
			clock.AgreedUnixMs = agreed.UnixMilli()
		}
		return clock, nil
	})
}

// clockBounds tolerate wrong clocks. Some correct one has reached notAhead if most replicas are correct, and some correct one
// has not passed notBehind if half of the readings are. A stricter notBehind would follow one fast clock while two replicas are down.
type clockBounds struct {
	notAhead, notBehind time.Time
	// upperLimit is that stricter one: some correct clock has not passed it if most replicas are correct.
	upperLimit time.Time
}

// clockReading is the result of readClocks.
type clockReading struct {
	clockBounds
	// agreedTimes has both bounds of the corrected time of each replica that has seen most clocks agree.
	agreedTimes []time.Time
}

// chooseRecord returns the time for a shard's clock record. While replicas are silent, notBehind may be that of a
// wrong minority. So it is the latest of agreedTimes, moved between notAhead and upperLimit, if there is one.
func (r clockReading) chooseRecord() time.Time {
	if len(r.agreedTimes) == 0 {
		return r.notBehind
	}
	times := []time.Time{r.notAhead, slices.MaxFunc(r.agreedTimes, time.Time.Compare), r.upperLimit}
	slices.SortFunc(times, time.Time.Compare)
	return times[1]
}

// computeClockBounds requires the readings of a majority of replicaCount. Those that are missing may be the correct ones.
func computeClockBounds(readings []time.Time, replicaCount int) clockBounds {
	slices.SortFunc(readings, time.Time.Compare)
	return clockBounds{notAhead: readings[len(readings)-1-replicaCount/2], notBehind: readings[len(readings)/2], upperLimit: readings[replicaCount/2]}
}

// ReadReachedTime returns a time that the clocks of most of the shard's replicas have reached.
func ReadReachedTime(ctx context.Context, member *cluster.Member, shardID uint32) (time.Time, error) {
	clocks, err := readClocks(ctx, member, shardID)
	return clocks.notAhead, err
}

// readClocks asks the shard's replicas, until most of them agree. Its bounds hold at its return.
func readClocks(ctx context.Context, member *cluster.Member, shardID uint32) (clockReading, error) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	replicas, startTime := member.GetMap().GetReplicas(cluster.GetShardGroup(shardID)), wait.ReadBootClock()
	// Each replica's clock was between these at startTime.
	var earliest, latest, agreedTimes []time.Time
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, replica := range replicas {
		calls.Go(func() {
			if clock, err := getClockMethod.Call(ctx, member.GetTransport(), replica, &rpc.Empty{}); err == nil {
				reading, roundTrip := time.UnixMilli(clock.UnixMs), wait.ReadBootClock()-startTime
				mutex.Lock()
				defer mutex.Unlock()
				earliest, latest = append(earliest, reading.Add(-roundTrip)), append(latest, reading)
				if clock.AgreedUnixMs != 0 {
					agreed := time.UnixMilli(clock.AgreedUnixMs)
					agreedTimes = append(agreedTimes, agreed.Add(-roundTrip), agreed)
				}
				if len(latest) > len(replicas)/2 {
					if bounds := computeClockBounds(latest, len(replicas)); bounds.upperLimit.Sub(bounds.notAhead) <= agreedClockSpread {
						cancel()
					}
				}
			}
		})
	}
	calls.Wait()
	if len(latest) <= len(replicas)/2 {
		return clockReading{}, rpc.Errorf(rpc.NotReady, "%d of the %d replicas of shard %d reported their time, expected a majority", len(latest), len(replicas), shardID)
	}
	lower, upper, elapsed := computeClockBounds(earliest, len(replicas)), computeClockBounds(latest, len(replicas)), wait.ReadBootClock()-startTime
	for index := range agreedTimes {
		agreedTimes[index] = agreedTimes[index].Add(elapsed)
	}
	bounds := clockBounds{lower.notAhead.Add(elapsed), upper.notBehind.Add(elapsed), upper.upperLimit.Add(elapsed)}
	return clockReading{bounds, agreedTimes}, nil
}

// FollowClocks keeps package wallclock within the clocks of the first shard's replicas, until ctx ends.
func FollowClocks(ctx context.Context, member *cluster.Member, logger *slog.Logger) {
	warnings := rate.Sometimes{Interval: time.Hour}
	for member.WaitRegistered(ctx) == nil && ctx.Err() == nil {
		clocks, err := readClocks(ctx, member, 0)
		if err != nil {
			wait.Pause(ctx, clockRetryInterval)
			continue
		}
		wallclock.SetBounds(wait.ReadBootClock(), clocks.notAhead, clocks.upperLimit, clocks.agreedTimes...)
		if offset := time.Since(wallclock.Now()); offset.Abs() > time.Second {
			warnings.Do(func() { logger.Warn("the local clock differs from those of most metadata nodes", "offset", offset) })
		}
		wait.Pause(ctx, clockFollowInterval)
	}
}

// expireByClock aborts abandoned uploads. It also advances the shard's clock, so that a writer
// whose clock is behind cannot make a noncurrent version or an upload look older than the last call.
func (w *shardWorker) expireByClock(ctx context.Context) error {
	clocks, err := readClocks(ctx, w.objects.Member, w.shardID)
	if err != nil {
		return err
	}
	if w.needsClock() {
		err = w.objects.Metadata.SetClock(ctx, w.shardID, clocks.chooseRecord())
	}
	return errors.Join(err, abortAbandonedUploads(ctx, w.objects, w.shardID, clocks.notAhead.Add(-w.config.UploadLifetime)))
}

func (w *shardWorker) needsClock() bool {
	return slices.ContainsFunc(w.objects.Member.GetMap().ListBuckets(), func(bucket *clusterpb.Bucket) bool {
		return bucket.Versioning != clusterpb.Versioning_VERSIONING_NEVER_ENABLED || len(bucket.LifecycleRules) > 0
	})
}
