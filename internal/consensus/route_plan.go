package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
)

// routePlan decides the attempts of one request after its first. It tries the replicas in rounds, with at most one attempt in flight on each.
type routePlan struct {
	router          *Router
	group           GroupID
	inFlight, tried []rpc.NodeID
	backoff         retry.Backoff
	// overloaded, unless 0, has refused for the whole group, and gets the next attempt too.
	overloaded rpc.NodeID
	// Before hedgeTime, an attempt on a live replica may be waiting for credit.
	hedgeTime time.Time
	// hedgesEarly exempts the second attempt from hedgeTime.
	hedgesEarly bool
}

// deferHedges lets the only attempt in flight, which began at start, wait for credit.
func (p *routePlan) deferHedges(ctx context.Context, start time.Time) {
	if credit.GetWork(ctx).MayWait() {
		p.hedgeTime = start.Add(credit.MaxWait + hedgeDelay)
	}
}

// recordFailure returns the wait before chooseAttempt.
func (p *routePlan) recordFailure(replica rpc.NodeID, code rpc.Code) time.Duration {
	p.inFlight = slices.DeleteFunc(p.inFlight, func(other rpc.NodeID) bool { return other == replica })
	if code == rpc.Overloaded {
		p.overloaded = replica
	} else if code == rpc.Unreachable || p.hasLiveAttempt() || p.router.budget.TakeToken() {
		return 0
	}
	return p.backoff.NextDelay()
}

func (p *routePlan) isLive(replica rpc.NodeID) bool {
	return computeDistance(p.router.transport, replica) != rpc.Unavailable
}

func (p *routePlan) hasLiveAttempt() bool { return slices.ContainsFunc(p.inFlight, p.isLive) }

// chooseAttempt returns the replica to try now or 0, and the wait before its next call.
func (p *routePlan) chooseAttempt() (replica rpc.NodeID, delay time.Duration) {
	if replica = p.overloaded; replica == 0 || !p.isLive(replica) {
		replica = p.router.chooseReplica(p.group, p.tried)
	}
	if replica == 0 {
		p.tried = slices.Clone(p.inFlight)
		return 0, p.backoff.NextDelay()
	}
	if p.hasLiveAttempt() && (time.Now().Before(p.hedgeTime) && !p.hedgesEarly || !p.router.budget.TakeToken()) {
		return 0, retry.AddJitter(hedgeDelay / 2)
	}
	p.inFlight, p.tried, p.overloaded = append(p.inFlight, replica), append(p.tried, replica), 0
	if p.hedgesEarly = false; !p.isLive(replica) {
		return replica, p.backoff.NextDelay()
	}
	return replica, retry.AddJitter(hedgeDelay << (len(p.inFlight) - 1))
}
