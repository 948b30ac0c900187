package consensus

// A proposer needs only the results of its commands, so the applier of a BatchingStateMachine keeps its Pebble batch open
// over many entries, and the rows that every entry rewrites reach the memtable once for all of them. Nothing is lost by
// that: the database has no write-ahead log, so a commit makes nothing durable. A reader that needs an entry of the open
// batch asks for the commit and waits. See journal/metadata-write-cost.md.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/counter"
)

const (
	// maxOpenBatchAge bounds the delay of Publish while nobody reads.
	maxOpenBatchAge = 200 * time.Millisecond
	// maxOpenBatchBytes bounds the commit that a reader may have to wait for.
	maxOpenBatchBytes = 256 << 10
	// maxBackgroundBatchBytes replaces it while nobody waits for the entries. A larger batch costs less for each row,
	// but Pebble gives one of about twice this size a memtable of its own.
	maxBackgroundBatchBytes = 768 << 10
	// commitTimeout bounds that wait if the database stalls its writes.
	commitTimeout = 2 * time.Second
)

var committedBatchCount, committedRowCount = counter.Get("database_batches"), counter.Get("database_rows")

// BatchingStateMachine is an optional part of a StateMachine, without which each applied batch is committed at once.
type BatchingStateMachine interface {
	// FinishBatch precedes the commit of batch. It writes the rows that Apply has changed in memory only.
	// What the database then holds must not depend on where the batches end.
	FinishBatch(batch *pebble.Batch) error
	// GetBufferedSize estimates the bytes that FinishBatch would add.
	GetBufferedSize() int
}

// NormalizingStateMachine is an optional part of a StateMachine whose replicas can store one state as different rows.
type NormalizingStateMachine interface {
	// NormalizeRows precedes each state hash. Once batch is committed, all replicas have equal rows until their next Apply.
	NormalizeRows(batch *pebble.Batch) error
}

// commitDemand is how readers make the applier commit.
type commitDemand struct {
	// executedIndex is the last applied entry, which may be in the open batch.
	executedIndex atomic.Uint64
	// hasReader is set by each read and cleared by each commit, so frequent readers find every entry committed.
	hasReader    atomic.Bool
	watcherCount atomic.Int32

	commitMutex sync.Mutex
	// committed, if not nil, is closed once the open batch has been committed or dropped.
	committed chan struct{}
}

// waitForCommit returns once the database includes index, unless that has not been applied or the commit stalls.
func (s *store) waitForCommit(index uint64) {
	s.hasReader.Store(true)
	for {
		s.commitMutex.Lock()
		if s.appliedIndex.Load() >= index || s.executedIndex.Load() < index {
			s.commitMutex.Unlock()
			return
		}
		if s.committed == nil {
			s.committed = make(chan struct{})
		}
		committed := s.committed
		s.commitMutex.Unlock()
		s.requestCommit()
		select {
		case <-committed:
		case <-time.After(commitTimeout):
			return
		}
	}
}

func (s *store) requestCommit() {
	s.hasReader.Store(true)
	s.group.applier.tasks.Push(applyTask{})
}

// publishIndex makes index the end of the database and of the applied entries.
func (s *store) publishIndex(index uint64) {
	s.group.config.StateMachine.Publish(index)
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.appliedIndex.Store(index)
	s.executedIndex.Store(index)
	if s.committed != nil {
		close(s.committed)
		s.committed = nil
	}
}

// Watch makes every applied entry reach StateMachine.Publish without delay, until release is called.
func (g *Group) Watch() (release func()) {
	g.store.watcherCount.Add(1)
	g.store.requestCommit()
	return func() { g.store.watcherCount.Add(-1) }
}

// openBatch holds the applied entries that the database lacks. It belongs to the applier.
type openBatch struct {
	batch *pebble.Batch
	// expired receives when the batch is maxOpenBatchAge old.
	expired <-chan time.Time
}

func (a *applier) ensureBatch(d *database) *pebble.Batch {
	if a.batch == nil {
		a.batch = d.NewIndexedBatch()
	}
	return a.batch
}

// isBatchFull requires an open batch.
func (a *applier) isBatchFull() bool {
	size := a.batch.Len()
	if machine, isBatching := a.group.config.StateMachine.(BatchingStateMachine); isBatching {
		size += machine.GetBufferedSize()
	}
	if a.isBackground {
		return size >= maxBackgroundBatchBytes
	}
	return size >= maxOpenBatchBytes
}

func (a *applier) dropBatch() {
	if a.batch != nil {
		a.batch.Close()
		a.openBatch = openBatch{}
	}
}

// commitIfDue commits the open batch, unless it can wait.
func (a *applier) commitIfDue(d *database, isForced bool) error {
	if a.batch == nil {
		return nil
	}
	s := a.group.store
	machine, isBatching := a.group.config.StateMachine.(BatchingStateMachine)
	if isBatching && !isForced && !s.hasReader.Load() && s.watcherCount.Load() == 0 && !a.isBatchFull() {
		if a.expired == nil {
			a.expired = time.After(maxOpenBatchAge)
		}
		return nil
	}
	defer a.dropBatch()
	s.hasReader.Store(false)
	if isBatching {
		if err := machine.FinishBatch(a.batch); err != nil {
			return err
		}
	}
	if damage := d.damage.Load(); damage != nil {
		return *damage
	}
	if err := writeAppliedState(a.batch, a.state); err != nil {
		return err
	}
	if err := a.group.CommitBatch(a.batch); err != nil {
		return err
	}
	s.publishIndex(a.state.index)
	return nil
}

// CommitBatch commits a batch of the group's database. Apart from the applier, only a view of a NormalizingStateMachine calls it.
func (g *Group) CommitBatch(batch *pebble.Batch) error {
	committedBatchCount.Add(1)
	committedRowCount.Add(int64(batch.Count()))
	g.host.disk.tableSlots.diskPacer.recordCommit(batch.Len(), int(batch.Count()))
	return batch.Commit(pebble.NoSync)
}
