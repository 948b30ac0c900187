package consensus

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/rpc"
)

func getOtherDataSite(site string) string {
	return map[string]string{"east": "west", "west": "east"}[site]
}

// stallLog blocks the node's log syncs until the result is called.
func stallLog(t *testing.T, node *testNode) (resume func()) {
	resumed := make(chan struct{})
	node.setInjector(func(operation errorfs.Op) error {
		if isLogSync(operation) {
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

// pauseLoop stops the node's event loop, as SIGSTOP would, until the result is called.
func pauseLoop(t *testing.T, node *testNode) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	node.host.loop.post(func() {
		close(paused)
		<-resumed
	})
	<-paused
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

func TestProposalsSurviveLeaderCrashAndApplyOnce(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.SetRoundTrip(10 * time.Millisecond)
	leader := c.waitForPreferredLeader(fiveVoters...)
	survivors := excludeNames(fiveVoters, leader.name)
	stopLoad := c.startLoad(survivors)
	time.Sleep(200 * time.Millisecond)
	c.crash(leader.name)
	successor := c.waitForLeader(survivors...)
	c.write(successor.name, "other", AllSites)
	stopLoad()
}

func TestCloseHandsOverLeadership(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	c.waitUntil("the leader knows that a peer can lead", func() (canLead bool) {
		leader.inspect(func(r *replica) { canLead = r.getPeer(r.rankVoters()[1]).canLead })
		return canLead
	})
	term := leader.getStatus().Term
	require.NoError(t, leader.host.Close())
	require.Greater(t, leader.getStatus().Term, term, "a successor campaigned before Close returned")
	_, err := leader.increment(t.Context(), "key", Majority)
	require.Equal(t, rpc.NotReady, rpc.GetCode(err))
	require.NotEqual(t, "witness", c.waitForLeader(excludeNames(fiveVoters, leader.name)...).getSite())
}

func TestAllSitesWaitsForSyncInOtherSite(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	otherSite := getOtherDataSite(leader.getSite())
	resume := stallLog(t, c.nodes[otherSite+"-1"])
	stallLog(t, c.nodes[otherSite+"-2"])
	for _, name := range fiveVoters {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := c.nodes[name].increment(ctx, "unconfirmed", AllSites)
		cancel()
		require.True(t, rpc.IsTransient(err), "write on %s: %v", name, err)
	}
	require.EqualValues(t, 1, c.write(leader.name, "key", Majority))
	resume()
	c.write(leader.name, "key", AllSites)
}

func TestDataSitesCutFromEachOther(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"both directions", "from the leader", "to the leader"} {
		t.Run(mode, func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, false)
			leader := c.waitForPreferredLeader(fiveVoters...)
			count := c.write(leader.name, "key", AllSites)
			term := leader.getStatus().Term
			outward := link.Direction{From: leader.getSite(), To: getOtherDataSite(leader.getSite())}
			inward := link.Direction{From: outward.To, To: outward.From}
			c.SetCuts(map[string][]link.Direction{"both directions": {outward, inward}, "from the leader": {outward}, "to the leader": {inward}}[mode]...)
			c.waitUntil("the witness knows of the silent site", func() bool { return c.nodes["witness-1"].getStatus().SilentSite == outward.To })

			for _, site := range []string{"east", "west"} {
				router := NewRouter(c.AddNode(site+"-gateway", site), func(GroupID) []rpc.NodeID { return c.getReplicas() })
				observed, err := routeToNodes(t.Context(), c, router, site, func(ctx context.Context, node *testNode) (uint64, error) {
					return node.readCounter(ctx, "key")
				})
				require.NoError(t, err)
				require.Equal(t, count, observed)

				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				_, err = routeToNodes(ctx, c, router, site, func(ctx context.Context, node *testNode) (uint64, error) {
					return node.increment(ctx, "refused", AllSites)
				})
				cancel()
				require.Equal(t, rpc.SiteUnreachable, rpc.GetCode(err), "%v", err)
			}
			require.Zero(t, c.read("witness-1", "refused"), "a refused write is not proposed")
			c.write("witness-1", "bookkeeping", Majority)

			c.Heal()
			require.Equal(t, count+1, c.writeOnce(outward.To+"-1", "key", AllSites))
			require.Equal(t, term, leader.getStatus().Term)
		})
	}
}

// routeToNodes routes for a client in site that cannot reach the other data site.
func routeToNodes(ctx context.Context, c *testCluster, router *Router, site string, attempt func(context.Context, *testNode) (uint64, error)) (uint64, error) {
	return Route(ctx, router, testGroup, func(ctx context.Context, replica rpc.NodeID) (uint64, error) {
		for _, node := range c.nodes {
			if node.id == replica && node.getSite() != getOtherDataSite(site) {
				return attempt(ctx, node)
			}
		}
		return 0, rpc.Errorf(rpc.Unreachable, "node %d is in the other site", replica)
	})
}

func TestIsolatedSiteRefusesReadsAndWrites(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	count := c.write(leader.name, "key", AllSites)
	site, otherSite := leader.getSite(), getOtherDataSite(leader.getSite())
	c.Partition([2]string{site, otherSite}, [2]string{site, "witness"})
	for _, name := range []string{site + "-1", site + "-2"} {
		_, err := c.nodes[name].readCounter(t.Context(), "key")
		require.Equal(t, rpc.NoMajority, rpc.GetCode(err), "%v", err)
		_, err = c.nodes[name].increment(t.Context(), "other", Majority)
		require.Equal(t, rpc.NoMajority, rpc.GetCode(err), "%v", err)
	}
	require.Equal(t, count, c.read(otherSite+"-1", "key"))
	_, err := c.nodes[otherSite+"-1"].increment(t.Context(), "other", AllSites)
	require.Equal(t, rpc.SiteUnreachable, rpc.GetCode(err), "%v", err)
}

// With one replica of each data site down, only the witness can be elected.
func TestWitnessConfirmsNoWriteWhileDataSitesAreApart(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	// The witness wins only if it has every entry, so no transfer may follow, and it proposes the write itself.
	c.waitForPreferredLeader(fiveVoters...)
	count := c.write("witness-1", "key", AllSites)
	c.crash("east-2", "west-2")
	c.Partition([2]string{"east", "west"})
	witness := c.nodes["witness-1"]
	c.waitUntil("the witness leads", func() bool { return witness.getStatus().Leader == witness.id })
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := c.nodes["east-1"].increment(ctx, "unconfirmed", AllSites)
	require.Error(t, err)
	require.Equal(t, count, c.read("west-1", "key"))
	c.Heal()
	require.Equal(t, count+1, c.writeOnce("west-1", "key", AllSites))
}

func TestWitnessWithLongestLogLeadsAndHandsBack(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	site, otherSite := leader.getSite(), getOtherDataSite(leader.getSite())
	c.Partition([2]string{site, otherSite})
	count := c.write(leader.name, "key", Majority)
	term := leader.getStatus().Term
	c.crash(site+"-1", site+"-2")
	require.Equal(t, count, c.read(otherSite+"-1", "key"))
	c.waitUntil("a data site leads", func() bool {
		return c.waitForLeader(otherSite+"-1", otherSite+"-2", "witness-1").getSite() == otherSite
	})
	require.GreaterOrEqual(t, c.nodes["witness-1"].getStatus().Term, term+2, "the witness led for one term")
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	resume := stallLog(t, leader)
	others := excludeNames(fiveVoters, leader.name)
	stopLoad := c.startLoad(others)
	term := c.waitForLeader(others...).getStatus().Term
	time.Sleep(2 * rebalanceDelay)
	require.NotEqual(t, leader, c.waitForLeader(others...))
	require.LessOrEqual(t, c.nodes[others[0]].getStatus().Term, term+1)
	resume()
	require.Equal(t, leader, c.waitForPreferredLeader(fiveVoters...))
	stopLoad()
}

func TestFailedSyncIsNotCounted(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	leader := c.waitForPreferredLeader(threeVoters...)
	c.write(leader.name, "key", AllSites)
	follower := c.nodes[getOtherDataSite(leader.getSite())+"-1"]
	var hasFailed atomic.Bool
	follower.setInjector(func(operation errorfs.Op) error {
		if isLogSync(operation) && hasFailed.CompareAndSwap(false, true) {
			return errorfs.ErrInjected
		}
		return nil
	})
	for range 2 {
		_, err := leader.increment(t.Context(), "unconfirmed", AllSites)
		require.Equal(t, rpc.SiteUnreachable, rpc.GetCode(err), "%v", err)
	}
	require.ErrorIs(t, follower.getStatus().Failure, errorfs.ErrInjected)
	_, err := follower.readCounter(t.Context(), "key")
	require.Equal(t, rpc.NotReady, rpc.GetCode(err))

	c.crash(follower.name)
	c.start(follower.name)
	count := c.write(leader.name, "key", AllSites)
	c.crash(threeVoters...)
	c.start(threeVoters...)
	require.Equal(t, count, c.read(follower.name, "key"))
}

func TestLeadersSpreadOverDataSites(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	var groups []*Group
	for id := testGroup + 1; id <= testGroup+8; id++ {
		for _, name := range fiveVoters {
			node := c.nodes[name]
			group, err := node.host.StartGroup(GroupConfig{ID: id, InitialVoters: c.initialVoters, GetReplicas: c.getReplicas, StateMachine: counterMachine{&node.failApply, &node.applyDelay}})
			require.NoError(t, err)
			if name == "witness-1" {
				groups = append(groups, group)
			}
		}
	}
	expected := map[rpc.NodeID]int{}
	for _, id := range computeIDs(excludeNames(fiveVoters, "witness-1")) {
		expected[id] = 2
	}
	c.waitUntil("each data node leads two groups", func() bool {
		counts := map[rpc.NodeID]int{}
		for _, group := range groups {
			counts[group.GetStatus().Leader]++
		}
		return fmt.Sprint(counts) == fmt.Sprint(expected)
	})
}

func TestProposalQueueIsBounded(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	leader := c.waitForLeader(threeVoters...)
	group := leader.group.Load()
	_, err := group.Propose(t.Context(), make([]byte, MaxCommandBytes+1), Majority)
	require.Equal(t, rpc.Invalid, rpc.GetCode(err))

	resume := pauseLoop(t, leader)
	for range maxProposalCount {
		err := group.StartProposal([]byte("key"), Majority, func([]byte, error) {})
		require.NoError(t, err)
	}
	_, err = leader.increment(t.Context(), "key", Majority)
	require.Equal(t, rpc.Overloaded, rpc.GetCode(err))
	resume()
	c.write(leader.name, "other", Majority)
}
