package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestNodeRunsTasksOnceItCanBuildASandbox(t *testing.T) {
	t.Parallel()
	const name = "east-storage-1"
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1, Jobs: true, Configure: func(config *node.Config) { config.DisableCgroups = true }})
	if c.GetNode(name).Sandboxes == nil {
		testenv.SkipUnlessRequired(t, "this machine cannot build a sandbox")
	}
	gateway, id := c.GetGateway("east").Member, rpc.ComputeNodeID(name)
	waitForTaskState := func(runsTasks bool) {
		require.Eventually(t, func() bool {
			return gateway.IsLive(id) && (gateway.GetMap().GetNode(id).TaskMillicores > 0) == runsTasks && gateway.GetNodeStatus(id).GetLacksSandbox() != runsTasks
		}, time.Minute, 10*time.Millisecond)
	}
	c.StopNode(name)
	path := filepath.Join(c.GetConfig(name).DataDirectory, "sandboxes")
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	c.StartNode(name)
	waitForTaskState(false)
	require.NoError(t, os.Remove(path))
	waitForTaskState(true)
}
