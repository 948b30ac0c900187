package scheduler

// Every scheduler knows all queued jobs. The one on which a job ends starts its successors at once, and the periodic
// scan covers a scheduler that dies in between. Concurrent starts are safe; see service.AdvanceQueuedJob.

import (
	"context"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// jobQueue has the queued jobs of the last scan, and those that gateways have announced since.
type jobQueue struct {
	mutex sync.Mutex
	// predecessors holds their Plan.AfterIds. previous has those from before the current scan, which may miss a new job.
	predecessors, previous map[string][]string
	// isRepeated has a key for each job that is being advanced. Its value is set if that must happen once more.
	isRepeated map[string]bool
}

func newJobQueue() *jobQueue {
	return &jobQueue{predecessors: map[string][]string{}, isRepeated: map[string]bool{}}
}

func (q *jobQueue) beginScan() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.predecessors, q.previous = map[string][]string{}, q.predecessors
}

func (q *jobQueue) addJob(plan *jobpb.Plan) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.predecessors[plan.Id] = plan.AfterIds
}

func (q *jobQueue) listSuccessors(id string) (successors []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, table := range []map[string][]string{q.predecessors, q.previous} {
		for successor, predecessors := range table {
			if slices.Contains(predecessors, id) {
				successors = append(successors, successor)
			}
		}
	}
	slices.Sort(successors)
	return slices.Compact(successors)
}

// beginAdvance reports false if job id is being advanced, and then has that repeated.
func (q *jobQueue) beginAdvance(id string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isAdvancing := q.isRepeated[id]
	q.isRepeated[id] = isAdvancing
	return !isAdvancing
}

// endAdvance reports false if the caller has to advance job id again.
func (q *jobQueue) endAdvance(id string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isRepeated[id] {
		q.isRepeated[id] = false
		return false
	}
	delete(q.isRepeated, id)
	return true
}

func (s *Scheduler) isChosenFor(key string) bool {
	return job.ChooseScheduler(s.objects.Member, key, "") == s.self
}

// handleNotifyQueue learns of a job that has been queued, or has ended in the queue. All schedulers get that message.
func (s *Scheduler) handleNotifyQueue(ctx context.Context, _ rpc.NodeID, record *jobpb.Record) (*rpc.Empty, error) {
	if err := waitForClock(ctx); err != nil {
		return nil, err
	}
	id := record.GetPlan().GetId()
	switch {
	case record.State == jobpb.State_STATE_QUEUED:
		if s.queue.addJob(record.Plan); s.isChosenFor(id) {
			s.advanceJobs(id)
		}
	case job.HasEnded(record) && s.isChosenFor(id):
		s.advanceJobs(s.queue.listSuccessors(id)...)
	}
	return &rpc.Empty{}, nil
}

// scanQueue takes all active records, and advances the queued jobs unless all their predecessors are unfinished.
func (s *Scheduler) scanQueue(records []*jobpb.Record) {
	isUnfinished := map[string]bool{}
	for _, record := range records {
		isUnfinished[record.Plan.Id] = !job.HasEnded(record)
	}
	for _, record := range records {
		if record.State != jobpb.State_STATE_QUEUED {
			continue
		}
		s.queue.addJob(record.Plan)
		mayAdvance := slices.ContainsFunc(record.Plan.AfterIds, func(id string) bool { return !isUnfinished[id] })
		if (mayAdvance || record.CancelRequested) && s.isChosenFor(record.Plan.Id) {
			s.advanceJobs(record.Plan.Id)
		}
	}
}

// advanceJobs does not wait, because pinning a long list of inputs takes minutes.
func (s *Scheduler) advanceJobs(ids ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if s.ctx.Err() != nil || !s.queue.beginAdvance(id) {
			continue
		}
		s.group.Go(func() {
			for isDone := false; !isDone; isDone = s.queue.endAdvance(id) {
				err := job.CatchPanic(func() error { return s.jobs.AdvanceQueuedJob(s.ctx, id) })
				if err != nil && s.ctx.Err() == nil {
					s.logger.Warn("queued job has not started; the next scan tries again", "job", id, "error", err)
				}
			}
		})
	}
}
