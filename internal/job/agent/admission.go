package agent

import (
	"time"

	"github.com/mobula-store/mobula/internal/job"
)

const (
	// A default task counts as one core, or as half a core if the job's tasks are shorter than
	// shortTaskDuration: those spend much of their time waiting for process launches.
	shortTaskDuration = 50 * time.Millisecond
	// minHeadroomMillicores is the least CPU beyond the node's capacity that jobs without a running task may use.
	minHeadroomMillicores = 2000
	// shellMillicores is the charge of a shell with the default CPU limit, which mostly waits for its user.
	shellMillicores = 10
)

// getCharge returns what the job's next task occupies. Only limits that the user gave reserve memory or disk.
func (j *jobState) getCharge(capacity Resources) Resources {
	limits := j.plan.Limits
	charge := Resources{limits.GetMillicores(), limits.GetMemoryBytes(), limits.GetDiskBytes()}
	if charge.Millicores == 0 && j.shell != nil {
		charge.Millicores = shellMillicores
	} else if charge.Millicores == 0 {
		charge.Millicores = min(job.DefaultMillicores, capacity.Millicores)
		if j.meanDuration > 0 && j.meanDuration < shortTaskDuration {
			charge.Millicores = max(1, charge.Millicores/2)
		}
	}
	return charge
}

func (j *jobState) isInTurn() bool { return time.Until(j.turnEnd) > 0 }

// ledger accounts for a node's running tasks and decides which job starts the next one.
type ledger struct {
	capacity, used Resources
	usedByUser     map[uint64]Resources
	// launchLimit bounds the young attempts of a paced job. Zero means no bound.
	launchLimit int
	// startCount orders starts, so that equal shares alternate.
	startCount uint64
}

func (l *ledger) acquire(j *jobState) Resources {
	charge := j.getCharge(l.capacity)
	l.used = l.used.add(charge)
	l.usedByUser[j.plan.OwnerId] = l.usedByUser[j.plan.OwnerId].add(charge)
	l.startCount++
	j.runningCount, j.lastStart = j.runningCount+1, l.startCount
	return charge
}

func (l *ledger) release(j *jobState, charge Resources) {
	l.used = l.used.subtract(charge)
	if l.usedByUser[j.plan.OwnerId] = l.usedByUser[j.plan.OwnerId].subtract(charge); l.usedByUser[j.plan.OwnerId] == (Resources{}) {
		delete(l.usedByUser, j.plan.OwnerId)
	}
	j.runningCount--
}

// precedes orders jobs by their users' dominant shares, then by their own running tasks,
// then by whether they are in their turn, then by their last start.
func (l *ledger) precedes(first, second *jobState) bool {
	if second == nil {
		return true
	}
	firstShare := l.usedByUser[first.plan.OwnerId].getDominantShare(l.capacity)
	secondShare := l.usedByUser[second.plan.OwnerId].getDominantShare(l.capacity)
	switch {
	case firstShare != secondShare:
		return firstShare < secondShare
	case first.runningCount != second.runningCount:
		return first.runningCount < second.runningCount
	case first.isInTurn() != second.isInTurn():
		return first.isInTurn()
	default:
		return first.lastStart < second.lastStart
	}
}

// chooseJob returns the job whose next task starts now, or nil. If the first job in fair order does not fit, others do
// not overtake it, so that a large reservation cannot starve. The exception is the headroom: a job with the default
// CPU limit and no running task may exceed the node's CPU capacity, and so starts behind long tasks.
func (l *ledger) chooseJob(jobs map[string]*jobState) *jobState {
	withHeadroom := l.capacity
	withHeadroom.Millicores += max(minHeadroomMillicores, l.capacity.Millicores/4)
	var first, firstInHeadroom *jobState
	for _, j := range jobs {
		if len(j.queue) == 0 || l.launchLimit > 0 && j.youngCount >= l.launchLimit && j.isPaced() {
			continue
		}
		if l.precedes(j, first) {
			first = j
		}
		if j.runningCount == 0 && j.plan.Limits.GetMillicores() == 0 && l.used.add(j.getCharge(l.capacity)).fitsIn(withHeadroom) && l.precedes(j, firstInHeadroom) {
			firstInHeadroom = j
		}
	}
	if first != nil && l.used.add(first.getCharge(l.capacity)).fitsIn(l.capacity) {
		return first
	}
	return firstInHeadroom
}

// hasSpareCapacity reports whether another task of j would wait for j's own tasks at most, and delay no other job.
func (l *ledger) hasSpareCapacity(j *jobState, jobs map[string]*jobState) bool {
	othersRun := false
	for _, other := range jobs {
		if other != j && len(other.queue) > 0 {
			return false
		}
		othersRun = othersRun || other != j && other.shell == nil && other.runningCount > 0
	}
	return !othersRun || len(j.queue) == 0 && l.used.add(j.getCharge(l.capacity)).fitsIn(l.capacity)
}
