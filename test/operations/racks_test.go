package operations

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func runNodeCommand(c *harness.Cluster, arguments ...string) (string, error) {
	output, err := c.NewCommand(devcluster.East, harness.Binary, append([]string{"admin", "node"}, arguments...)...).CombinedOutput()
	return string(output), err
}

func waitForNodeCommand(t *testing.T, c *harness.Cluster, arguments ...string) {
	harness.WaitUntil(t, func(t *assert.CollectT) {
		output, err := runNodeCommand(c, arguments...)
		assert.NoError(t, err, output)
	})
}

func putSampleObjects(t *testing.T, c *harness.Cluster) map[string][]byte {
	require.NoError(t, c.East.CreateBucket(t.Context(), "runs"))
	objects := map[string][]byte{}
	for index := range 100 {
		objects[fmt.Sprintf("inputs/%03d", index)] = harness.GenerateBytes(index, 1000)
	}
	harness.PutObjects(t, c.East, objects)
	return objects
}

func TestFleetRebootsRackByRackWithoutAFailedRequestOrARepair(t *testing.T) {
	const repairDelay = 2 * time.Second
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 4, RackCount: 2})
	putSampleObjects(t, c)
	c.RunCommand(devcluster.East, harness.Binary, "admin", "settings", "set", "repair-delay="+repairDelay.String())
	var isDone atomic.Bool
	load, ctx := errgroup.WithContext(t.Context())
	chooseGateway := startLoadBalancer(ctx, c)
	for worker, size := range []int{4 << 10, 4 << 10, 4 << 10, 2 << 20} {
		load.Go(func() error { return runWorker(ctx, worker, size, chooseGateway, &latencyLog{}, &isDone) })
	}
	load.Go(func() error {
		for !isDone.Load() {
			output, err := c.NewCommand(devcluster.West, harness.Binary, "run", "--map", "sleep 0.1; wc -c", "s3://runs/inputs/").Output()
			if err != nil || !bytes.Equal(output, bytes.Repeat([]byte("1000\n"), 100)) {
				return fmt.Errorf("job printed %q: %w", output, err)
			}
		}
		return nil
	})
	for _, rack := range []string{"east-rack-1", "west-rack-1", "east-rack-2", "west-rack-2"} {
		var names []string
		for _, node := range c.Status.Nodes {
			if node.Rack == rack {
				names = append(names, node.Name)
			}
		}
		require.Len(t, names, 2)
		waitForNodeCommand(t, c, "maintenance", "--for", "1h", "--rack", rack)
		require.NoError(t, c.Stop(ctx, names...))
		time.Sleep(4 * repairDelay) // An outage is repaired after three delays.
		require.NoError(t, c.Start(ctx, names...))
		harness.WaitUntil(t, func(t *assert.CollectT) {
			status, err := c.East.GetClusterStatus(ctx)
			require.NoError(t, err)
			assert.Equal(t, api.HealthHealthy, status.Health, status.Problems)
		})
		waitForNodeCommand(t, c, "maintenance", "--end")
	}
	isDone.Store(true)
	require.NoError(t, load.Wait())
	for _, node := range c.Status.Nodes {
		require.NotContains(t, readFile(t, node.Log), "placement scan ended", node.Name)
	}
}

func TestStopCheckRefusesWhatWouldFailARequestAndMaintenanceExpires(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{RackCount: 3, NodeArguments: []string{"--no-tasks"}})
	objects := putSampleObjects(t, c)
	requireRefusal := func(cause string, arguments ...string) {
		output, err := runNodeCommand(c, arguments...)
		require.Error(t, err, output)
		require.Contains(t, output, cause)
	}
	waitForNodeCommand(t, c, "ok-to-stop", "east-storage-1", "east-storage-2", "east-gateway-1", "west-metadata-1")
	requireRefusal("writes need 1", "ok-to-stop", "east-storage-1", "east-storage-2", "east-storage-3")
	requireRefusal("no voter would remain in site east", "ok-to-stop", "east-metadata-1", "east-metadata-2", "east-metadata-3")
	requireRefusal("no gateway", "ok-to-stop", "east-gateway-1", "east-gateway-2", "west-gateway-1", "west-gateway-2")
	requireRefusal("has no node", "ok-to-stop", "--rack", "east-rack-4")
	requireRefusal("an object is only on", "ok-to-stop", "east-storage-1", "west-storage-1", "west-storage-2")

	waitForNodeCommand(t, c, "maintenance", "--for", "1h", "west-storage-1", "west-storage-2")
	requireRefusal("an object is only on", "maintenance", "--for", "1h", "--rack", "east-rack-1")
	waitForNodeCommand(t, c, "maintenance", "--end", "west-storage-2")
	waitForNodeCommand(t, c, "maintenance", "--end")
	require.NoError(t, c.Kill(t.Context(), "west-storage-1", "west-storage-2"))
	requireRefusal("an object is only on", "ok-to-stop", "east-storage-1")
	require.NoError(t, c.Start(t.Context(), "west-storage-2"))

	// Once the maintenance of the dead node has expired, its copies are made again.
	waitForNodeCommand(t, c, "maintenance", "--for", "2s", "west-storage-1")
	c.RunCommand(devcluster.East, harness.Binary, "admin", "settings", "set", "repair-delay=1s")
	waitForNodeCommand(t, c, "ok-to-stop", "east-storage-1", "east-storage-2")
	require.NoError(t, c.Kill(t.Context(), "east-storage-1", "east-storage-2"))
	harness.RequireObjects(t, c.West, objects)
}

func TestSecondCopiesLeaveASharedRack(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 4, NodeArguments: []string{"--no-tasks"}})
	require.NoError(t, c.East.CreateBucket(t.Context(), "runs"))
	require.NoError(t, c.East.SetBucketSettings(t.Context(), "runs", api.BucketSettings{CopiesPerSite: 2}))
	objects := map[string][]byte{}
	for index := range 100 {
		objects[fmt.Sprint(index)] = harness.GenerateBytes(index, 1000)
	}
	harness.PutObjects(t, c.East, objects)
	require.NoError(t, c.Down(t.Context()))
	c.Restart(devcluster.Options{RackCount: 2})
	harness.WaitUntil(t, func(t *assert.CollectT) {
		output, err := c.NewCommand(devcluster.East, harness.Binary, "admin", "fsck").CombinedOutput()
		assert.NoError(t, err, "%s", output)
	})
	require.NoError(t, c.Kill(t.Context(), "east-storage-1", "east-storage-3"))
	require.NoError(t, c.Kill(t.Context(), "west-storage-1", "west-storage-2", "west-storage-3", "west-storage-4"))
	harness.RequireObjects(t, c.East, objects)
}
