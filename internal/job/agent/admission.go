package agent

import (
	"cmp"
	"time"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
)

const (
	// A default task counts as one core, or as half a core if the job's tasks are shorter than
	// shortTaskDuration: those spend much of their time waiting for process launches.
	shortTaskDuration = 50 * time.Millisecond
	// minHeadroomMillicores is the least CPU beyond the node's capacity that jobs without a running task may use.
	minHeadroomMillicores = 2000
	// Once long tasks fill the headroom too, such a job starts after stallTimeout, up to maxLoadFactor times the node's CPU.
	stallTimeout  = time.Second
	maxLoadFactor = 4
	// shellMillicores is the charge of a shell with the default CPU limit, which mostly waits for its user.
	shellMillicores = 10
)

// getNextReservation returns that of the job's first queued attempt, or else that of its current stage.
func (j *jobState) getNextReservation() *jobpb.Limits {
	if len(j.queue) > 0 && j.queue[0].reservation != nil {
		return j.queue[0].reservation
	}
	return cmp.Or(j.stageReservation, j.plan.Limits)
}

// getCharge returns what the job's next task occupies.
func (j *jobState) getCharge(capacity Resources) Resources {
	return j.computeCharge(j.getNextReservation(), capacity)
}

// computeCharge returns what a task with these limits occupies. Only limits that the user gave reserve memory or disk.
func (j *jobState) computeCharge(limits *jobpb.Limits, capacity Resources) Resources {
	charge := Resources{limits.GetMillicores(), limits.GetMemoryBytes(), limits.GetDiskBytes()}
	if charge.Millicores == 0 && j.shell != nil {
		charge.Millicores = shellMillicores
	} else if charge.Millicores == 0 {
		charge.Millicores = min(jobplan.DefaultMillicores, capacity.Millicores)
		if j.meanDuration > 0 && j.meanDuration < shortTaskDuration {
			charge.Millicores = max(1, charge.Millicores/2)
		}
	}
	return charge
}

func (j *jobState) isInTurn() bool { return time.Until(j.turnEnd) > 0 }

// allocator accounts for a node's running tasks and decides which job starts the next one.
type allocator struct {
	capacity, used Resources
	usedByUser     map[uint64]Resources
	usageByJob     map[*jobState]*jobUsage
	// regularAttempts are the running ones that have started in fair order: not as a backfill or through the headroom.
	regularAttempts map[*attempt]struct{}
	// launchLimit bounds the launch slots of a paced job. Zero means no bound.
	launchLimit int
	// startCount orders starts, so that equal shares alternate.
	startCount uint64
	// lastStartAt is the time of the last start within the headroom, and memoryLimitSum the memory that the running tasks may use.
	lastStartAt    time.Time
	memoryLimitSum uint64
	// lastPollAt is when a request of a scheduler last led to a choice.
	lastPollAt time.Time
}

func getMemoryLimit(charge Resources) uint64 {
	return cmp.Or(charge.MemoryBytes, jobplan.DefaultMemoryBytes)
}

func (a *allocator) getHeadroomLimit() (millicores uint64) {
	return a.capacity.Millicores + max(minHeadroomMillicores, a.capacity.Millicores/4)
}

// fitsHeadroom reports whether j's next task may start although the node's cores are taken.
func (a *allocator) fitsHeadroom(j *jobState) bool {
	if j.runningCount > 0 || j.getNextReservation().GetMillicores() > 0 {
		return false
	}
	limit, charge := a.capacity, j.getCharge(a.capacity)
	limit.Millicores = a.getHeadroomLimit()
	if a.memoryLimitSum+getMemoryLimit(charge) <= a.capacity.MemoryBytes && time.Since(a.lastStartAt) >= stallTimeout {
		limit.Millicores = max(limit.Millicores, maxLoadFactor*a.capacity.Millicores)
	}
	return a.used.add(charge).fitsIn(limit)
}

// acquire charges the job's next task.
func (a *allocator) acquire(j *jobState) Resources {
	charge := j.getCharge(a.capacity)
	a.acquireCharge(j, charge)
	return charge
}

func (a *allocator) acquireCharge(j *jobState, charge Resources) {
	a.used = a.used.add(charge)
	a.usedByUser[j.plan.OwnerId] = a.usedByUser[j.plan.OwnerId].add(charge)
	usage := a.getUsage(j)
	usage.used = usage.used.add(charge)
	a.startCount++
	if a.memoryLimitSum += getMemoryLimit(charge); a.used.Millicores <= a.getHeadroomLimit() {
		a.lastStartAt = time.Now()
	}
	if j.runningCount == 0 {
		j.soleAttemptStart = time.Now()
	}
	j.runningCount, j.lastStart = j.runningCount+1, a.startCount
}

func (a *allocator) release(j *jobState, charge Resources) {
	a.used = a.used.subtract(charge)
	if a.usedByUser[j.plan.OwnerId] = a.usedByUser[j.plan.OwnerId].subtract(charge); a.usedByUser[j.plan.OwnerId] == (Resources{}) {
		delete(a.usedByUser, j.plan.OwnerId)
	}
	usage := a.getUsage(j)
	usage.used = usage.used.subtract(charge)
	if j.runningCount--; j.runningCount == 0 {
		delete(a.usageByJob, j)
	}
	a.memoryLimitSum -= getMemoryLimit(charge)
}

// precedes orders jobs by their users' dominant shares, then by their own running tasks,
// then by whether they are in their turn, then by their last start.
func (a *allocator) precedes(first, second *jobState) bool {
	if second == nil {
		return true
	}
	firstShare := a.usedByUser[first.plan.OwnerId].getDominantShare(a.capacity)
	secondShare := a.usedByUser[second.plan.OwnerId].getDominantShare(a.capacity)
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

func (a *allocator) fitsCapacity(j *jobState) bool {
	return a.used.add(j.getCharge(a.capacity)).fitsIn(a.capacity)
}

// isRunnable reports whether j has a task that waits only for the node's resources.
func (a *allocator) isRunnable(j *jobState, jobs map[string]*jobState) bool {
	if len(j.queue) == 0 || j.isPreparing() || a.launchLimit > 0 && j.launchSlotCount >= a.launchLimit && j.isPaced() {
		return false
	}
	isCrowded := a.launchLimit > 0 && len(jobs) > a.launchLimit
	return !a.waitsForWorker(j) && (!isCrowded || !j.waitsForOwnSandbox())
}

// chooseJob returns the job whose next task starts now, or nil. If the first job in fair order does not fit, others do
// not overtake it, so that a large reservation cannot starve. The exceptions are a backfill, and the headroom: a job with
// the default CPU limit and no running task may exceed the node's CPU capacity, and so starts behind long tasks.
func (a *allocator) chooseJob(jobs map[string]*jobState) *jobState {
	var first, firstInHeadroom *jobState
	for _, j := range jobs {
		if !a.isRunnable(j, jobs) {
			continue
		}
		if a.precedes(j, first) {
			first = j
		}
		if a.fitsHeadroom(j) && a.precedes(j, firstInHeadroom) {
			firstInHeadroom = j
		}
	}
	switch {
	case first == nil:
		return nil
	case a.fitsCapacity(first) || a.fitsBesideHeadroomTasks(first):
		usage := a.getUsage(first)
		usage.isBackfilled, usage.isInHeadroom = false, false
		return first
	case firstInHeadroom != nil:
		a.getUsage(firstInHeadroom).isInHeadroom = true
		return firstInHeadroom
	}
	backfilled := a.chooseBackfillJob(first, jobs)
	if backfilled != nil {
		usage := a.getUsage(backfilled)
		usage.isBackfilled, usage.isInHeadroom = true, false
	}
	return backfilled
}

// hasSpareCapacity reports whether another task of j would wait for j's own tasks at most, and delay no other job.
func (a *allocator) hasSpareCapacity(j *jobState, jobs map[string]*jobState) bool {
	othersRun := false
	for _, other := range jobs {
		if other != j && len(other.queue) > 0 {
			return false
		}
		othersRun = othersRun || other != j && other.shell == nil && other.runningCount > 0
	}
	return !othersRun || len(j.queue) == 0 && a.fitsCapacity(j)
}
