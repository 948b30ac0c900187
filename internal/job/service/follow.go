package service

// A running job's rows commit in any order. So the gateway lists the job's tasks itself, and passes a row on only
// after those of all earlier tasks. See journal/reading-outputs.md.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// followInterval is the least wait for further rows. A job that ends within the first one is never listed.
	followInterval = 250 * time.Millisecond
	// The wait doubles while no next row appears. The job's end interrupts it.
	maxFollowInterval = 4 * time.Second
	// maxFollowListingCount bounds the listings in memory. Afterwards a follower keeps only 8 bytes of each task.
	maxFollowListingCount = 2
	// A job of up to smallFollowedTaskCount tasks does not wait for the listings of others.
	smallFollowedTaskCount = 4096
	// maxFollowedKeyBytes bounds the row keys of one listing, each with followedKeyOverheadBytes. The outputs of a larger job follow its end.
	maxFollowedKeyBytes      = 256 << 20
	followedKeyOverheadBytes = 48
	followedHashBytes        = 8
)

var (
	errRowMissing   = errors.New("an earlier task has no row yet")
	errTooManyTasks = errors.New("the job has too many tasks to follow")
)

// follower reads the rows of a job that has one stage.
type follower struct {
	*Service
	user   *clusterpb.User
	record *jobpb.Record
	status *api.JobStatus
	seed   maphash.Seed
	// expectedHashes are those of the row keys after lastRowKey, in order.
	expectedHashes []uint64
	lastRowKey     []byte
}

// FollowOutputs is WriteOutputs for a job that may be running. It returns nil only once the job has ended.
func (s *Service) FollowOutputs(
	ctx context.Context, user *clusterpb.User, id string, join api.JoinMode, offset int64, output io.Writer,
) (err error) {
	f := &follower{Service: s, user: user, seed: maphash.MakeSeed()}
	if f.record, err = s.getVisibleRecord(ctx, user, id); err != nil {
		return err
	}
	for mayFollow := true; ; {
		interval := followInterval
		if !mayFollow {
			interval = maxFollowInterval
		}
		if err := f.waitForRows(ctx, interval); err != nil {
			return err
		}
		if job.HasEnded(f.record) {
			return s.WriteOutputs(ctx, user, id, join, offset, output)
		}
		if !mayFollow || f.record.State != jobpb.State_STATE_RUNNING {
			continue
		}
		// The listing fails if the job has released its snapshot meanwhile. A single output is not joined.
		if mayFollow = len(f.record.Plan.Stages) == 1 && f.listTasks(ctx) == nil && len(f.expectedHashes) > 1; mayFollow {
			selection := shuffle.StageRange{Plan: f.record.Plan, Offset: offset, ScanRows: f.scanRows}
			err := s.copyOutputs(ctx, user, selection, join, output)
			return explainOutputError(f.record, err)
		}
	}
}

// waitForRows returns after duration, or once the job has ended, and updates the record.
func (f *follower) waitForRows(ctx context.Context, duration time.Duration) (err error) {
	id := f.record.Plan.Id
	if f.status, err = f.GetStatus(ctx, f.user, id, int(duration.Milliseconds())); err != nil {
		return err
	}
	record, err := f.getVisibleRecord(ctx, f.user, id)
	if err == nil {
		f.record = record
	}
	return err
}

// waitForEnd returns early only if ctx ends.
func (f *follower) waitForEnd(ctx context.Context, id string) {
	for wait.Sleep(ctx, followInterval) == nil {
		if status, err := f.GetStatus(ctx, f.user, id, int(maxFollowInterval.Milliseconds())); err == nil && status.State.IsFinal() {
			return
		}
	}
}

// listTasks fails if the job ends while it waits for the listings of other followers, or lists many tasks.
func (f *follower) listTasks(ctx context.Context) error {
	if f.status.InputCount*followedKeyOverheadBytes > maxFollowedKeyBytes {
		return errTooManyTasks
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if id := f.record.Plan.Id; f.status.InputCountIsLowerBound || f.status.InputCount > smallFollowedTaskCount {
		go func() {
			defer cancel()
			f.waitForEnd(ctx, id)
		}()
		select {
		case f.followListings <- struct{}{}:
			defer func() { <-f.followListings }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var mutex sync.Mutex
	var rowKeys [][]byte
	size := 0
	_, err := table.ScanTasks(ctx, f.objects, f.record.Plan, func(tasks []*jobpb.Task) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, task := range tasks {
			rowKeys = append(rowKeys, jobplan.GetRowKey(f.record.Plan, task))
			size += len(rowKeys[len(rowKeys)-1]) + followedKeyOverheadBytes
		}
		if size > maxFollowedKeyBytes {
			return errTooManyTasks
		}
		return nil
	})
	if err == nil {
		err = job.ReserveMemory(ctx, int64(len(rowKeys))*followedHashBytes, len(rowKeys) > smallFollowedTaskCount)
	}
	if err != nil {
		return err
	}
	slices.SortFunc(rowKeys, bytes.Compare)
	f.expectedHashes = make([]uint64, 0, len(rowKeys))
	for _, rowKey := range rowKeys {
		f.expectedHashes = append(f.expectedHashes, maphash.Bytes(f.seed, rowKey))
	}
	return nil
}

// scanRows implements shuffle.StageRange.ScanRows. It returns once the job has ended.
func (f *follower) scanRows(ctx context.Context, visit func([]*metadatapb.TaskResult) error) error {
	taskCount, delay := len(f.expectedHashes), followInterval
	for {
		hasEnded, remainingCount := job.HasEnded(f.record), len(f.expectedHashes)
		scan := func(ctx context.Context, visit func([]*metadatapb.TaskResult) error) error {
			return f.objects.Metadata.ScanOutputsAfter(ctx, f.record.Plan.Id, 0, f.lastRowKey, visit)
		}
		err := metadata.ScanWithTimeout(ctx, job.RequestTimeout, scan, func(rows []*metadatapb.TaskResult) error {
			return f.visitNextRows(rows, visit)
		})
		if err != nil && !errors.Is(err, errRowMissing) {
			return err
		}
		if hasEnded && (err != nil || len(f.expectedHashes) > 0) {
			return fmt.Errorf("job %s has ended without a result for task %d of %d",
				f.record.Plan.Id, taskCount-len(f.expectedHashes), taskCount)
		} else if hasEnded {
			return nil
		}
		if delay = min(2*delay, maxFollowInterval); len(f.expectedHashes) < remainingCount {
			delay = followInterval
		}
		if err := visit(nil); err != nil {
			return err
		}
		if err := cmp.Or(f.waitForRows(ctx, delay), f.authorizeOutputs(ctx, f.user, f.record.Plan)); err != nil {
			return err
		}
	}
}

// visitNextRows visits rows as far as no task is missing.
func (f *follower) visitNextRows(rows []*metadatapb.TaskResult, visit func([]*metadatapb.TaskResult) error) error {
	count := 0
	for count < min(len(rows), len(f.expectedHashes)) && maphash.Bytes(f.seed, rows[count].Task) == f.expectedHashes[count] {
		count++
	}
	if count > 0 {
		f.lastRowKey, f.expectedHashes = bytes.Clone(rows[count-1].Task), f.expectedHashes[count:]
		if err := visit(rows[:count]); err != nil {
			return err
		}
	}
	if count < len(rows) {
		return errRowMissing
	}
	return nil
}
