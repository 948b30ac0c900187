package consensus

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/rpc/rpctest"
)

// errBlock makes an attempt of routeByName wait until its context ends.
var errBlock = rpc.Errorf(rpc.Unreachable, "no reply")

func newTestRouter(t *testing.T) *Router {
	network := rpctest.NewNetwork(t)
	for _, name := range threeVoters {
		network.AddNode(name, (&testNode{name: name}).getSite())
	}
	return NewRouter(network.AddNode("gateway", "west"), func(GroupID) []rpc.NodeID { return computeIDs(threeVoters) })
}

// routeByName fails the attempts on the nodes in errs, and returns the winner and the first node tried.
func routeByName(ctx context.Context, router *Router, errs map[string]error) (winner, first string, err error) {
	var once sync.Once
	winner, err = Route(ctx, router, testGroup, func(ctx context.Context, replica rpc.NodeID) (string, error) {
		peer, _ := router.transport.GetPeer(replica)
		once.Do(func() { first = peer.Name })
		if errs[peer.Name] == errBlock { //nolint:errorlint // A sentinel of this test.
			<-ctx.Done()
		}
		return peer.Name, errs[peer.Name]
	})
	return winner, first, err
}

func TestRouteFallsBackAndReturnsToOwnSite(t *testing.T) {
	router := newTestRouter(t)
	synctest.Test(t, func(t *testing.T) {
		winner, first, err := routeByName(t.Context(), router, map[string]error{"west-1": errBlock, "east-1": rpc.Errorf(rpc.NoMajority, "cut")})
		require.NoError(t, err)
		require.Equal(t, []string{"west-1", "witness-1"}, []string{first, winner})

		_, first, _ = routeByName(t.Context(), router, nil)
		require.Equal(t, "witness-1", first)
		time.Sleep(preferenceLifetime)
		_, first, _ = routeByName(t.Context(), router, nil)
		require.Equal(t, "west-1", first)
	})
}

// countAttempts routes requestCount requests at once for duration, and counts the attempts on each node.
func countAttempts(ctx context.Context, router *Router, requestCount int, duration time.Duration, attempt func(context.Context, string) error) map[string]int {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	counts := map[string]int{}
	for range requestCount {
		requests.Go(func() {
			_, _ = Route(ctx, router, testGroup, func(ctx context.Context, replica rpc.NodeID) (struct{}, error) {
				peer, _ := router.transport.GetPeer(replica)
				mutex.Lock()
				counts[peer.Name]++
				mutex.Unlock()
				return struct{}{}, attempt(ctx, peer.Name)
			})
		})
	}
	requests.Wait()
	synctest.Wait()
	return counts
}

func blockAttempt(ctx context.Context, _ string) error {
	<-ctx.Done()
	return errBlock
}

func TestHedgesStayWithinBudget(t *testing.T) {
	router := newTestRouter(t)
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 5000
		counts := countAttempts(t.Context(), router, requestCount, 5*time.Second, blockAttempt)
		require.Equal(t, requestCount, counts["west-1"])
		require.Positive(t, counts["east-1"]+counts["witness-1"])
		require.Less(t, counts["east-1"]+counts["witness-1"], requestCount/10)
	})
}

func TestFailoverNeedsNoBudget(t *testing.T) {
	router := newTestRouter(t)
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 5000
		counts := countAttempts(t.Context(), router, requestCount, time.Millisecond, func(_ context.Context, name string) error {
			if name == "west-1" {
				return rpc.Errorf(rpc.Unreachable, "connection refused")
			}
			return nil
		})
		require.Equal(t, requestCount, counts["east-1"]+counts["witness-1"])
	})
}

func TestOverloadedReplicaIsRetriedAloneWithBackoff(t *testing.T) {
	router := newTestRouter(t)
	synctest.Test(t, func(t *testing.T) {
		counts := countAttempts(t.Context(), router, 1, time.Second, func(context.Context, string) error { return rpc.Errorf(rpc.Overloaded, "lagging") })
		require.Len(t, counts, 1)
		require.InDelta(t, 10, counts["west-1"], 5)
	})
}

func TestWaitForCreditIsNotHedged(t *testing.T) {
	router := newTestRouter(t)
	synctest.Test(t, func(t *testing.T) {
		ctx := credit.WithWork(t.Context(), credit.Work{Class: credit.Job, Cost: 512})
		require.Len(t, countAttempts(ctx, router, 1, credit.MaxWait, blockAttempt), 1)
		require.Greater(t, len(countAttempts(ctx, router, 1, 2*credit.MaxWait, blockAttempt)), 1)
	})
}

func TestEarlyHedgeTriesOneOtherReplicaDuringWaitForCredit(t *testing.T) {
	router := newTestRouter(t)
	synctest.Test(t, func(t *testing.T) {
		const delay = 50 * time.Millisecond
		ctx := WithEarlyHedge(credit.WithWork(t.Context(), credit.Work{Class: credit.Input, Cost: 1}), delay)
		require.Len(t, countAttempts(ctx, router, 1, delay-time.Millisecond, blockAttempt), 1)
		require.Len(t, countAttempts(ctx, router, 1, delay+time.Millisecond, blockAttempt), 2)
		require.Len(t, countAttempts(ctx, router, 1, credit.MaxWait, blockAttempt), 2)
	})
}

func TestRouteReturnsDefinitiveError(t *testing.T) {
	_, _, err := routeByName(t.Context(), newTestRouter(t), map[string]error{"west-1": rpc.Errorf(rpc.Conflict, "exists")})
	require.Equal(t, rpc.Conflict, rpc.GetCode(err))
}

func TestRouteNamesCauseWhenContextEnds(t *testing.T) {
	router := newTestRouter(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := routeByName(ctx, router, map[string]error{
			"west-1": rpc.Errorf(rpc.NoMajority, "cut"), "witness-1": rpc.Errorf(rpc.SiteUnreachable, "west is silent"), "east-1": errBlock,
		})
		require.Equal(t, rpc.SiteUnreachable, rpc.GetCode(err))
	})
}
