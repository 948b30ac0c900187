package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

const failingNode = "west-metadata-1"

// newFailingSyncFS returns a file system on which a sync returns EIO if shouldFail holds for the file's path.
func newFailingSyncFS(shouldFail func(path string) bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && shouldFail(operation.Path) {
			return syscall.EIO
		}
		return nil
	}))
}

func inspectFailingNode(t *testing.T, member *cluster.Member) *clusterpb.HostReport {
	id := rpc.ComputeNodeID(failingNode)
	return member.InspectHosts(t.Context(), []rpc.NodeID{id}, nil)[id]
}

func TestReplicasRestartOnceAFailedDiskWorksAgain(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		if config.Name == failingNode {
			config.FS = newFailingSyncFS(func(string) bool { return isFailing.Load() })
		}
	}})
	member, bucketCount := c.GetGateway(clustertest.East).Member, 0
	createBucket := func(collector *assert.CollectT) {
		bucketCount++
		_, err := member.CreateBucket(t.Context(), fmt.Sprint("bucket-", bucketCount), cluster.AdministratorID)
		assert.NoError(collector, err)
	}
	for range 2 {
		isFailing.Store(true)
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			createBucket(collector)
			assert.Contains(collector, inspectFailingNode(t, member).GetDiskProblem(), syscall.EIO.Error())
		}, clustertest.Timeout, 100*time.Millisecond)
		isFailing.Store(false)
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			report := inspectFailingNode(t, member)
			assert.Len(collector, report.GetReplicas(), len(member.GetMap().ListGroups()))
			for _, replica := range report.GetReplicas() {
				assert.False(collector, replica.Recovering, replica.Failure)
			}
		}, clustertest.Timeout, 100*time.Millisecond)
	}
	// Only the restarted replica can now acknowledge for west.
	c.StopNode("west-metadata-2")
	require.EventuallyWithT(t, createBucket, clustertest.Timeout, 100*time.Millisecond)
}

func TestRunEndsAfterAFatalDatabaseErrorOnceTheDiskWorks(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1, StartsNoNode: true})
	config := c.GetConfig(failingNode)
	// The first checkpoint after the start adds a table to a database's manifest.
	var isFailing, hasFailed atomic.Bool
	config.CheckpointBytes = 1 << 10
	config.FS = newFailingSyncFS(func(path string) bool {
		return isFailing.Load() && (hasFailed.Load() || strings.Contains(path, "MANIFEST") && !hasFailed.Swap(true))
	})
	result := make(chan error, 1)
	go func() { result <- node.Run(t.Context(), config) }()
	for _, name := range c.ListNodeNames() {
		if name != failingNode {
			c.StartNode(name)
		}
	}
	c.WaitReady()
	member := c.GetGateway(clustertest.East).Member
	require.Eventually(t, func() bool {
		return len(inspectFailingNode(t, member).GetReplicas()) == len(member.GetMap().ListGroups())
	}, clustertest.Timeout, 100*time.Millisecond)
	isFailing.Store(true)
	require.Eventually(t, func() bool {
		_, _ = member.CreateBucket(t.Context(), fmt.Sprint("bucket-", time.Now().UnixNano()), cluster.AdministratorID) // It only has to grow the log.
		return hasFailed.Load()
	}, clustertest.Timeout, 10*time.Millisecond)

	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.Contains(collector, inspectFailingNode(t, member).GetDiskProblem(), syscall.EIO.Error())
	}, clustertest.Timeout, 100*time.Millisecond)
	isFailing.Store(false)
	require.Eventually(t, func() bool { return len(result) > 0 }, 2*clustertest.Timeout, 100*time.Millisecond)
	require.ErrorContains(t, <-result, "require a restart of the process: fatal database error")
}

// unreadableLog is a disk whose first log segment cannot be read once a sync has failed.
type unreadableLog struct {
	isSyncFailing, hasSyncFailed atomic.Bool
	failedReadCount              atomic.Int64
}

func (l *unreadableLog) injectError(operation errorfs.Op) error {
	switch {
	case operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "/log/") && l.isSyncFailing.Swap(false):
		l.hasSyncFailed.Store(true)
	case operation.Kind == errorfs.OpFileRead && strings.HasSuffix(operation.Path, "0001.wal") && l.hasSyncFailed.Load():
		l.failedReadCount.Add(1)
	default:
		return nil
	}
	return syscall.EIO
}

func TestReopenSkipsAnUnreadableLogOnlyIfThePeersServe(t *testing.T) {
	t.Parallel()
	var log unreadableLog
	var isDiskCheckAllowed atomic.Bool
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		if config.Name == failingNode {
			disk := newFailingSyncFS(func(path string) bool { return strings.Contains(path, "disk-check") && !isDiskCheckAllowed.Load() })
			config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(log.injectError))
		}
	}})
	member := c.GetGateway(clustertest.East).Member
	log.isSyncFailing.Store(true)
	require.Eventually(t, func() bool {
		_, _ = member.CreateBucket(t.Context(), fmt.Sprint("bucket-", time.Now().UnixNano()), cluster.AdministratorID) // It only has to grow the log.
		return log.hasSyncFailed.Load()
	}, clustertest.Timeout, 10*time.Millisecond)

	peers := []string{"east-metadata-1", "west-metadata-2"}
	for _, name := range peers {
		c.StopNode(name)
	}
	isDiskCheckAllowed.Store(true)
	require.Eventually(t, func() bool { return log.failedReadCount.Load() >= 3 }, 2*clustertest.Timeout, 100*time.Millisecond, "the second start skipped the segment without a quorum")
	for _, name := range peers {
		c.StartNode(name)
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		report := inspectFailingNode(t, member)
		assert.Len(collector, report.GetReplicas(), len(member.GetMap().ListGroups()))
		for _, replica := range report.GetReplicas() {
			assert.False(collector, replica.Recovering, replica.Failure)
		}
	}, 2*clustertest.Timeout, 100*time.Millisecond)
}

func TestKnownBugDamagedDirectoryInodePreventsAStart(t *testing.T) {
	t.Parallel()
	var isDamaged atomic.Bool
	var failedStartCount atomic.Int64
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		if config.Name != failingNode {
			return
		}
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isDamaged.Load() || !strings.Contains(operation.Path, "/consensus/log") {
				return nil
			}
			if operation.Kind == errorfs.OpMkdirAll {
				failedStartCount.Add(1)
			}
			return syscall.EUCLEAN
		}))
	}})
	c.StopNode(failingNode)
	isDamaged.Store(true)
	c.StartNode(failingNode)
	var bug error
	require.Eventually(t, func() bool {
		if len(inspectFailingNode(t, c.GetGateway(clustertest.East).Member).GetReplicas()) > 0 {
			return true
		}
		if count := failedStartCount.Load(); count >= 3 {
			bug = fmt.Errorf("%s has no replica after %d starts, although its peers are intact", failingNode, count)
		}
		return bug != nil
	}, 2*clustertest.Timeout, 100*time.Millisecond)
	testenv.ExpectBug(t, "N286", bug)
}
