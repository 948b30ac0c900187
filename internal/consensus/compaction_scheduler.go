package consensus

// pebble.Open starts the compactions that are due, and then waits for them, which at their pace (compaction_pacer.go) takes
// tens of seconds. Pebble exports no scheduler to wrap, so this one has the default's limit, and grants nothing before start.

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/wait"
)

// compactionScheduler is a pebble.CompactionScheduler for one database, and the handle of each grant.
type compactionScheduler struct {
	database     pebble.DBForCompaction
	runningCount atomic.Int32
	wake         chan struct{}
	ctx          context.Context
	cancel       context.CancelFunc
	granter      sync.WaitGroup
}

func newCompactionScheduler() *compactionScheduler {
	s := &compactionScheduler{wake: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// start follows a successful pebble.Open.
func (s *compactionScheduler) start() {
	s.granter.Go(func() {
		for s.ctx.Err() == nil {
			if int(s.runningCount.Load()) < s.database.GetAllowedWithoutPermission() && s.database.Schedule(s) {
				s.runningCount.Add(1)
				continue
			}
			select {
			case <-s.wake:
			case <-s.ctx.Done():
			}
		}
	})
}

func (s *compactionScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

func (s *compactionScheduler) Unregister() {
	s.cancel()
	s.granter.Wait()
}

// TrySchedule leaves every grant to the goroutine. Pebble keeps the compaction for its call of Schedule.
func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	wait.Notify(s.wake)
	return false, nil
}

func (s *compactionScheduler) UpdateGetAllowedWithoutPermission() { wait.Notify(s.wake) }

func (s *compactionScheduler) Done() {
	s.runningCount.Add(-1)
	wait.Notify(s.wake)
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}

// openPebble is pebble.Open that returns before any compaction starts.
func openPebble(directory string, options *pebble.Options) (*pebble.DB, error) {
	scheduler := newCompactionScheduler()
	options.Experimental.CompactionScheduler = scheduler
	database, err := pebble.Open(directory, options)
	if err == nil {
		scheduler.start()
	}
	return database, err
}
