package cluster_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func startCluster(t *testing.T) (context.Context, *clustertest.Cluster) {
	t.Parallel()
	c := clustertest.New(t, clustertest.Options{StorageNodesPerSite: 2, GatewaysPerSite: 1, RoundTrip: 4 * time.Millisecond})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	t.Cleanup(cancel)
	return ctx, c
}

func waitEverywhere(ctx context.Context, t *testing.T, c *clustertest.Cluster, condition func(*cluster.Member) bool) {
	t.Helper()
	for _, node := range c.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		require.True(t, node.Member.WaitUntil(ctx, func() bool { return condition(node.Member) }), "the condition does not hold on %s", node.Name)
	}
}

func TestStorageNodeOfLargeClusterLearnsCountersAndFailures(t *testing.T) {
	ctx, c := startCluster(t)
	for index := range 200 {
		c.AddNode(fmt.Sprint("west-storage-", 100+index), "west", clusterpb.Role_ROLE_STORAGE)
	}
	c.WaitReady()
	observer, id := c.GetNode("west-storage-100").Member, rpc.ComputeNodeID("west-storage-101")
	c.GetNode("west-storage-101").Member.AddStatusSource(func(status *clusterpb.NodeStatus) { status.FreeBytes = 7 })
	c.KillNode("west-storage-102")
	require.True(t, observer.WaitUntil(ctx, func() bool { return !observer.IsLive(rpc.ComputeNodeID("west-storage-102")) }))
	require.Eventually(t, func() bool { return observer.GetNodeStatus(id).GetFreeBytes() == 7 }, clustertest.Timeout, 50*time.Millisecond)
}

func TestChangesReachEveryMemberAndSecretsOnlyGateways(t *testing.T) {
	ctx, c := startCluster(t)
	gateway := c.GetNode("east-gateway-1").Member
	user, key, err := gateway.CreateUser(ctx, "alice", false)
	require.NoError(t, err)
	require.Empty(t, gateway.GetMap().GetAccessKey(key.Id).GetSecret())
	secret, err := gateway.OpenSecret(gateway.GetMap().GetAccessKey(key.Id))
	require.NoError(t, err)
	require.Equal(t, key.Secret, secret)
	bucket, err := gateway.CreateBucket(ctx, "runs", user.Id)
	require.NoError(t, err)
	require.NoError(t, gateway.SetCopiesPerSite(ctx, bucket.Id, 2))
	_, err = c.GetNode("west-gateway-1").Member.CreateBucket(ctx, "runs", user.Id)
	require.Equal(t, rpc.Conflict, rpc.GetCode(err))

	waitEverywhere(ctx, t, c, func(member *cluster.Member) bool { return member.GetMap().GetBucket("runs").GetCopiesPerSite() == 2 })
	for _, node := range c.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		clusterMap, err := node.Member.RefreshMap(ctx)
		require.NoError(t, err)
		for _, id := range []string{key.Id, c.Config.Administrator.AccessKey} {
			require.Equal(t, node.HasRole(clusterpb.Role_ROLE_GATEWAY), clusterMap.GetAccessKey(id) != nil, node.Name)
		}
	}
}

func TestConcurrentRefreshesAreLinearizable(t *testing.T) {
	ctx, c := startCluster(t)
	var confirmedCount atomic.Int64
	var readers sync.WaitGroup
	const bucketCount = 40
	reader := c.GetNode("west-storage-1").Member
	for range 8 {
		readers.Go(func() {
			for expected := 0; expected < bucketCount; {
				expected = int(confirmedCount.Load())
				clusterMap, err := reader.RefreshMap(ctx)
				if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, len(clusterMap.ListBuckets()), expected) {
					return
				}
			}
		})
	}
	for index := range bucketCount {
		if index == bucketCount/2 {
			c.RestartNode("east-metadata-1")
		}
		_, err := c.GetNode("east-gateway-1").Member.CreateBucket(ctx, fmt.Sprint("bucket-", index), cluster.AdministratorID)
		assert.NoError(t, err)
		confirmedCount.Add(1)
	}
	readers.Wait()
}

func TestMutationsNeedBothSites(t *testing.T) {
	ctx, c := startCluster(t)
	gateway := c.GetNode("east-gateway-1").Member
	c.Network.Partition([2]string{"east", "west"}, [2]string{"west", "witness"})
	require.True(t, gateway.WaitUntil(ctx, func() bool { return !gateway.IsSiteReachable("west") }))
	_, err := gateway.RefreshMap(ctx)
	require.NoError(t, err)
	_, err = gateway.ChooseNodes(cluster.PlacementRequest{CopiesPerSite: 1})
	require.Equal(t, rpc.SiteUnreachable, rpc.GetCode(err))

	shortCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var minority sync.WaitGroup
	minority.Go(func() {
		_, err := c.GetNode("west-gateway-1").Member.RefreshMap(shortCtx)
		assert.True(t, rpc.IsTransient(err), "error: %v", err)
	})
	_, err = gateway.CreateBucket(shortCtx, "runs", cluster.AdministratorID)
	require.True(t, rpc.IsTransient(err), "error: %v", err)
	minority.Wait()

	require.NoError(t, gateway.SetDataSites(ctx, []string{"east"}))
	_, err = gateway.CreateBucket(ctx, "after-removal", cluster.AdministratorID)
	require.NoError(t, err)
	ids, err := gateway.ChooseNodes(cluster.PlacementRequest{CopiesPerSite: gateway.GetMap().CountCopiesPerSite(0)})
	require.NoError(t, err)
	require.ElementsMatch(t, []rpc.NodeID{c.GetNode("east-storage-1").ID, c.GetNode("east-storage-2").ID}, ids)
}

func TestLivenessWorksWithoutMajority(t *testing.T) {
	ctx, c := startCluster(t)
	current, err := c.GetNode("east-gateway-1").Member.RefreshMap(ctx)
	require.NoError(t, err)
	version := current.GetVersion()
	// East has no control replica left, so its nodes report to west.
	for _, name := range []string{"east-metadata-1", "east-metadata-2", "witness-metadata-1"} {
		c.KillNode(name)
	}
	killedNode := c.GetNode("east-storage-1")
	c.KillNode(killedNode.Name)
	waitEverywhere(ctx, t, c, func(member *cluster.Member) bool {
		return !member.IsLive(killedNode.ID) && member.GetDownDuration(killedNode.ID) > 0 && member.IsLive(c.GetNode("east-storage-2").ID)
	})
	restarted := c.RestartNodeWithDisk(killedNode.Name, vfs.NewCrashableMem()).Member
	waitEverywhere(ctx, t, c, func(member *cluster.Member) bool {
		return member.IsLive(killedNode.ID) && member.GetNodeStatus(killedNode.ID).Incarnation == restarted.GetIncarnation()
	})
	require.Equal(t, version, restarted.GetMap().GetVersion())
}

func TestFullRestartKeepsTheMapAndWritesNothing(t *testing.T) {
	ctx, c := startCluster(t)
	_, err := c.GetNode("east-gateway-1").Member.CreateBucket(ctx, "runs", cluster.AdministratorID)
	require.NoError(t, err)
	before, err := c.GetNode("east-gateway-1").Member.RefreshMap(ctx)
	require.NoError(t, err)
	nodes := c.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED)
	for _, node := range nodes {
		c.KillNode(node.Name)
	}
	for _, node := range nodes {
		c.RestartNode(node.Name)
	}
	c.WaitReady()
	after, err := c.GetNode("west-gateway-1").Member.RefreshMap(ctx)
	require.NoError(t, err)
	require.NotNil(t, after.GetBucket("runs"))
	require.Equal(t, before.GetVersion(), after.GetVersion())
}

func TestJoinStatusLeaveAndRemoval(t *testing.T) {
	ctx, c := startCluster(t)
	gateway := c.GetNode("east-gateway-1").Member
	joined := c.AddNode("west-storage-3", "west", clusterpb.Role_ROLE_STORAGE)
	c.WaitReady()
	joined.Member.AddStatusSource(func(status *clusterpb.NodeStatus) { status.CopyCount = 7 })
	require.Eventually(t, func() bool { return gateway.GetNodeStatus(joined.ID).GetCopyCount() == 7 }, clustertest.Timeout, 10*time.Millisecond)

	// The node keeps sending heartbeats, so only its announcement can mark it not live.
	joined.Member.Leave()
	waitEverywhere(ctx, t, c, func(member *cluster.Member) bool { return !member.IsLive(joined.ID) })

	require.NoError(t, gateway.SetNodeState(ctx, joined.ID, clusterpb.NodeState_NODE_STATE_REMOVED))
	require.ErrorContains(t, joined.Member.WaitRefused(ctx), "has been removed")
}

func TestControlReplicaMovesToANewNode(t *testing.T) {
	ctx, c := startCluster(t)
	gateway := c.GetNode("east-gateway-1").Member
	added := c.AddNode("east-metadata-3", "east", clusterpb.Role_ROLE_METADATA)
	c.WaitReady()
	c.KillNode("east-metadata-1")
	replicas := slices.Clone(gateway.GetMap().GetReplicas(cluster.ControlGroup))
	replicas[slices.Index(replicas, rpc.ComputeNodeID("east-metadata-1"))] = added.ID
	require.NoError(t, gateway.SetReplicas(ctx, cluster.ControlGroup, replicas))

	// From here on, only the new replica can acknowledge for east and hear its heartbeats.
	c.KillNode("east-metadata-2")
	_, err := gateway.CreateBucket(ctx, "runs", cluster.AdministratorID)
	require.NoError(t, err)
	c.RestartNode("east-storage-1")
	c.WaitReady()
	waitEverywhere(ctx, t, c, func(member *cluster.Member) bool { return member.GetMap().GetBucket("runs") != nil })
}

func TestRemovedReplicaStaysUntilItsSiteHasItsEntries(t *testing.T) {
	ctx, c := startCluster(t)
	gateway, removed := c.GetNode("east-gateway-1").Member, c.GetNode("west-metadata-1")
	c.KillNode("west-metadata-2")
	_, err := gateway.CreateBucket(ctx, "runs", cluster.AdministratorID)
	require.NoError(t, err)
	replicas := slices.DeleteFunc(slices.Clone(gateway.GetMap().GetReplicas(cluster.ControlGroup)), func(id rpc.NodeID) bool { return id == removed.ID })
	require.NoError(t, gateway.SetReplicas(ctx, cluster.ControlGroup, replicas))
	require.Eventually(t, func() bool {
		return !slices.Contains(c.GetNode("east-metadata-1").Host.GetGroupStatuses()[cluster.ControlGroup].Voters, removed.ID)
	}, clustertest.Timeout, 10*time.Millisecond)

	isDeleted := func() bool { return !removed.Host.HasGroup(cluster.ControlGroup) }
	require.Never(t, isDeleted, 3*time.Second, 10*time.Millisecond, "west has deleted its only replica with the bucket")
	c.RestartNode("west-metadata-2")
	require.Eventually(t, isDeleted, clustertest.Timeout, 10*time.Millisecond)
}

// BenchmarkJoinAndDetection starts 1,200 storage members in one process. It reports the time until all of them
// see each other as live, and the time until all of them see a killed storage node or control replica as not live.
func BenchmarkJoinAndDetection(b *testing.B) {
	c := clustertest.New(b, clustertest.Options{GatewaysPerSite: 1, RoundTrip: 20 * time.Millisecond})
	start := time.Now()
	// One site of a large installation. The connections of both would exceed one process's limit of open files.
	for index := range 600 {
		c.AddNode(fmt.Sprint("west-storage-", index), "west", clusterpb.Role_ROLE_STORAGE)
	}
	c.WaitReady()
	joinDuration := time.Since(start)
	slowest := map[string]time.Duration{}
	for b.Loop() {
		for _, name := range []string{"west-storage-1", "west-metadata-1"} {
			time.Sleep(5 * time.Second)
			start, id := time.Now(), rpc.ComputeNodeID(name)
			c.KillNode(name)
			for _, node := range c.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
				node.Member.WaitUntil(b.Context(), func() bool { return !node.Member.IsLive(id) })
			}
			slowest[name] = max(slowest[name], time.Since(start))
			c.RestartNode(name)
		}
	}
	b.ReportMetric(joinDuration.Seconds(), "join-s")
	for name, duration := range slowest {
		b.ReportMetric(duration.Seconds(), name+"-detection-s")
	}
}
