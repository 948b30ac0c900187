package consensus

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func (n *testNode) isLagging() (isLagging bool) {
	n.inspect(func(r *replica) { isLagging = r.isLagging })
	return isLagging
}

func TestSlowReplicaShedsWorkBoundsItsBacklogAndCatchesUp(t *testing.T) {
	const paddingBytes, idleGroupCount = 64 << 10, 11
	c := startTestCluster(t, fiveVoters, false)
	slow := c.waitForPreferredLeader(fiveVoters...)
	others := excludeNames(fiveVoters, slow.name)
	for offset := range GroupID(idleGroupCount) {
		_, err := slow.host.StartGroup(GroupConfig{ID: testGroup + 1 + offset, InitialVoters: []rpc.NodeID{slow.id}, StateMachine: counterMachine{&slow.failApply, &slow.applyDelay}})
		require.NoError(t, err)
	}
	slow.applyDelay.Store(int64(100 * time.Millisecond))
	command := "key=" + strings.Repeat("x", paddingBytes)
	c.waitUntil("the slow replica lags", func() bool {
		c.write(others[0], command, AllSites)
		return slow.isLagging()
	})

	// The backlog can exceed its limit by the entries that were not yet committed.
	const share = maxHostUnappliedBytes / (1 + idleGroupCount)
	for range 4 * share / paddingBytes {
		c.write(others[0], command, AllSites)
		var unappliedBytes int64
		slow.inspect(func(r *replica) { unappliedBytes = r.log.countBytesAfter(r.log.appliedIndex) })
		require.Less(t, unappliedBytes, int64(2*share))
	}
	c.waitUntil("the slow replica neither leads nor holds a lease", func() bool {
		_, hasLease := slow.group.Load().getLease()
		return !hasLease && slow.getStatus().Leader != slow.id
	})
	_, err := slow.increment(t.Context(), "refused", AllSites)
	require.Equal(t, rpc.Overloaded, rpc.GetCode(err), "%v", err)
	_, err = slow.readCounter(t.Context(), "key")
	require.Equal(t, rpc.Overloaded, rpc.GetCode(err), "%v", err)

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
		c.nodes[name].applyDelay.Store(int64(100 * time.Millisecond))
	}
	// The hold-down excludes the tick in which only the leader has noticed its lag.
	follower := c.nodes[excludeNames(dataNodes, leader.name)[0]]
	follower.inspect(func(r *replica) { r.holdDown, r.holdDownEnd = minHoldDown, r.loop.now+minHoldDown })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var writers sync.WaitGroup
	for range 30 {
		writers.Go(func() { _, _ = leader.increment(ctx, "key="+strings.Repeat("x", applyBatchBytes), AllSites) })
	}
	c.waitUntil("the leader lags", leader.isLagging)
	_, err := leader.increment(ctx, "refused", AllSites)
	require.Equal(t, rpc.Overloaded, rpc.GetCode(err), "%v", err)
	writers.Wait()
	require.Equal(t, uint64(31), c.writeOnce(leader.name, "key", AllSites))
	require.Equal(t, term, leader.getStatus().Term)
}
