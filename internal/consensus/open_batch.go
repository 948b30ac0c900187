package consensus

// A proposer needs only the results of its commands, so the applier of a BatchingStateMachine keeps its Pebble batch open
// over many entries, and the rows that every entry rewrites reach the memtable once for all of them. Nothing is lost by
// that: the database has no write-ahead log, so a commit makes nothing durable. A reader that needs an entry of the open
// batch asks for the commit and waits.
//
// A commit takes as long as the applying did, and up to 100 ms if Pebble needs a new memtable. So while requests wait for a busy
// applier, another goroutine commits a copy of the batch. The applier continues with the original, through which it reads the same rows
// whether or not the database has them yet. See journal/metadata-write-cost.md.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// maxOpenBatchAge bounds the delay of Publish while nobody reads.
	maxOpenBatchAge = 200 * time.Millisecond
	// maxOpenBatchBytes bounds the commit that a reader may have to wait for.
	maxOpenBatchBytes = 128 << 10
	// maxBatchBytesDuringCommit is the size at which the applier waits for a background commit.
	maxBatchBytesDuringCommit = 2 << 20
	// commitTimeout bounds a reader's wait if the database stalls its writes.
	commitTimeout = 2 * time.Second
)

var committedBatchCount, committedRowCount = counter.Get("database_batches"), counter.Get("database_rows")

// BatchingStateMachine is an optional part of a StateMachine, without which each applied batch is committed at once.
type BatchingStateMachine interface {
	// FinishBatch precedes the commit of batch. It writes the rows that Apply has changed in memory only.
	// What the database then holds must not depend on where the batches end.
	FinishBatch(batch *pebble.Batch) error
	// PreparePublish follows FinishBatch, and replaces Publish. publish runs after the commit, and may be concurrent with Apply.
	PreparePublish(appliedIndex uint64) (publish func())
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

// publishIndex makes index the end of the database. It follows the state machine's publication.
func (s *store) publishIndex(index uint64) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.appliedIndex.Store(index)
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
	// expired receives when the batch is maxOpenBatchAge old, and isExpired is then set until its commit starts.
	expired   <-chan time.Time
	isExpired bool
	// commit, unless nil, has the first records of batch.
	commit *backgroundCommit
	// commitDone is commit.done while the next commit is due.
	commitDone <-chan struct{}
}

type backgroundCommit struct {
	index uint64
	// byteCount and recordCount are those of the copied batch.
	byteCount   int
	recordCount uint32
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (a *applier) ensureBatch(d *database) *pebble.Batch {
	if a.batch == nil {
		a.batch = d.NewIndexedBatch()
	}
	return a.batch
}

// dropBatch returns once no commit uses the database.
func (a *applier) dropBatch() {
	if a.commit != nil {
		<-a.commit.done
	}
	if a.batch != nil {
		a.batch.Close()
	}
	a.openBatch = openBatch{}
}

// copyRecords returns a batch of the recordCount records of source from offset on.
func copyRecords(d *database, source *pebble.Batch, offset int, recordCount uint32) (*pebble.Batch, error) {
	records := source.Repr()[offset:]
	encoded := append(make([]byte, batchrepr.HeaderLen, batchrepr.HeaderLen+len(records)), records...)
	batchrepr.SetCount(encoded, recordCount)
	batch := d.NewBatch()
	return batch, batch.SetRepr(encoded)
}

// finishCommit removes the records of the background commit from the open batch. Unless mustWait, it leaves one that is still running.
func (a *applier) finishCommit(d *database, mustWait bool) error {
	commit := a.commit
	if commit == nil || !mustWait && !wait.IsClosed(commit.done) {
		return nil
	}
	if <-commit.done; commit.err != nil {
		return commit.err
	}
	if a.state.index == commit.index {
		a.dropBatch()
		return nil
	}
	later, err := copyRecords(d, a.batch, commit.byteCount, a.batch.Count()-commit.recordCount)
	defer later.Close()
	if err != nil {
		return err
	}
	a.batch.Close()
	a.batch, a.commit, a.commitDone = d.NewIndexedBatch(), nil, nil
	return a.batch.Apply(later, nil)
}

// commitIfDue commits the open batch, unless it can wait. With isForced, the database has every applied entry when it returns.
func (a *applier) commitIfDue(d *database, isForced bool) error {
	if err := a.finishCommit(d, isForced || a.batch != nil && a.batch.Len() >= maxBatchBytesDuringCommit); err != nil || a.batch == nil {
		return err
	}
	if a.expired == nil && !a.isExpired {
		a.expired = time.After(maxOpenBatchAge)
	}
	s := a.group.store
	isDue := isForced || a.isExpired || s.hasReader.Load() || s.watcherCount.Load() > 0
	if a.commit != nil && isDue {
		a.commitDone = a.commit.done
	}
	if a.commit != nil || !isDue && a.batch.Len() < maxOpenBatchBytes {
		return nil
	}
	commitBatch, err := a.prepareCommit(d)
	if err != nil {
		return err
	}
	if isForced || !a.isInCycle {
		defer a.dropBatch()
		return commitBatch(a.batch)
	}
	copied, err := copyRecords(d, a.batch, batchrepr.HeaderLen, a.batch.Count())
	if err != nil {
		return err
	}
	commit := &backgroundCommit{index: a.state.index, byteCount: a.batch.Len(), recordCount: a.batch.Count(), done: make(chan struct{})}
	a.commit, a.expired, a.isExpired = commit, time.After(maxOpenBatchAge), false
	go func() {
		defer close(commit.done)
		defer copied.Close()
		commit.err = commitBatch(copied)
	}()
	return nil
}

// prepareCommit completes the open batch. commitBatch takes it or a copy, and uses no other state of the applier.
func (a *applier) prepareCommit(d *database) (commitBatch func(*pebble.Batch) error, err error) {
	s, index := a.group.store, a.state.index
	s.hasReader.Store(false)
	publish := func() { a.group.config.StateMachine.Publish(index) }
	if machine, isBatching := a.group.config.StateMachine.(BatchingStateMachine); isBatching {
		if err := machine.FinishBatch(a.batch); err != nil {
			return nil, err
		}
		publish = machine.PreparePublish(index)
	}
	if damage := d.damage.Load(); damage != nil {
		return nil, *damage
	}
	return func(batch *pebble.Batch) error {
		committedBatchCount.Add(1)
		committedRowCount.Add(int64(batch.Count()))
		if err := batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		publish()
		s.publishIndex(index)
		return nil
	}, writeAppliedState(a.batch, a.state)
}
