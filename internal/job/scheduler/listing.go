package scheduler

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/wait"
)

const reuseWaitingReason = "the results that other jobs reuse occupy the scheduler's memory"

// rowKeySet holds 128-bit hashes, so that its size does not depend on the keys' length.
type rowKeySet map[[2]uint64]struct{}

var rowKeySeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashRowKey(rowKey []byte) [2]uint64 {
	return [2]uint64{maphash.Bytes(rowKeySeeds[0], rowKey), maphash.Bytes(rowKeySeeds[1], rowKey)}
}

func (s rowKeySet) addKey(rowKey []byte) { s[hashRowKey(rowKey)] = struct{}{} }

func (s rowKeySet) hasKey(rowKey []byte) bool {
	_, isFound := s[hashRowKey(rowKey)]
	return isFound
}

// addInputTasks streams the inputs without a row to the machine, as far as the scheduler has memory for them.
func (r *runner) addInputTasks(finished rowKeySet) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	// The results of earlier schedulers have been counted, so the status lacks only the inputs that are not yet listed.
	defer time.AfterFunc(r.memory.countTimeout, r.markListed).Stop()
	source, releaseSource, err := r.openSource(ctx)
	if err != nil {
		return err
	}
	defer releaseSource()
	defer source.Close()
	scans := make([]table.Scan, len(r.initial.Plan.SnapshotIndexes))
	for shard := range scans {
		scans[shard] = source.NewScan(shard)
	}
	go r.runGuarded(func() { r.countInputsAfterPause(ctx, scans) })
	changes := r.findHostChanges()
	record, err := r.prepareEnvironment(changes)
	if err != nil {
		return err
	}
	reusable, err := r.loadReusableOutputs(record, changes)
	if err != nil {
		return err
	}
	defer reusable.Close()
	r.postHostPrograms(reusable.HostPrograms)
	defer r.memory.reusableSize.Add(-reusable.EstimateSize())
	group, groupContext := errgroup.WithContext(ctx)
	for shard, scan := range scans {
		stream := &inputStream{runner: r, shard: shard, scan: scan, finished: finished, reusable: reusable, pageStart: time.Now()}
		group.Go(func() error { return r.listStream(groupContext, stream) })
	}
	if err = group.Wait(); err == nil {
		r.post(func() {
			r.totalInputCount, r.machine.hasAllInputs = r.inputCount, true
			r.machine.startHeldTasks()
		})
		r.markListed()
	}
	return err
}

// listStream continues stream whenever resumeScans permits it.
func (r *runner) listStream(ctx context.Context, stream *inputStream) (err error) {
	for hasMore := true; hasMore && err == nil; {
		waiter := make(chan struct{})
		r.post(func() { r.listing.waiters = append(r.listing.waiters, waiter) })
		select {
		case <-waiter:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		err = runWithPermit(ctx, r.memory.scans, func() (err error) {
			hasMore, err = stream.scanPages(ctx)
			return err
		})
		r.post(func() { r.listing.scanCount-- })
	}
	r.post(func() { r.hiddenCount += stream.scan.GetHiddenCount() })
	return err
}

// countInputsAfterPause gives the status the input count of a job whose listing has paused.
func (r *runner) countInputsAfterPause(ctx context.Context, scans []table.Scan) {
	select {
	case <-r.paused:
	case <-ctx.Done():
		return
	}
	var total atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxScanCount / 4)
	for _, scan := range scans {
		group.Go(func() error {
			return runWithPermit(ctx, r.memory.scans, func() error {
				count, err := scan.CountTasks(ctx)
				total.Add(count)
				return err
			})
		})
	}
	// The listing meets the same error.
	if group.Wait() == nil {
		r.post(func() { r.totalInputCount = total.Load() })
		r.markListed()
	}
}

// loadReusableOutputs waits until the scheduler has memory for the results that the job may reuse, and charges them to the budget.
func (r *runner) loadReusableOutputs(record *jobpb.Record, changes service.HostChanges) (reusable *service.ReusableOutputs, err error) {
	load := func() (err error) {
		reusable, err = service.ListReusableOutputs(r.ctx, r.objects, record, changes)
		r.memory.reusableSize.Add(reusable.EstimateSize())
		return err
	}
	isSmall, err := r.hasFewResults(0, record.Plan.ReusedJobId, record.RetryOfId)
	if isSmall {
		err = load()
	}
	if err != nil || reusable != nil {
		return reusable, err
	}
	err = r.waitForMemory(reuseWaitingReason, func(isCancelled bool) (isDone bool, err error) {
		err = runWithPermit(r.ctx, r.memory.reusableLoads, func() error {
			if r.memory.reusableSize.Load() >= r.memory.reusableLimit {
				return nil
			}
			return load()
		})
		return reusable != nil || isCancelled, err
	})
	return cmp.Or(reusable, &service.ReusableOutputs{}), err
}

// waitForMemory repeats tryLoad until that is done or fails. The job's status has reason meanwhile.
func (r *runner) waitForMemory(reason string, tryLoad func(isCancelled bool) (isDone bool, err error)) error {
	defer r.post(func() { r.listing.waiting = "" })
	for isCancelled := false; ; {
		if isDone, err := tryLoad(isCancelled); isDone || err != nil {
			return err
		}
		isCancelled, _ = queryLoop(r, func() bool {
			r.listing.waiting = reason
			return r.machine.cancellation != nil
		})
		r.markPaused()
		if err := wait.Sleep(r.ctx, tickInterval); err != nil {
			return err
		}
	}
}

// hasFewResults reports whether the jobs with these IDs, which may be empty, have at most smallResultCount results in stage.
func (r *runner) hasFewResults(stage uint32, ids ...string) (bool, error) {
	var total int64
	for _, id := range ids {
		if id == "" {
			continue
		}
		counts, err := r.objects.Metadata.CountResults(r.ctx, id)
		if err != nil {
			return false, err
		}
		total += counts[stage].Succeeded + counts[stage].Failed
	}
	return total <= smallResultCount, nil
}
