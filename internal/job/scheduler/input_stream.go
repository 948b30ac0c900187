package scheduler

import (
	"context"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/job/table"
)

// inputStream turns the pages of one shard's scan into the machine's tasks, outside the loop.
type inputStream struct {
	runner    *runner
	shard     int
	scan      table.Scan
	finished  rowKeySet
	reusable  *service.ReusableOutputs
	pageStart time.Time
	// listed has the tasks of the current page.
	listed []*task
}

// encodedScan is a table.Scan that can leave its inputs encoded.
type encodedScan interface {
	ScanEncodedPages(context.Context, func([]jobplan.EncodedTask) (bool, error), func([]*jobpb.Task) (bool, error)) (hasMore bool, err error)
}

// scanPages adds pages until the scheduler lacks memory or the scan ends.
func (s *inputStream) scanPages(ctx context.Context) (hasMore bool, err error) {
	defer func() { s.listed = nil }()
	if scan, isEncoded := s.scan.(encodedScan); isEncoded && s.reusable.IsEmpty() {
		return scan.ScanEncodedPages(ctx, s.addEncodedPage, s.addPage)
	}
	return s.scan.ScanPages(ctx, s.addPage)
}

func (s *inputStream) addEncodedPage(tasks []jobplan.EncodedTask) (continues bool, err error) {
	inputCount := len(tasks)
	if len(s.finished) > 0 {
		tasks = slices.DeleteFunc(tasks, func(encoded jobplan.EncodedTask) bool {
			return s.finished.hasKey(encoded.GetRowKey(s.runner.initial.Plan))
		})
	}
	s.listed = appendEncodedTasks(s.listed, tasks)
	return s.finishPage(inputCount)
}

func (s *inputStream) addPage(tasks []*jobpb.Task) (continues bool, err error) {
	for _, task := range tasks {
		if len(s.finished) > 0 || !s.reusable.IsEmpty() {
			rowKey := jobplan.GetRowKey(s.runner.initial.Plan, task)
			if s.finished.hasKey(rowKey) {
				continue
			}
			if err := s.reusable.Attach(rowKey, task); err != nil {
				return false, err
			}
			if result := task.Reused.GetResult(); result != nil {
				s.runner.postHostPrograms(result.HostPrograms)
				result.HostPrograms = nil
			}
		}
		s.listed = append(s.listed, newTask(newTaskSpec(task)))
	}
	return s.finishPage(len(tasks))
}

// finishPage passes the listed tasks of a page of inputCount inputs to the machine.
func (s *inputStream) finishPage(inputCount int) (continues bool, err error) {
	r, listed := s.runner, s.listed
	r.timeline.recordShard("list", s.shard, s.pageStart, inputCount)
	continues, err = queryLoop(r, func() bool {
		r.inputCount += int64(inputCount)
		r.machine.addListedTasks(listed)
		return r.memory.admitsPage(r.chargeMemory() - scanSize)
	})
	s.listed, s.pageStart = listed[:0], time.Now()
	return continues, err
}
