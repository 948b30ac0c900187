package maintenance_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func (f *fixture) readStatus() *api.ClusterStatus {
	return recovery.NewService(f.objects, topology.NewAdministrator(f.objects)).GetClusterStatus(f.ctx)
}

func (f *fixture) waitForHealth(expectedHealth, expectedProblem string) {
	f.waitUntil(func(c *assert.CollectT) {
		status := f.readStatus()
		assert.Equal(c, expectedHealth, status.Health, status.Problems)
		assert.Contains(c, strings.Join(status.Problems, "; "), expectedProblem)
	})
}

// applyChange repeats a change until its plan has no problem.
func (f *fixture) applyChange(change func(*topology.Administrator, context.Context, string, *api.ChangeRequest) (*api.ChangePlan, error), name string, request api.ChangeRequest) {
	request.Apply = true
	f.waitUntil(func(c *assert.CollectT) {
		_, err := change(topology.NewAdministrator(f.objects), f.ctx, name, &request)
		assert.NoError(c, err)
	})
}

func TestJoiningSiteIsActiveOnlyOnceItsNodesHoldTheirCopies(t *testing.T) {
	const emptied = "west-storage-1"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObjects("object", 20)
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.StopNode(emptied)
	config := f.GetConfig(emptied)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	f.StartNode(emptied)
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) { assert.Len(c, f.objects.Member.GetMap().GetDataSites(), 2) })

	isActive := func() bool { return f.objects.Member.GetMap().GetJoiningSite() == "" }
	require.Never(t, isActive, 3*time.Second, 100*time.Millisecond, "the node runs without its copies")
	f.StopNode(emptied)
	require.Never(t, isActive, 3*time.Second, 100*time.Millisecond, "the node is down")

	config.Maintenance.Disabled = false
	repaired, err := node.Start(config)
	require.NoError(t, err)
	defer repaired.Close()
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, isActive()) })
	require.NotZero(t, repaired.Store.GetUsage().CopyCount)
}

func TestStatusCountsTheCopiesOfRemovedNodes(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	copies := f.getBlob("key").Copies
	first, second := f.getNodeName(copies[0]), f.getNodeName(copies[1])
	f.StopNode(first)
	f.applyChange((*topology.Administrator).RemoveNode, first, api.ChangeRequest{Force: true})
	f.waitForHealth(api.HealthDegraded, "copies that were on removed nodes: "+first)
	sites := f.readStatus().Sites
	require.EqualValues(t, 1, sites[0].PendingRepairCount+sites[1].PendingRepairCount)

	f.StopNode(second)
	f.applyChange((*topology.Administrator).RemoveNode, second, api.ChangeRequest{Force: true, AcceptDataLoss: true})
	f.waitForHealth(api.HealthUnavailable, "objects with no copy on a live node")
	require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "key"))
	f.waitForHealth(api.HealthHealthy, "")
}

func TestStatusIsReadOnlyWhileALoneSiteLacksASecondStorageNode(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.waitForHealth(api.HealthDegraded, "removed site")
	f.StopNode("east-storage-1")
	f.waitForHealth(api.HealthReadOnly, "east has 1 of 2")
}

func TestSiteIsNotAddedWithTooFewStorageNodesForABucket(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	administrator := topology.NewAdministrator(f.objects)
	f.waitUntil(func(c *assert.CollectT) {
		assert.NoError(c, administrator.SetBucket(f.ctx, bucketName, &api.BucketSettings{CopiesPerSite: 2}))
	})
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.StopNode("west-storage-1")
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := administrator.AddSite(f.ctx, "west", &api.ChangeRequest{})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Problems, "; "), "writes need 2")
	})
}

func TestStorageNodeThatCannotBeDialedIsReportedAndRepaired(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{RepairDelay: 5 * time.Second})
	f.putObject("key", []byte("data"))
	name := f.getNodeName(f.getBlob("key").Copies[0])
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config := f.GetConfig(name)
	config.AdvertiseAddress = listener.Addr().String()
	f.StopNode(name)
	unreachable, err := node.Start(config)
	require.NoError(t, err)
	defer unreachable.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	f.waitForHealth(api.HealthDegraded, "advertised address of: "+name)
	f.waitForCopies(oneCopyPerSite)
}

// Each of the two stopped nodes has more than a page of copies whose partners are live.
func TestStatusFindsAnUnreadableObjectBehindManyReadableOnes(t *testing.T) {
	const first, second = "east-storage-1", "west-storage-1"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	runWithout := func(east, west string, run func()) {
		f.StopNode(east)
		f.StopNode(west)
		run()
		f.StartNode(east)
		f.StartNode(west)
		f.WaitReady()
	}
	putObjects := func(prefix string, count int) func() {
		return func() {
			var writes errgroup.Group
			writes.SetLimit(32)
			for index := range count {
				writes.Go(func() error {
					_, err := f.client.PutObject(f.ctx, bucketName, fmt.Sprint(prefix, index), []byte("data"), client.PutOptions{})
					return err
				})
			}
			require.NoError(t, writes.Wait())
		}
	}
	runWithout("east-storage-2", second, putObjects("first-", 1001))
	runWithout(first, "west-storage-2", putObjects("second-", 1001))
	runWithout(first, second, func() {
		f.waitUntil(func(c *assert.CollectT) {
			status := f.readStatus()
			assert.Equal(c, []string{"nodes down: " + first + ", " + second}, status.Problems)
		})
	})
	runWithout("east-storage-2", "west-storage-2", putObjects("unreadable-", 1))
	runWithout(first, second, func() { f.waitForHealth(api.HealthUnavailable, "objects with no copy on a live node: at least 1") })
}

func TestSiteRemovalNamesADeadStorageNodeOfTheSurvivor(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	copies := f.getBlob("key").Copies
	holder := min(f.getNodeName(copies[0]), f.getNodeName(copies[1])) // "east" sorts first.
	f.StopNode(holder)
	finding := fmt.Sprintf("node %q is down or lacks copies", holder)
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := f.client.RemoveSite(f.ctx, "west", api.ChangeRequest{})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Problems, "; "), finding)
	})
	_, err := f.client.RemoveSite(f.ctx, "west", api.ChangeRequest{Apply: true, Force: true})
	require.ErrorContains(t, err, "--accept-data-loss")
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{AcceptDataLoss: true})
	repeated, err := f.client.RemoveSite(f.ctx, "west", api.ChangeRequest{})
	require.NoError(t, err)
	require.NotContains(t, strings.Join(repeated.Problems, "; "), holder)
	require.Contains(t, strings.Join(repeated.Warnings, "; "), holder)
}

func TestSiteRemovalAcceptsADeadNodeWhoseObjectsHaveASecondCopy(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	require.NoError(t, f.client.SetBucketSettings(f.ctx, bucketName, api.BucketSettings{CopiesPerSite: 2}))
	f.putObjects("object", 20)
	f.StopNode("east-storage-1")
	f.waitUntil(func(c *assert.CollectT) {
		require.Contains(c, strings.Join(f.readStatus().Problems, "; "), "east-storage-1")
		plan, err := f.client.RemoveSite(f.ctx, "west", api.ChangeRequest{})
		require.NoError(c, err)
		assert.Empty(c, plan.Problems)
	})
}

func TestSiteRemovalNamesARemovedNodeThatRecordsStillName(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	holder := f.getNodeName(f.getBlob("key").Copies[0])
	otherSite := map[string]string{"east": "west", "west": "east"}[f.GetConfig(holder).Site]
	f.StopNode(holder)
	f.applyChange((*topology.Administrator).RemoveNode, holder, api.ChangeRequest{Force: true})
	plan, err := f.client.RemoveSite(f.ctx, otherSite, api.ChangeRequest{})
	require.NoError(t, err)
	require.Contains(t, strings.Join(plan.Problems, "; "), fmt.Sprintf("node %q is down or lacks copies", holder))
}

// The stopped node keeps the scan after the restore from ending.
func TestSiteThatReturnedAfterTheBackupJoinsAgain(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), t.TempDir()
	f.putObject("key", []byte("data"))
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.readStatus().TwoSiteDurability) })
	for _, stored := range f.getBlob("key").Copies {
		if name := f.getNodeName(stored); f.GetConfig(name).Site == "west" {
			f.StopNode(name)
		}
	}
	_, err = f.client.RestoreBackup(f.ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.NoError(t, err)
	require.Equal(t, "west", f.objects.Member.GetMap().GetJoiningSite())
}
