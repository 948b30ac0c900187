package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

// It is not parallel, because it reads a counter of the process.
func TestReplicaWithStalledDiskQueuesNothingAndGetsNoResends(t *testing.T) {
	const paddingBytes, rowCount = 64 << 10, 32
	c := newTestCluster(t, fiveVoters)
	c.start(fiveVoters...)
	leader := c.waitForPreferredLeader(fiveVoters...)
	stalled := c.nodes[getOtherDataSite(leader.getSite())+"-1"]
	resume := stallLog(t, stalled)
	c.writeRows(leader.name, "before", rowCount, paddingBytes)
	c.waitUntil("the leader has heard of the stall", func() (isKnown bool) {
		leader.inspect(func(r *replica) { isKnown = r.getPeer(stalled.id).hasRecentlyLagged })
		var isStalled bool
		stalled.inspect(func(r *replica) { isStalled = r.loop.isDiskStalled() })
		return isKnown && isStalled
	})
	getQueueSize := func() (size [2]uint64) {
		stalled.inspect(func(r *replica) { size = [2]uint64{uint64(r.pendingWriteCount), r.log.getLastIndex()} })
		return size
	}
	initialSize, initialBytes := getQueueSize(), refusedEntryBytes.Load()
	c.writeRows(leader.name, "during", rowCount, paddingBytes)
	time.Sleep(10 * heartbeatInterval)
	require.Equal(t, initialSize, getQueueSize(), "pending writes and last index")
	require.Less(t, refusedEntryBytes.Load()-initialBytes, int64(rowCount*paddingBytes))

	_, err := stalled.readCounter(t.Context(), "during0")
	require.Equal(t, rpc.NotReady, rpc.GetCode(err), "%v", err)
	err = stalled.group.Load().View(t.Context(), leader.getStatus().AppliedIndex, nil)
	require.ErrorContains(t, err, "stalled")

	resume()
	require.Equal(t, uint64(1), c.read(stalled.name, "during0"))
	c.requireEqualState(fiveVoters...)
}
