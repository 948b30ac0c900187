package consensus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

// A superseded replica keeps its database until its owner resets it.
func TestSnapshotOfASupersededReplicaIsRefused(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	promoted := c.waitForPreferredLeader(fiveVoters...)
	others := excludeNames(fiveVoters, promoted.name)
	emptied, superseded := c.nodes[others[0]], others[1]
	count := c.write(promoted.name, "key", AllSites)
	require.Equal(t, count, c.read(superseded, "key"))
	_, err := promoted.host.InspectGroups(t.Context(), []GroupID{testGroup})
	require.NoError(t, err)
	require.NoError(t, promoted.host.PromoteReplica(t.Context(), testGroup, 0))
	for _, node := range []*testNode{promoted, emptied} {
		c.waitUntil(node.name+" requires a reset", func() bool { return errors.Is(node.getStatus().Failure, ErrResetRequired) })
		require.NoError(t, node.host.ResetGroup(testGroup))
		c.startGroup(node)
	}
	require.Equal(t, count, c.read(emptied.name, "key"))
	c.waitUntil("no snapshot is being fetched", func() (isIdle bool) {
		emptied.inspect(func(r *replica) { isIdle = r.fetchIndex == 0 })
		return isIdle
	})

	group, epoch := emptied.group.Load(), GetEpoch(promoted.getStatus().Term)
	_, err = group.downloadSnapshot(rpc.ComputeNodeID(superseded), epoch, 0)
	require.ErrorContains(t, err, "recovery epoch")
	_, err = group.downloadSnapshot(rpc.ComputeNodeID(promoted.name), epoch, promoted.getStatus().AppliedIndex)
	require.NoError(t, err)
}
