package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// hedgeDelay is the wait for an attempt before the next replica is tried as well. It doubles with each attempt in flight.
	hedgeDelay = 300 * time.Millisecond
	// preferenceLifetime is how long a fallback replica is tried first, before a nearer one is again.
	preferenceLifetime = time.Second
)

var retryCount = counter.Get("retries_and_hedges")

// The rank of a replica is its distance, unless it has one of these lower ones.
const (
	rankPreferred   = -2
	rankLeaseHolder = -1
)

// computeDistance treats a suspect replica as unavailable, and a slow one as remote.
func computeDistance(transport *rpc.Transport, replica rpc.NodeID) rpc.Distance {
	distance := transport.GetDistance(replica)
	if distance != rpc.SameNode && transport.IsSuspect(replica) {
		return rpc.Unavailable
	}
	if distance == rpc.SameSite && transport.IsSlow(replica) {
		return rpc.OtherSite
	}
	return distance
}

// Router chooses the replica for a client's request.
type Router struct {
	transport   *rpc.Transport
	getReplicas func(GroupID) []rpc.NodeID
	// preferences maps a GroupID to the preference left by its last fallback.
	preferences sync.Map
	// holders maps a GroupID to the latest Status.LeaseHolder that a replica reported.
	holders sync.Map
	budget  retry.Budget
}

type preference struct {
	replica rpc.NodeID
	expiry  time.Time
}

// NewRouter returns a Router over the replicas that getReplicas names.
func NewRouter(transport *rpc.Transport, getReplicas func(GroupID) []rpc.NodeID) *Router {
	return &Router{transport: transport, getReplicas: getReplicas}
}

// RecordLeaseHolder makes holder, a replica's Status.LeaseHolder, the first choice for group if it is in this site.
func (r *Router) RecordLeaseHolder(group GroupID, holder rpc.NodeID) {
	if r.getLeaseHolder(group) != holder {
		r.holders.Store(group, holder)
	}
}

func (r *Router) getLeaseHolder(group GroupID) rpc.NodeID {
	value, _ := r.holders.Load(group)
	holder, _ := value.(rpc.NodeID)
	return holder
}

// chooseReplica returns the nearest replica that is not in excluded, or 0.
func (r *Router) chooseReplica(group GroupID, excluded []rpc.NodeID) rpc.NodeID {
	var preferred, best rpc.NodeID
	if value, found := r.preferences.Load(group); found && time.Now().Before(value.(preference).expiry) {
		preferred = value.(preference).replica
	}
	bestRank := int(rpc.Unavailable) + 1
	replicas, holder := r.getReplicas(group), r.getLeaseHolder(group)
	for i := range replicas {
		// The rotation spreads the groups over equally near replicas.
		replica := replicas[(i+int(group))%len(replicas)]
		if slices.Contains(excluded, replica) {
			continue
		}
		distance := computeDistance(r.transport, replica)
		rank := int(distance)
		if replica == preferred && distance != rpc.Unavailable {
			rank = rankPreferred
		} else if replica == holder && distance <= rpc.SameSite {
			rank = rankLeaseHolder
		}
		if rank < bestRank {
			best, bestRank = replica, rank
		}
	}
	return best
}

type earlyHedgeKey struct{}

// WithEarlyHedge makes Route try a second replica after delay, even if the request may wait for credit. It is for a
// caller that knows how long its last such request took.
func WithEarlyHedge(ctx context.Context, delay time.Duration) context.Context {
	return context.WithValue(ctx, earlyHedgeKey{}, delay)
}

func getFirstHedgeDelay(ctx context.Context) time.Duration {
	if delay, isEarly := ctx.Value(earlyHedgeKey{}).(time.Duration); isEarly {
		return delay
	}
	return hedgeDelay
}

type attemptResult[Response any] struct {
	replica  rpc.NodeID
	response Response
	err      error
}

// Route runs an idempotent attempt against the group's replicas, nearest first, until one returns
// something other than a transient error or ctx ends. It follows package retry. A slow attempt is hedged, so attempts may
// overlap, and a losing one may still run after Route returns. An attempt must return when its
// context ends. If ctx ends, the error is the one that best names the cause.
func Route[Response any](ctx context.Context, router *Router, group GroupID, attempt func(ctx context.Context, replica rpc.NodeID) (Response, error)) (Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := attemptResult[Response]{replica: router.chooseReplica(group, nil)}
	if first.replica == 0 {
		return first.response, rpc.Errorf(rpc.NotReady, "no replica of group %d is known", group)
	}
	// The first attempt runs on the caller's goroutine. The fallback starts when it fails or is slow.
	results := make(chan attemptResult[Response], 1)
	var final attemptResult[Response]
	var finished sync.WaitGroup
	finished.Add(1)
	firstReplica, start := first.replica, time.Now()
	runFallback := func() {
		defer finished.Done()
		final = routeFallback(ctx, router, group, attempt, firstReplica, start, results)
		cancel()
	}
	router.budget.RecordRequest()
	hedge := time.AfterFunc(getFirstHedgeDelay(ctx), runFallback)
	first.response, first.err = attempt(ctx, first.replica)
	isOnlyAttempt := hedge.Stop()
	if isOnlyAttempt && !rpc.IsTransient(first.err) {
		return first.response, first.err
	}
	select {
	case results <- first:
	case <-ctx.Done():
	}
	if isOnlyAttempt {
		runFallback()
	}
	finished.Wait()
	if rpc.IsTransient(final.err) && rpc.IsTransient(first.err) {
		final.err = chooseError(final.err, first.err)
	}
	return final.response, final.err
}

// PrepareRoute is Route without a goroutine for the first attempt, which start begins without blocking. It chooses the
// replica, and send calls start, so that the requests of several routes can leave together. done runs once, and must not block.
func PrepareRoute[Response any](ctx context.Context, router *Router, group GroupID, start func(replica rpc.NodeID, done func(Response, error)),
	attempt func(ctx context.Context, replica rpc.NodeID) (Response, error), done func(Response, error),
) (send func()) {
	replica, startTime := router.chooseReplica(group, nil), time.Now()
	if replica == 0 {
		return func() { go func() { done(Route(ctx, router, group, attempt)) }() }
	}
	firstResult := make(chan attemptResult[Response], 1)
	runFallback := func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan attemptResult[Response], 1)
		go func() {
			select {
			case first := <-firstResult:
				select {
				case results <- first:
				case <-ctx.Done():
				}
			case <-ctx.Done():
			}
		}()
		final := routeFallback(ctx, router, group, attempt, replica, startTime, results)
		done(final.response, final.err)
	}
	router.budget.RecordRequest()
	hedge := time.AfterFunc(hedgeDelay, runFallback)
	return func() {
		start(replica, func(response Response, err error) {
			isOnlyAttempt := hedge.Stop()
			if isOnlyAttempt && !rpc.IsTransient(err) {
				done(response, err)
				return
			}
			if firstResult <- (attemptResult[Response]{replica, response, err}); isOnlyAttempt {
				go runFallback()
			}
		})
	}
}

// routeFallback runs the attempts that a routePlan calls for. The attempt on first has been in flight since start.
func routeFallback[Response any](ctx context.Context, router *Router, group GroupID, attempt func(context.Context, rpc.NodeID) (Response, error),
	first rpc.NodeID, start time.Time, results chan attemptResult[Response],
) attemptResult[Response] {
	plan := routePlan{router: router, group: group, inFlight: []rpc.NodeID{first}, tried: []rpc.NodeID{first}}
	plan.deferHedges(ctx, start)
	var cause error
	plan.hedgesEarly = ctx.Value(earlyHedgeKey{}) != nil
	next := time.NewTimer(getFirstHedgeDelay(ctx) - time.Since(start))
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			return attemptResult[Response]{err: cmp.Or(cause, rpc.Errorf(rpc.Unreachable, "no replica of group %d answered: %w", group, ctx.Err()))}
		case result := <-results:
			if !rpc.IsTransient(result.err) {
				if result.replica != first {
					router.preferences.Store(group, preference{replica: result.replica, expiry: time.Now().Add(preferenceLifetime)})
				}
				return result
			}
			cause = chooseError(cause, result.err)
			next.Reset(plan.recordFailure(result.replica, rpc.GetCode(result.err)))
		case <-next.C:
			if ctx.Err() != nil {
				continue // The end of ctx has failed the last attempt, and select may choose either.
			}
			replica, delay := plan.chooseAttempt()
			if next.Reset(delay); replica == 0 {
				continue
			}
			retryCount.Add(1)
			if len(plan.inFlight) == 1 {
				plan.deferHedges(ctx, time.Now())
			}
			go func() {
				response, err := attempt(ctx, replica)
				select {
				case results <- attemptResult[Response]{replica, response, err}:
				case <-ctx.Done():
				}
			}()
		}
	}
}

// causeRanking orders the transient codes from the least to the most informative.
var causeRanking = []rpc.Code{rpc.Unreachable, rpc.NotReady, rpc.NoMajority, rpc.Overloaded, rpc.NoSpace, rpc.SiteUnreachable}

func chooseError(current, other error) error {
	if slices.Index(causeRanking, rpc.GetCode(other)) > slices.Index(causeRanking, rpc.GetCode(current)) {
		return other
	}
	return current
}
