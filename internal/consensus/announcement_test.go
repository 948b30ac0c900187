package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

func (c *testCluster) suspend(names ...string) {
	for _, name := range names {
		_, err := c.nodes[name].host.InspectGroups(c.t.Context(), []GroupID{testGroup})
		require.NoError(c.t, err)
	}
}

func (c *testCluster) announcePromotion(promoted string, names ...string) {
	c.suspend(append([]string{promoted}, names...)...)
	for _, name := range names {
		_, err := c.nodes[name].host.receiveAnnouncement(c.t.Context(), 0, &consensuspb.PromotionAnnouncement{Group: uint32(testGroup), Node: uint32(c.nodes[promoted].id)})
		require.NoError(c.t, err)
	}
}

func (c *testCluster) endSuspension(names ...string) {
	for _, name := range names {
		c.nodes[name].inspect(func(r *replica) { r.suspensionDeadline = 0 })
	}
}

func (c *testCluster) resetReplica(name string) {
	node := c.nodes[name]
	c.waitUntil(name+" requires a reset", func() bool { return errors.Is(node.getStatus().Failure, ErrResetRequired) })
	require.NoError(c.t, node.host.ResetGroup(testGroup))
	c.startGroup(node)
}

func (c *testCluster) isolate(name string) {
	var cuts [][2]string
	for _, other := range slices.DeleteFunc(slices.Clone(fiveVoters), func(other string) bool { return other == name }) {
		cuts = append(cuts, [2]string{name, other})
	}
	c.Partition(cuts...)
}

// requireNoWrite also requires that each of names reports east-1 as its blocker.
func (c *testCluster) requireNoWrite(writer string, names ...string) {
	for _, name := range names {
		c.waitUntil(name+" names the promoted node", func() bool {
			return strings.Contains(c.nodes[name].getStatus().Blocker, "may have promoted node east-1")
		})
	}
	for range 3 {
		_, err := c.nodes[writer].increment(c.t.Context(), "later", AllSites)
		require.Error(c.t, err)
	}
}

// The promoted node crashes before its peers hear of the new epoch, and the lost replicas are back.
func TestInterruptedPromotionStopsTheSurvivors(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	confirmedCount := c.write("east-1", "key", AllSites)
	c.isolate("east-1")
	c.announcePromotion("east-1", "east-2")
	require.NoError(t, c.nodes["east-1"].host.PromoteReplica(t.Context(), testGroup, 0))
	c.crash("east-1", "east-2")
	c.start("east-2")
	c.write("west-1", "other", Majority)
	c.requireNoWrite("west-1", "east-2")
	c.Partition()
	c.start("east-1")
	for _, name := range fiveVoters[1:] {
		c.resetReplica(name)
	}
	require.Equal(t, confirmedCount+1, c.write("east-2", "key", AllSites))
}

func TestRemovalOfThePromotedNodeEndsTheAnnouncement(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	count := c.write("east-1", "key", AllSites)
	c.isolate("east-1")
	c.announcePromotion("east-1", "east-2")
	require.NoError(t, c.nodes["east-1"].host.PromoteReplica(t.Context(), testGroup, 0))
	c.resetReplica("east-1")
	c.endSuspension("east-2")
	c.requireNoWrite("west-1", "east-2")
	removed := c.nodes["east-1"].host.self
	removed.IsRemoved = true
	for _, name := range fiveVoters[1:] {
		c.nodes[name].host.config.Transport.SetPeer(removed)
	}
	require.Greater(t, c.write("west-1", "key", AllSites), count)

	var envelope consensuspb.Envelope
	c.nodes["east-1"].inspect(func(r *replica) { r.getPeer(c.nodes["east-2"].id).sealEnvelope(&envelope) })
	var failure error
	c.nodes["east-2"].inspect(func(r *replica) {
		r.loop.dispatchEnvelope(removed.ID, &envelope)
		failure = r.status.Failure
	})
	require.NoError(t, failure)
}

func TestSurvivorsResumeIfTheAnnouncedNodeWasNotPromoted(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, false)
			count := c.write("east-1", "key", AllSites)
			c.announcePromotion("east-1", fiveVoters[1:]...)
			// The suspended node still sends envelopes, and may yet be promoted.
			c.endSuspension(fiveVoters[1:]...)
			c.nodes["east-1"].inspect(func(r *replica) {
				r.suspensionDeadline += 100 * suspensionTimeout
				r.sendProbeRequests()
			})
			c.requireNoWrite("west-1", fiveVoters[1:]...)
			if isRestarted {
				c.crash("east-1")
				c.start("east-1")
			}
			c.endSuspension("east-1")
			require.Greater(t, c.write("west-1", "key", AllSites), count)
			c.waitUntil("no replica is blocked", func() bool {
				return !slices.ContainsFunc(fiveVoters, func(name string) bool { return c.nodes[name].getStatus().Blocker != "" })
			})
		})
	}
}

func TestTwoPromotionsWithOneEpochIgnoreEachOther(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	c.write("east-1", "key", AllSites)
	c.setReplicas("east-1", "east-2")
	c.suspend("east-1")
	require.NoError(t, c.nodes["east-1"].host.PromoteReplica(t.Context(), testGroup, 0))
	c.resetReplica("east-1")
	c.resetReplica("east-2")
	c.waitForVoters("east-1", "east-2")
	c.crash("east-2")
	c.start("east-2")
	var own consensuspb.Envelope
	c.nodes["east-1"].inspect(func(r *replica) { r.getPeer(c.nodes["east-2"].id).sealEnvelope(&own) })
	var isAdmitted []bool
	c.nodes["east-2"].inspect(func(r *replica) {
		for _, nonce := range []uint64{own.RecoveryNonce + 2, own.RecoveryNonce, 0} {
			isAdmitted = append(isAdmitted, r.admitEnvelope(c.nodes["west-1"].id, &consensuspb.Envelope{RecoveryEpoch: own.RecoveryEpoch, RecoveryNonce: nonce}))
		}
	})
	require.Equal(t, []bool{false, true, true}, isAdmitted)
}

// Incarnations have no order, so delayed envelopes of earlier ones can follow an envelope of the live one.
func TestManyIncarnationsHideNoRestart(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.waitForLeader(threeVoters...)
	const restarted, liveIncarnation = 77, 77 << 32
	learnOldIncarnations := func(r *replica) {
		for offset := range uint64(maxPossibleIncarnations) {
			r.learnIncarnations(r.getPeer(restarted), &consensuspb.Envelope{Incarnation: liveIncarnation + 1 + offset})
		}
	}
	witness, leader := c.nodes[threeVoters[0]], c.nodes[threeVoters[1]]
	c.Partition([2]string{witness.name, leader.name}, [2]string{witness.name, threeVoters[2]})
	leader.inspect(learnOldIncarnations)
	var envelope consensuspb.Envelope
	witness.inspect(func(r *replica) {
		r.learnIncarnations(r.getPeer(restarted), &consensuspb.Envelope{Incarnation: liveIncarnation})
		learnOldIncarnations(r)
		r.getPeer(leader.id).sealEnvelope(&envelope)
	})
	var isFenced bool
	leader.inspect(func(r *replica) {
		epoch := r.getPeer(restarted).epoch
		r.learnIncarnations(r.getPeer(witness.id), &envelope)
		isFenced = r.getPeer(restarted).epoch != epoch
	})
	require.True(t, isFenced)
	require.LessOrEqual(t, len(envelope.KnownIncarnations), len(threeVoters)+maxPossibleIncarnations)
}
