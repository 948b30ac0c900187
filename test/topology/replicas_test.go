package topology

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestReplicasOfADeadNodeAreRebuiltAndSpreadBack(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{})
	dead := f.findControlReplica(east)
	stopLoad := f.startLoad(east, west)
	require.NoError(t, f.Kill(t.Context(), dead))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.Zero(t, findNode(status, dead).ReplicaCount)
		assert.Equal(t, []string{"nodes down: " + dead}, status.Problems)
		assertFiveVoters(t, status)
	})
	require.NoError(t, f.Start(t.Context(), dead))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.Equal(t, 2, findNode(status, dead).ReplicaCount)
		assertFiveVoters(t, status)
	})
	require.Empty(t, stopLoad())

	require.NoError(t, f.Kill(t.Context(), east, west, witness))
	f.Restart(devcluster.Options{})
	f.waitForHealth()
	require.NoError(t, f.Kill(t.Context(), west))
	f.requireObjects(f.East)
}

func TestSiteOutageMovesNoReplica(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{})
	before := f.waitForHealth()
	require.NoError(t, f.Kill(t.Context(), west))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.Equal(t, api.HealthReadOnly, status.Health)
	})
	harness.WaitUntil(t, func(t *assert.CollectT) {
		code, body := harness.FetchText(f.Status.Endpoints[east][0] + "/_mobula/ready")
		assert.Equal(t, 200, code)
		assert.Contains(t, body, `"writable":false`)
	})
	time.Sleep(2 * shortRebuildDelay)
	require.NoError(t, f.Start(t.Context(), west))
	require.Equal(t, before.MapVersion, f.waitForHealth().MapVersion)
	f.requireObjects(f.West)
}

func TestNodesJoinAndRestartAfterAllInitialMetadataNodesAreReplaced(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{})
	var successors []devcluster.Node
	for index, site := range []string{east, east, west, west, witness} {
		node, _, err := f.AddNode(t.Context(), fmt.Sprint("successor-", index), site, "metadata")
		require.NoError(t, err)
		successors = append(successors, node)
	}
	f.Restart(devcluster.Options{})
	f.waitForHealth()
	var initial []string
	for _, node := range f.Status.Nodes {
		if node.HasRole("metadata") {
			initial = append(initial, node.Name)
		}
	}
	require.NoError(t, f.Stop(t.Context(), "east-gateway-2"))
	stopLoad := f.startLoad(east, west)
	f.requireRefusal("drain it", "node", "remove", "witness-metadata-1", "--yes", "--force")
	for _, name := range initial {
		f.runAdmin("node", "drain", name, "--yes")
	}
	f.waitForNoReplicaData(initial...)
	for _, name := range initial {
		f.runAdmin("node", "remove", name, "--yes")
	}
	require.Empty(t, stopLoad())
	f.requireRefusal("no other healthy metadata node", "node", "drain", "successor-4")

	// A full restart has only the saved topologies. One successor has lost its disk, and one gateway has missed the change.
	require.NoError(t, f.Kill(t.Context(), east, west, witness))
	require.NoError(t, os.RemoveAll(f.GetDataDirectory(successors[0].Name)))
	require.NoError(t, f.Start(t.Context(), "successor-1", west, witness, "east-gateway-1"))
	f.requireObjects(f.West)
	_, _, err := f.AddNode(t.Context(), "new-storage", east, "storage")
	require.NoError(t, err)
	seed := fmt.Sprintf("--seed=%s=%s=%s", successors[1].Name, east, successors[1].Address)
	f.Restart(devcluster.Options{NodeArguments: append(f.Options.NodeArguments, seed)})
	require.True(t, findNode(f.waitForHealth(), "new-storage").Live)
	f.requireObjects(f.East)
}
