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
	// blockedTimeout is how long users with smaller shares overtake a blockedJob.
	blockedTimeout = 5 * time.Second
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
	startByAttempt map[*attempt]attemptStart
	// launchLimit bounds the launch slots of a paced job. Zero means no bound.
	launchLimit int
	// startCount orders starts, so that equal shares alternate.
	startCount uint64
	// queuedCount orders the jobs without a running task by the start of their waits, as their queuePosition.
	queuedCount uint64
	// lastStartAt is the time of the last start within the headroom, and memoryLimitSum the memory that the running tasks may use.
	lastStartAt    time.Time
	memoryLimitSum uint64
	// lastPollAt is when a request of a scheduler last led to a choice.
	lastPollAt time.Time
	// blockedJob has waited without a running task since before blockedAt. isOverdue is set after blockedTimeout.
	blockedJob *jobState
	blockedAt  time.Time
	isOverdue  bool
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
	if j == a.blockedJob {
		a.blockedJob = nil
	}
	j.runningCount, j.lastStart, j.queuePosition = j.runningCount+1, a.startCount, 0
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

// precedes is precedesInFairOrder, except that an overdue blockedJob is first. second may be nil.
func (a *allocator) precedes(first, second *jobState) bool {
	switch {
	case second == nil:
		return true
	case a.isOverdue && (first == a.blockedJob || second == a.blockedJob):
		return first == a.blockedJob
	}
	return a.precedesInFairOrder(first, second)
}

// precedesInFairOrder orders jobs by their users' dominant shares, then by their own running tasks,
// then by whether they are in their turn, then by their last start.
func (a *allocator) precedesInFairOrder(first, second *jobState) bool {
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
	var first *jobState
	isStillBlocked := false
	a.isOverdue = a.blockedJob != nil && time.Since(a.blockedAt) >= blockedTimeout
	for _, j := range jobs {
		if !a.isRunnable(j, jobs) {
			continue
		}
		if a.precedes(j, first) {
			first = j
		}
		if j.runningCount == 0 && j.queuePosition == 0 {
			a.queuedCount++
			j.queuePosition, j.queuedAt = a.queuedCount, time.Now()
		}
		isStillBlocked = isStillBlocked || j == a.blockedJob
	}
	if !isStillBlocked {
		a.blockedJob, a.isOverdue = nil, false
	}
	switch {
	case first == nil:
		return nil
	case a.fitsCapacity(first) || a.fitsBesideHeadroomTasks(first):
		usage := a.getUsage(first)
		usage.isBackfilled, usage.isInHeadroom = false, false
		return first
	case a.blockedJob == nil:
		a.blockedJob, a.blockedAt = a.chooseBlockedJob(first, jobs), time.Now()
	}
	if inHeadroom := a.chooseHeadroomJob(first, jobs); inHeadroom != nil {
		a.getUsage(inHeadroom).isInHeadroom = true
		return inHeadroom
	}
	backfilled := a.chooseBackfillJob(first, jobs)
	if backfilled != nil {
		usage := a.getUsage(backfilled)
		usage.isBackfilled, usage.isInHeadroom = true, false
	}
	return backfilled
}

// chooseBlockedJob returns the job that has waited longest without a running task, or nil. It is first, or its user's share
// consists of shells and of tasks that have overtaken. Such a share may never end, and would keep the job behind other users.
func (a *allocator) chooseBlockedJob(first *jobState, jobs map[string]*jobState) (blocked *jobState) {
	for _, j := range jobs {
		if j.queuePosition == 0 || blocked != nil && blocked.queuePosition < j.queuePosition || !a.isRunnable(j, jobs) {
			continue
		}
		if j == first || !a.hasRegularTask(j.plan.OwnerId) {
			blocked = j
		}
	}
	return blocked
}

func (a *allocator) hasRegularTask(ownerID uint64) bool {
	for t, start := range a.startByAttempt {
		if start.isRegular && t.job.plan.OwnerId == ownerID && t.job.shell == nil {
			return true
		}
	}
	return false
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
