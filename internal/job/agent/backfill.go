package agent

import "time"

// A job that waits for a large reservation stops all later ones, although long tasks may keep it waiting for hours. Shorter
// tasks therefore overtake it, but only while it would not fit without them either. Once the long tasks have ended, it
// waits only for those that still run. See journal/bugs/n843-waiting-reservation-idles-nodes.md.

// jobUsage describes the running tasks of one job.
type jobUsage struct {
	used Resources
	// isBackfilled is set if the job's last start was a backfill.
	isBackfilled bool
	// isInHeadroom is set if the job's only task has started through the headroom.
	isInHeadroom bool
}

// attemptStart describes the start of a running attempt.
type attemptStart struct {
	// position is the allocator's queuedCount.
	position uint64
	// isRegular is set for a start in fair order: not as a backfill or through the headroom.
	isRegular bool
}

// getUsage adds an entry to usageByJob, which release removes with the job's last running task.
func (a *allocator) getUsage(j *jobState) *jobUsage {
	if a.usageByJob == nil {
		a.usageByJob = map[*jobState]*jobUsage{}
	}
	if a.usageByJob[j] == nil {
		a.usageByJob[j] = &jobUsage{}
	}
	return a.usageByJob[j]
}

// acquireForAttempt charges t, the next task of the job that chooseJob has returned.
func (a *allocator) acquireForAttempt(t *attempt) {
	t.charge, t.startedAt = a.acquire(t.job), time.Now()
	if a.startByAttempt == nil {
		a.startByAttempt = map[*attempt]attemptStart{}
	}
	usage := a.getUsage(t.job)
	a.startByAttempt[t] = attemptStart{a.queuedCount, !usage.isBackfilled && !usage.isInHeadroom}
}

func (a *allocator) releaseForAttempt(t *attempt) {
	a.release(t.job, t.charge)
	delete(a.startByAttempt, t)
}

// isBlockedByLongTasks reports whether waiting does not fit beside the tasks that are older than j's take, and so are expected
// to outlast its next one. Those that have overtaken it could admit one another without end. So they count only if their
// job or j has no finished task, and only once they have run for half of the wait, which ends that too.
func (a *allocator) isBlockedByLongTasks(waiting, j *jobState) bool {
	charge, latestStart := waiting.getCharge(a.capacity), time.Now().Add(-max(stallTimeout, j.meanDuration))
	for t, start := range a.startByAttempt {
		isCounted := start.isRegular || start.position < waiting.queuePosition ||
			(j.meanDuration == 0 || t.job.meanDuration == 0) && waiting.queuePosition > 0 && 2*time.Since(t.startedAt) >= time.Since(waiting.queuedAt)
		if isCounted && t.startedAt.Before(latestStart) {
			charge = charge.add(t.charge)
		}
	}
	return !charge.fitsIn(a.capacity)
}

// chooseBackfillJob returns the job whose next task overtakes that of waiting, or nil.
func (a *allocator) chooseBackfillJob(waiting *jobState, jobs map[string]*jobState) (first *jobState) {
	for _, j := range jobs {
		if !a.fitsCapacity(j) || !a.isRunnable(j, jobs) || !a.precedes(j, first) {
			continue
		}
		// A job without a finished task may be long, so it overtakes only if the fair order does not put it later.
		if (j.meanDuration > 0 || !a.precedesInFairOrder(waiting, j)) && a.isBlockedByLongTasks(waiting, j) {
			first = j
		}
	}
	return first
}

// chooseHeadroomJob returns the job whose only task starts through the headroom, or nil. Memory and disk are not
// overcommitted, so a task that reserves what waiting needs of them overtakes it only as a backfill would.
func (a *allocator) chooseHeadroomJob(waiting *jobState, jobs map[string]*jobState) (first *jobState) {
	for _, j := range jobs {
		if !a.fitsHeadroom(j) || !a.isRunnable(j, jobs) || !a.precedes(j, first) {
			continue
		}
		if j == waiting || a.leavesReservation(waiting, j) || a.isBlockedByLongTasks(waiting, j) {
			first = j
		}
	}
	return first
}

// leavesReservation reports whether the memory and disk of waiting fit beside j's next task once the regular tasks have ended.
func (a *allocator) leavesReservation(waiting, j *jobState) bool {
	charge := j.getCharge(a.capacity)
	total := a.used.add(charge).add(waiting.getCharge(a.capacity))
	for t, start := range a.startByAttempt {
		if start.isRegular {
			total = total.subtract(t.charge)
		}
	}
	return (charge.MemoryBytes == 0 || total.MemoryBytes <= a.capacity.MemoryBytes) &&
		(charge.DiskBytes == 0 || total.DiskBytes <= a.capacity.DiskBytes)
}

// fitsBesideHeadroomTasks reports whether j has a CPU reservation and no running task, and would fit but for the cores of
// tasks that have started through the headroom. Those could have followed it, and two such jobs need never be idle together.
func (a *allocator) fitsBesideHeadroomTasks(j *jobState) bool {
	if j.runningCount > 0 || j.getNextReservation().GetMillicores() == 0 {
		return false
	}
	used := a.used
	for _, usage := range a.usageByJob {
		if usage.isInHeadroom {
			used.Millicores -= usage.used.Millicores
		}
	}
	return used.add(j.getCharge(a.capacity)).fitsIn(a.capacity)
}
