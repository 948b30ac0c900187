package scheduler

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// attemptBudget bounds the attempts that one job has on all nodes: queued, running and storing their outputs.
type attemptBudget struct {
	isLimited    bool
	limit, count int
	// hasQuota is set if the limit derives from the user's quota, and not only from the job's own maximum.
	hasQuota bool
	// isBacklogged is set while too many results wait for their commit.
	isBacklogged bool
	// countsPieces is set in a stage whose inputs are split. An attempt then counts as the pieces that it may run at once.
	countsPieces bool
}

func (b *attemptBudget) hasRoom() bool { return !b.isLimited || b.count < b.limit }

func (b *attemptBudget) admitsAttempt() bool { return !b.isBacklogged && b.hasRoom() }

// getPieceLimit returns how many pieces a new attempt on n may run at once, or 0 for no limit: its task's
// share of the budget, as far as that is free and two holders like n could use it.
func (m *machine) getPieceLimit(n *node) int {
	if !m.budget.isLimited || !m.budget.countsPieces {
		return 0
	}
	share := m.budget.limit / max(1, m.unfinishedCount-m.uncommittedCount)
	return max(1, min(share, m.budget.limit-m.budget.count, 2*n.slotCount, math.MaxUint16))
}

// spendBudget gives a limited job's free attempts to the least loaded holders, one at a time.
// Refilling only the node that reported last would queue the whole budget there.
func (m *machine) spendBudget() {
	for m.budget.isLimited && m.budget.hasRoom() {
		n := m.chooseNode(func(n *node) bool { return n.hasRoom() && len(n.queue.classes) > 0 })
		if n == nil {
			return
		}
		for t := n.queue.pop(); t != nil; t = n.queue.pop() {
			if t.state == taskPending && slices.Contains(t.holders, n.id) {
				m.assignTask(t, n)
				break
			}
		}
	}
}

// taskQuotas divides each user's task quota among the jobs on this scheduler.
type taskQuotas struct {
	mutex sync.Mutex
	// claims holds, by user and job ID, the jobs of users with a quota.
	claims map[uint64]map[string]taskClaim
	// otherSchedulers lists, by user, the other schedulers that ran their jobs at the last scan.
	otherSchedulers map[uint64][]rpc.NodeID
	self            rpc.NodeID
}

// taskClaim is the attempts that a job holds, and those that it could use.
type taskClaim struct{ heldCount, demandCount int }

// recordJobs notes where users' jobs run. A user's jobs are on several schedulers only
// if the quota was set after they started, or the set of live schedulers has changed.
func (q *taskQuotas) recordJobs(records []*jobpb.Record) {
	others := map[uint64][]rpc.NodeID{}
	for _, record := range records {
		scheduler, userID := rpc.NodeID(record.Scheduler), record.Plan.OwnerId
		if record.State == jobpb.State_STATE_RUNNING && scheduler != 0 && scheduler != q.self && !slices.Contains(others[userID], scheduler) {
			others[userID] = append(others[userID], scheduler)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.otherSchedulers = others
}

// getLocalShare divides quota among the user's schedulers, and gives the remainder to the lowest IDs.
func (q *taskQuotas) getLocalShare(userID uint64, quota int) int {
	others, rank := q.otherSchedulers[userID], 0
	for _, other := range others {
		if other < q.self {
			rank++
		}
	}
	if rank < quota%(len(others)+1) {
		return quota/(len(others)+1) + 1
	}
	return quota / (len(others) + 1)
}

// acquire returns how many attempts a job may have until it calls release. That is its equal
// share and what the user's other jobs do not need, but never an attempt that they hold.
func (q *taskQuotas) acquire(plan *jobpb.Plan, quota int, current taskClaim) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setClaim(plan, current)
	claims, share := q.claims[plan.OwnerId], q.getLocalShare(plan.OwnerId, quota)
	equalShare := max(1, share/len(claims))
	freeCount, unclaimedCount := share, share
	for id, other := range claims {
		if id != plan.Id {
			freeCount -= other.heldCount
			unclaimedCount -= max(other.heldCount, min(other.demandCount, equalShare))
		}
	}
	limit := max(0, min(freeCount, max(equalShare, unclaimedCount)))
	current.heldCount = max(current.heldCount, limit)
	q.setClaim(plan, current)
	return limit
}

func (q *taskQuotas) setClaim(plan *jobpb.Plan, claim taskClaim) {
	if q.claims[plan.OwnerId] == nil {
		q.claims[plan.OwnerId] = map[string]taskClaim{}
	}
	q.claims[plan.OwnerId][plan.Id] = claim
}

func (q *taskQuotas) release(plan *jobpb.Plan, current taskClaim) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setClaim(plan, current)
}

func (q *taskQuotas) removeJob(plan *jobpb.Plan) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if delete(q.claims[plan.OwnerId], plan.Id); len(q.claims[plan.OwnerId]) == 0 {
		delete(q.claims, plan.OwnerId)
	}
}

func (r *runner) getMaxTaskCount() int { return cmp.Or(int(r.initial.Plan.MaxTaskCount), math.MaxInt) }

func (r *runner) getClaim() taskClaim {
	return taskClaim{heldCount: r.machine.budget.count, demandCount: min(r.machine.unfinishedCount, r.getMaxTaskCount())}
}

// acquireBudget and releaseBudget enclose each pass of the loop.
func (r *runner) acquireBudget() {
	quota, isLimited := r.objects.Member.GetMap().GetTaskQuota(r.initial.Plan.OwnerId)
	budget := &r.machine.budget
	budget.limit, budget.hasQuota = r.getMaxTaskCount(), isLimited
	if isLimited {
		budget.limit = min(budget.limit, r.quotas.acquire(r.initial.Plan, int(quota), r.getClaim()))
	}
	if isLimited = budget.limit < math.MaxInt; !isLimited && budget.isLimited {
		for _, n := range r.machine.nodes {
			r.machine.markDirty(n)
		}
	}
	budget.isLimited = isLimited
}

func (r *runner) releaseBudget() {
	if r.machine.budget.hasQuota {
		r.quotas.release(r.initial.Plan, r.getClaim())
	}
}

// describeQuotaWait returns "" unless tasks wait for the task quota.
func (r *runner) describeQuotaWait() string {
	budget := r.machine.budget
	if budget.hasRoom() || r.getClaim().demandCount <= budget.count {
		return ""
	}
	quota, _ := r.objects.Member.GetMap().GetTaskQuota(r.initial.Plan.OwnerId)
	return fmt.Sprintf("the jobs of user %s share a quota of %d running tasks", r.initial.OwnerName, quota)
}

// getOutputQuota returns the room in the quota of the output bucket's owner, or nil if there is no quota.
func (r *runner) getOutputQuota() *jobpb.OutputQuota {
	clusterMap := r.objects.Member.GetMap()
	ownerID := clusterMap.GetBucketByID(r.initial.Plan.OutputBucket.GetId()).GetOwnerId()
	limit, isLimited := clusterMap.GetStorageQuota(ownerID)
	if !isLimited {
		return nil
	}
	usedBytes, readAt := r.objects.EstimateUsedBytes(ownerID)
	return &jobpb.OutputQuota{RemainingBytes: limit - usedBytes, ReadId: readAt.UnixNano(), Description: object.DescribeStorageQuota(clusterMap, ownerID, usedBytes)}
}

// getIntermediateQuota returns the room for the submitter's hidden outputs, or nil if there is no quota.
// Ended jobs keep at most the quota, so twice the quota leaves running jobs at least as much.
func (r *runner) getIntermediateQuota() *jobpb.OutputQuota {
	const minLimit = 16 << 20
	quota, isLimited := r.objects.Member.GetMap().GetStorageQuota(r.initial.Plan.OwnerId)
	if !isLimited {
		return nil
	}
	limit := max(minLimit, 2*min(quota, math.MaxInt64/2))
	usedBytes, readAt := r.objects.EstimateIntermediateBytes(r.initial.Plan.OwnerId)
	return &jobpb.OutputQuota{RemainingBytes: limit - usedBytes, ReadId: readAt.UnixNano(), Description: fmt.Sprintf(
		"the jobs of user %s have %s of intermediate outputs, and the quota allows %s", r.initial.OwnerName, humanize.IBytes(uint64(usedBytes)), humanize.IBytes(uint64(limit)))}
}

// refreshOutputQuota lets a job see the deletes that preceded its submission.
func (r *runner) refreshOutputQuota() error {
	if r.getOutputQuota() == nil && r.getIntermediateQuota() == nil {
		return nil
	}
	return r.retryTransient(func() error { return r.objects.RefreshUsage(r.ctx) })
}

// watchRights fails the unfinished tasks once the submitter has lost a right that the job needs.
func (r *runner) watchRights() {
	var checked *cluster.Map
	for r.ctx.Err() == nil {
		changes := r.objects.Member.WatchChanges()
		var err error
		// The check may scan the inputs, so a change of liveness does not repeat it.
		if current := r.objects.Member.GetMap(); current != checked {
			checked, err = current, r.retryTransient(func() error { return service.CheckOwnerRights(r.ctx, r.objects, r.initial.Plan) })
		}
		if rpc.GetCode(err) == rpc.Denied {
			r.post(func() {
				r.failTasks(jobplan.NewFailure(api.AccessDenied, "access was revoked while the job ran: %v", err))
			})
			return
		}
		_ = r.waitFor(changes) // The loop ends with the runner.
	}
}
