package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// applyBatchBytes is the size of the entries that a replica applies without waiting for its tick.
	applyBatchBytes = 256 << 10
	// discardInterval is the least time between two discards, in case a rebuild fails in the same way.
	discardInterval = time.Second
)

// applyTask is committed entries, or a snapshot to install. An empty one only wakes the applier.
type applyTask struct {
	generation uint64
	entries    []*raftpb.Entry
	// isBackground is set if nobody waits for the entries.
	isBackground bool
	// round, unless nil, announces the report of the first entries.
	round *applyRound
	// snapshotIndex is the index of the incoming database. installed is closed when it has been handled.
	snapshotIndex uint64
	installed     chan struct{}
}

// applyReport describes consecutive applied entries to the loop.
type applyReport struct {
	entries    []*raftpb.Entry
	outcomes   []proposalOutcome
	changes    []*raftpb.ConfChange
	membership *consensuspb.Membership
	haltReason string
}

// applier runs the state machine. Raft bounds its queue by maxApplyingBytes.
type applier struct {
	group       *Group
	tasks       *wait.Queue[applyTask]
	generation  uint64
	state       appliedState
	lastDiscard time.Time
	// lastAttempted is the last entry that was passed to the state machine.
	lastAttempted entryID
	// isBackground is set if nobody waits for any of the current tasks.
	isBackground bool
	openBatch
}

func newApplier(g *Group) *applier { return &applier{group: g, tasks: wait.NewQueue[applyTask]()} }

func (a *applier) run() {
	var tasks []applyTask
	defer a.dropBatch()
	for {
		isCommitForced := false
		select {
		case <-a.tasks.Ready:
		case <-a.expired:
			isCommitForced = true
		case <-a.group.ctx.Done():
			_ = a.commitIfDue(a.group.store.database, true) // After an error the log still has the entries.
			return
		}
		tasks = a.tasks.Drain(tasks)
		release := a.waitForBackgroundSlot(&tasks)
		err := a.handleTasks(tasks, isCommitForced)
		if release(); err != nil {
			a.group.logger.Error("replica is out of service", "error", err)
			failure := rpc.Errorf(rpc.NotReady, "database of group %d on node %s failed: %w", a.group.config.ID, a.group.host.self.Name, err)
			a.group.post(func(r *replica) { r.stop(failure) })
			if IsDiskError(err) {
				wait.Notify(a.group.host.diskFailed)
			}
			return
		}
	}
}

func areInBackground(tasks []applyTask) bool {
	return len(tasks) > 0 && !slices.ContainsFunc(tasks, func(task applyTask) bool { return !task.isBackground })
}

// waitForBackgroundSlot keeps the replicas that nobody waits for, which all receive their entries at the same tick, from
// taking every core at once. It adds the tasks that arrive meanwhile. A slot's holder may stall, so the wait is bounded.
func (a *applier) waitForBackgroundSlot(tasks *[]applyTask) (release func()) {
	slots := a.group.host.backgroundSlots
	var timeout <-chan time.Time
	for areInBackground(*tasks) {
		if timeout == nil {
			timeout = time.After(tickInterval)
		}
		select {
		case slots <- struct{}{}:
			return func() { <-slots }
		case <-a.tasks.Ready:
			*tasks = append(*tasks, a.tasks.Drain(nil)...)
		case <-timeout:
			return func() {}
		}
	}
	return func() {}
}

// handleTasks returns an error only if the database can neither be used nor replaced.
func (a *applier) handleTasks(tasks []applyTask, isCommitForced bool) error {
	var entries []*raftpb.Entry
	var install applyTask
	a.isBackground = areInBackground(tasks)
	for _, task := range tasks {
		if task.installed != nil {
			install = task
			defer close(task.installed)
		} else if task.generation == a.generation {
			entries = append(entries, task.entries...)
		}
	}
	d := a.group.store.database
	for hasWork := true; hasWork && d.damage.Load() == nil && a.group.ctx.Err() == nil; hasWork = len(entries) > 0 {
		count, err := a.applyBatch(d, entries)
		if count > 0 {
			a.announceReport(tasks)
			tasks = nil
		}
		if err == nil {
			err = a.commitIfDue(d, isCommitForced)
		}
		if entries = entries[count:]; err != nil {
			a.dropBatch()
			if err := a.handleApplyError(d, err); err != nil {
				return err
			}
		}
	}
	if install.snapshotIndex > a.state.index {
		return a.replaceDatabase(nil)
	}
	if damage := d.damage.Load(); damage != nil {
		select {
		case <-time.After(time.Until(a.lastDiscard.Add(discardInterval))):
		case <-a.group.ctx.Done():
		}
		a.lastDiscard = time.Now()
		return a.replaceDatabase(*damage)
	}
	return nil
}

func (a *applier) replaceDatabase(discardReason error) error {
	a.dropBatch()
	state, err := a.group.store.replace(discardReason)
	if err != nil {
		return errors.Join(discardReason, err)
	}
	a.state = state
	a.generation++
	generation := a.generation
	a.group.post(func(r *replica) { r.finishReplacement(generation, state) })
	return nil
}

// applyBatch adds a prefix of entries to the open batch and returns its length.
func (a *applier) applyBatch(d *database, entries []*raftpb.Entry) (count int, err error) {
	if len(entries) == 0 {
		return 0, nil
	}
	batch := a.ensureBatch(d)
	report := applyReport{membership: a.state.membership}
	state, isHashDue := appliedState{entryID: a.state.entryID, history: a.state.history}, false
	for isFull := false; count < len(entries) && !isFull && !isHashDue; isFull = a.isBatchFull() {
		entry := entries[count]
		a.lastAttempted = entryID{term: entry.GetTerm(), index: entry.GetIndex()}
		isApplied, err := a.advanceHistory(batch, &state, entry)
		if err == nil && !isApplied {
			isHashDue, err = a.applyEntry(batch, entry, &report)
		}
		if err != nil {
			return 0, fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
		}
		count++
	}
	if machine, isNormalizing := a.group.config.StateMachine.(NormalizingStateMachine); isNormalizing && isHashDue {
		if err := machine.NormalizeRows(batch); err != nil {
			return 0, fmt.Errorf("normalize the rows at entry %d: %w", state.index, err)
		}
	}
	report.entries, report.haltReason, state.membership = entries[:count], state.haltReason, report.membership
	if damage := d.damage.Load(); damage != nil {
		return 0, *damage
	}
	applyBatchCount.Add(1)
	a.state = state
	a.group.store.executedIndex.Store(state.index)
	// Any other state machine publishes before its proposers resume.
	if _, isBatching := a.group.config.StateMachine.(BatchingStateMachine); !isBatching || isHashDue {
		if err := a.commitIfDue(d, true); err != nil {
			return 0, err
		}
	}
	if isHashDue {
		a.group.startStateHash(state.index)
	}
	a.group.host.loop.events.PushWithoutNotification(a.group.bindEvent(func(r *replica) { r.finishApply(report) }))
	return count, nil
}

// announceReport wakes the loop, unless the rounds of tasks will.
func (a *applier) announceReport(tasks []applyTask) {
	hasRound := false
	for _, task := range tasks {
		if task.round != nil {
			hasRound = true
			task.round.leave()
		}
	}
	if !hasRound {
		wait.Notify(a.group.host.loop.events.Ready)
	}
}

func (a *applier) applyEntry(batch *pebble.Batch, entry *raftpb.Entry, report *applyReport) (isHashDue bool, err error) {
	if entry.GetType() != raftpb.EntryNormal {
		change, err := decodeMembershipChange(report.membership, entry)
		if err != nil {
			return false, err
		}
		report.changes = append(report.changes, change)
		report.membership = applyMembershipChange(report.membership, change, entry.GetIndex())
		return false, nil
	}
	if len(entry.Data) == 0 || entry.Data[0] == kindStateHash {
		return len(entry.Data) > 0, nil
	}
	incarnation, sequence, valid := decodeCommandHeader(entry.Data)
	if !valid {
		return false, fmt.Errorf("%w: a log entry has kind %d", format.ErrUnsupported, entry.Data[0])
	}
	isOwn := incarnation == a.group.incarnation
	var results [][]byte
	for rest := entry.Data[commandHeaderBytes:]; len(rest) > 0; {
		var command []byte
		if command, rest, err = cutField(rest); err != nil {
			return false, err
		}
		result, err := a.group.config.StateMachine.Apply(batch, entry.GetIndex(), command)
		if err != nil {
			return false, err
		}
		if isOwn {
			results = append(results, result)
		}
	}
	if isOwn {
		report.outcomes = append(report.outcomes, proposalOutcome{sequence: sequence, index: entry.GetIndex(), results: results})
	}
	return false, nil
}
