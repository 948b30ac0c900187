package consensus

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// slowApplyDelay is a lag and not a stall, for a command that fills a batch.
	slowApplyDelay = maxApplyLag + 4*tickInterval
	idleGroupCount = 11
	slowHostShare  = maxHostUnappliedBytes / (1 + idleGroupCount)
)

func (n *testNode) setApplyDelay(t *testing.T, delay time.Duration) {
	n.applyDelay.Store(int64(delay))
	t.Cleanup(func() { n.applyDelay.Store(0) })
}

// startIdleGroups reduces the share of testGroup to slowHostShare.
func (n *testNode) startIdleGroups(t *testing.T) {
	for offset := range GroupID(idleGroupCount) {
		_, err := n.host.StartGroup(GroupConfig{ID: testGroup + 1 + offset, InitialVoters: []rpc.NodeID{n.id}, StateMachine: counterMachine{&n.failApply, &n.applyDelay}})
		require.NoError(t, err)
	}
}

func TestSlowReplicaShedsWorkBoundsItsBacklogAndCatchesUp(t *testing.T) {
	const paddingBytes = applyBatchBytes
	c := startTestCluster(t, fiveVoters, false)
	slow := c.waitForPreferredLeader(fiveVoters...)
	others := excludeNames(fiveVoters, slow.name)
	slow.startIdleGroups(t)
	slow.setApplyDelay(t, slowApplyDelay)
	command := "key=" + strings.Repeat("x", paddingBytes)
	c.waitUntil("the slow replica lags", func() bool {
		c.write(others[0], command, AllSites)
		return slow.getStatus().IsLagging
	})

	// The backlog can exceed its limit by the entries that were not yet committed.
	for range 3 * slowHostShare / paddingBytes {
		c.write(others[0], command, AllSites)
		var unappliedBytes int64
		slow.inspect(func(r *replica) { unappliedBytes = r.log.countBytesAfter(r.log.appliedIndex) })
		require.Less(t, unappliedBytes, int64(2*slowHostShare))
	}
	c.waitUntil("the slow replica neither leads nor holds a lease", func() bool {
		_, hasLease := slow.group.Load().getLease()
		return !hasLease && slow.getStatus().Leader != slow.id
	})
	_, err := slow.increment(t.Context(), "refused", AllSites)
	require.Equal(t, rpc.NotReady, rpc.GetCode(err), "%v", err)
	_, err = slow.readCounter(t.Context(), "key")
	require.Equal(t, rpc.NotReady, rpc.GetCode(err), "%v", err)

	slow.applyDelay.Store(0)
	require.Equal(t, c.read(others[0], "key"), c.read(slow.name, "key"))
	require.Zero(t, c.read(slow.name, "refused"))
	c.requireEqualState(fiveVoters...)
}

func TestOverloadOfAllDataReplicasKeepsTheLeader(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	leader := c.waitForPreferredLeader(threeVoters...)
	term := leader.getStatus().Term
	dataNodes := excludeNames(threeVoters, "witness-1")
	for _, name := range dataNodes {
		c.nodes[name].setApplyDelay(t, slowApplyDelay)
	}
	// The hold-down excludes the tick in which only the leader has noticed its lag.
	follower := c.nodes[excludeNames(dataNodes, leader.name)[0]]
	follower.inspect(func(r *replica) { r.lagHoldDown.extend(r.loop.now, minHoldDown, maxHoldDown) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() { _, _ = leader.increment(ctx, "key="+strings.Repeat("x", applyBatchBytes), AllSites) })
	}
	c.waitUntil("the leader knows that both lag", func() (isKnown bool) {
		leader.inspect(func(r *replica) { isKnown = r.isLagging && !r.getPeer(follower.id).canLead })
		return isKnown
	})
	_, err := leader.increment(ctx, "refused", AllSites)
	require.Equal(t, rpc.Overloaded, rpc.GetCode(err), "%v", err)
	time.Sleep(lossTimeout)
	for _, name := range dataNodes {
		c.nodes[name].applyDelay.Store(0)
	}
	writers.Wait()
	require.Equal(t, uint64(9), c.writeOnce(leader.name, "key", AllSites))
	require.Equal(t, term, leader.getStatus().Term)
}

func TestLeaderBoundsTheLogThatItKeepsForASlowReplica(t *testing.T) {
	const retainedBytes, paddingBytes = 512 << 10, 64 << 10
	t.Parallel()
	c := newTestCluster(t, fiveVoters)
	c.adjustConfig = func(_ *testNode, config *Config) { config.RetainedLogBytes = retainedBytes }
	c.start(fiveVoters...)
	leader := c.waitForPreferredLeader(fiveVoters...)
	slow := c.nodes[excludeNames(fiveVoters, leader.name)[0]]
	slow.startIdleGroups(t)
	slow.setApplyDelay(t, time.Hour)
	// The slow replica takes its share, and stays behind by less than a leader keeps for other live replicas.
	c.writeRows(leader.name, "key", (slowHostShare+8*retainedBytes)/paddingBytes, paddingBytes)
	c.waitUntil("the leader has released entries that the slow replica lacks", func() (isReleased bool) {
		leader.inspect(func(r *replica) {
			isReleased = r.log.base.index > r.replicatedIndex
		})
		return isReleased
	})
	slow.applyDelay.Store(0)
	require.Equal(t, uint64(1), c.read(slow.name, "key0"))
	c.requireEqualState(fiveVoters...)
}

// It is not parallel, because it reads a counter of the process.
func TestLeaderDoesNotRepeatAppendsThatAReplicaRefuses(t *testing.T) {
	const paddingBytes, writtenBytes = 64 << 10, 8 * slowHostShare
	c := newTestCluster(t, fiveVoters)
	c.start(fiveVoters...)
	leader, witness := c.waitForPreferredLeader(fiveVoters...), c.nodes["witness-1"]
	witness.startIdleGroups(t)
	witness.setApplyDelay(t, time.Hour)
	initialBytes := refusedEntryBytes.Load()
	c.writeRows(leader.name, "key", writtenBytes/paddingBytes, paddingBytes)
	time.Sleep(10 * heartbeatInterval)
	stalledBytes := refusedEntryBytes.Load() - initialBytes

	witness.setApplyDelay(t, 10*time.Millisecond)
	commit := leader.getStatus().AppliedIndex
	c.waitUntil("the witness has caught up", func() bool { return witness.getStatus().AppliedIndex >= commit })
	refusedBytes := refusedEntryBytes.Load() - initialBytes
	t.Logf("the witness refused %d bytes while it was stalled, and %d in total, of %d", stalledBytes, refusedBytes, writtenBytes)
	require.Less(t, refusedBytes, int64(writtenBytes/2))
	require.Zero(t, witness.getStatus().SnapshotCount)
	c.requireEqualState(fiveVoters...)
}

// Each site keeps a replica that is fast, so only the majority is missing.
func TestKnownBugLaggingWitnessStopsWritesBesideASlowServerInEachSite(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	fast := c.nodes["east-1"]
	c.preferredLeader.Store(uint32(fast.id))
	c.waitForPreferredLeader(fiveVoters...)
	fastNames, slowNames := []string{"east-1", "west-1"}, []string{"east-2", "west-2", "witness-1"}
	for _, name := range slowNames {
		c.nodes[name].startIdleGroups(t)
		c.nodes[name].setApplyDelay(t, time.Hour)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for _, name := range fastNames { // Either may lead.
		writers.Go(func() {
			for wait.Sleep(ctx, time.Millisecond) == nil {
				_, _ = c.nodes[name].increment(ctx, "key="+strings.Repeat("x", applyBatchBytes), AllSites) // The logs show the outcome.
			}
		})
	}
	var lastIndex uint64
	c.waitUntil("the three slow replicas lack an entry, and have no room for it", func() bool {
		fast.inspect(func(r *replica) { lastIndex = r.log.getLastIndex() })
		return !slices.ContainsFunc(slowNames, func(name string) (canAcknowledge bool) {
			c.nodes[name].inspect(func(r *replica) {
				canAcknowledge = r.countBacklogBytes() < r.getUnappliedLimit() || r.log.getLastIndex() >= lastIndex
			})
			return canAcknowledge
		})
	})
	testenv.ExpectBugIf(t, "E17", fast.getStatus().AppliedIndex < lastIndex, "entry %d waits for the witness", lastIndex)

	c.nodes["witness-1"].applyDelay.Store(0)
	c.waitUntil("the witness alone ends the wait", func() bool { return fast.getStatus().AppliedIndex >= lastIndex })
}
