package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// hedgeDelay is the wait for an attempt before the next replica is tried as well.
	// It doubles with each attempt in flight, so that hedging does not multiply an overload.
	hedgeDelay = 300 * time.Millisecond
	// The wait after every replica has failed doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// preferenceLifetime is how long a fallback replica is tried first, before a nearer one is again.
	preferenceLifetime = time.Second
)

var retryCount = counter.Get("retries_and_hedges")

// distance ranks replicas; lower is better.
type distance uint8

const (
	distancePreferred distance = iota
	distanceHolder
	distanceSelf
	distanceSameSite
	distanceOtherSite
	distanceSuspect
)

func computeDistance(transport *rpc.Transport, node rpc.NodeID) distance {
	self := transport.Self()
	if node == self.ID {
		return distanceSelf
	}
	switch peer, known := transport.GetPeer(node); {
	case !known || transport.IsSuspect(node):
		return distanceSuspect
	case peer.Site == self.Site:
		return distanceSameSite
	default:
		return distanceOtherSite
	}
}

// Router chooses the replica for a client's request.
type Router struct {
	transport   *rpc.Transport
	getReplicas func(GroupID) []rpc.NodeID
	// preferences maps a GroupID to the preference left by its last fallback.
	preferences sync.Map
	// holders maps a GroupID to the latest Status.LeaseHolder that a replica reported.
	holders sync.Map
	// GetBackoffFactor, if set before the first use, multiplies the hedge and retry delays. Clients that
	// number hundreds set it, because their hedges and retries together would sustain an overload.
	GetBackoffFactor func() int
}

type preference struct {
	replica rpc.NodeID
	expiry  time.Time
}

// NewRouter returns a Router over the replicas that getReplicas names.
func NewRouter(transport *rpc.Transport, getReplicas func(GroupID) []rpc.NodeID) *Router {
	return &Router{transport: transport, getReplicas: getReplicas}
}

func (r *Router) getBackoffFactor() time.Duration {
	if r.GetBackoffFactor == nil {
		return 1
	}
	return time.Duration(max(r.GetBackoffFactor(), 1))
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
	bestDistance := distanceSuspect + 1
	replicas, holder := r.getReplicas(group), r.getLeaseHolder(group)
	for i := range replicas {
		// The rotation spreads the groups over equally near replicas.
		replica := replicas[(i+int(group))%len(replicas)]
		if slices.Contains(excluded, replica) {
			continue
		}
		replicaDistance := computeDistance(r.transport, replica)
		if replica == preferred && replicaDistance != distanceSuspect {
			replicaDistance = distancePreferred
		} else if replica == holder && replicaDistance <= distanceSameSite {
			replicaDistance = distanceHolder
		}
		if replicaDistance < bestDistance {
			best, bestDistance = replica, replicaDistance
		}
	}
	return best
}

type attemptResult[Response any] struct {
	replica  rpc.NodeID
	response Response
	err      error
}

// Route runs an idempotent attempt against the group's replicas, nearest first, until one returns
// something other than a transient error or ctx ends. A slow attempt is hedged, so attempts may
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
	firstReplica := first.replica
	runFallback := func(delay time.Duration) {
		defer finished.Done()
		final = routeFallback(ctx, router, group, attempt, firstReplica, results, delay)
		cancel()
	}
	hedge := time.AfterFunc(hedgeDelay*router.getBackoffFactor(), func() { runFallback(0) })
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
		runFallback(hedgeDelay * router.getBackoffFactor())
	}
	finished.Wait()
	if rpc.IsTransient(final.err) && rpc.IsTransient(first.err) {
		final.err = chooseError(final.err, first.err)
	}
	return final.response, final.err
}

// routeFallback tries the replicas in rounds, with at most one attempt in flight on each.
// The attempt on first is already in flight, and the next starts after delay.
func routeFallback[Response any](ctx context.Context, router *Router, group GroupID, attempt func(context.Context, rpc.NodeID) (Response, error),
	first rpc.NodeID, results chan attemptResult[Response], delay time.Duration,
) attemptResult[Response] {
	inFlight, tried := []rpc.NodeID{first}, []rpc.NodeID{first}
	factor := router.getBackoffFactor()
	retryDelay := minRetryDelay * factor
	var cause error
	next := time.NewTimer(delay)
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
			inFlight = slices.DeleteFunc(inFlight, func(replica rpc.NodeID) bool { return replica == result.replica })
			if factor > 1 && rpc.GetCode(result.err) != rpc.Unreachable {
				// A replica that refuses is likely to speak for its group.
				next.Reset(retryDelay)
				retryDelay = min(2*retryDelay, maxRetryDelay*factor)
				continue
			}
		case <-next.C:
		}
		replica := router.chooseReplica(group, tried)
		if replica == 0 {
			tried = slices.Clone(inFlight)
			next.Reset(retryDelay)
			retryDelay = min(2*retryDelay, maxRetryDelay*factor)
			continue
		}
		retryCount.Add(1)
		inFlight, tried = append(inFlight, replica), append(tried, replica)
		go func() {
			response, err := attempt(ctx, replica)
			select {
			case results <- attemptResult[Response]{replica, response, err}:
			case <-ctx.Done():
			}
		}()
		if computeDistance(router.transport, replica) == distanceSuspect {
			next.Reset(retryDelay)
		} else {
			next.Reset(hedgeDelay * factor << (len(inFlight) - 1))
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
