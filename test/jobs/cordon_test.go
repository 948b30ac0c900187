package jobs

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestCordonedNodeRestartsWithoutLosingATask(t *testing.T) {
	const name = "east-storage-1"
	c, ctx := harness.StartCluster(t, slowJobOptions), t.Context()
	id, inputs := startSlowJob(t, c)
	waitForProgress(t, c, id)
	getNode := func() api.NodeStatus {
		status, err := c.East.GetClusterStatus(ctx)
		require.NoError(t, err)
		return status.Nodes[slices.IndexFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == name })]
	}
	require.Equal(t, api.TasksAccepted, getNode().TaskState)
	require.Contains(t, c.RunCommand(devcluster.East, harness.Binary, "version"), strings.Fields(getNode().Version)[0])

	c.RunCommand(devcluster.East, harness.Binary, "admin", "node", "cordon", name, "--yes", "--wait")
	require.Equal(t, api.TasksCordoned, getNode().TaskState)
	require.Zero(t, getNode().RunningTaskCount)
	require.NoError(t, c.Stop(ctx, name))
	require.NoError(t, c.Start(ctx, name))
	require.Zero(t, requireOneResultForEachInput(t, c, id, inputs).RetryCount)
	require.NotEqual(t, api.TasksAccepted, getNode().TaskState, "a cordon outlasts a restart")

	c.RunCommand(devcluster.East, harness.Binary, "admin", "node", "uncordon", name, "--yes")
	require.Equal(t, api.TasksAccepted, getNode().TaskState)
}
