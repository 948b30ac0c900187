package maintenance_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

const failingNode = "east-storage-1"

// newFailingDiskFixture fails the operations of failingNode whose path contains the stored text.
func newFailingDiskFixture(t *testing.T, config maintenance.Config) (f *fixture, failingPath *atomic.Pointer[string]) {
	failingPath = new(atomic.Pointer[string])
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if text := failingPath.Load(); text != nil && strings.Contains(operation.Path, *text) {
			return syscall.EIO
		}
		return nil
	}))
	f = newFixture(t, nodetest.Options{Configure: func(nodeConfig *node.Config) {
		if nodeConfig.Name == failingNode {
			nodeConfig.FS = disk
		}
	}}, config)
	t.Cleanup(func() { failingPath.Store(nil) })
	return f, failingPath
}

func TestRunningNodeWithAFailedDiskIsLost(t *testing.T) {
	f, failingPath := newFailingDiskFixture(t, maintenance.Config{RepairDelay: time.Second})
	f.putObjects("key", 40)
	require.Positive(t, f.countReferences(t, failingNode))
	failingPath.Store(new("/"))
	f.waitUntil(func(c *assert.CollectT) {
		assert.Zero(c, f.countReferences(c, failingNode))
		status, err := f.client.GetClusterStatus(f.ctx)
		require.NoError(c, err)
		assert.Equal(c, api.HealthDegraded, status.Health)
		assert.Contains(c, strings.Join(status.Problems, "\n"), "storage disk failed")
	})
	f.checkCopies(t, oneCopyPerSite)
}

func TestCopyThatItsNodeCannotStoreAgainMovesToAnotherNode(t *testing.T) {
	f, failingPath := newFailingDiskFixture(t, maintenance.Config{})
	for index := 0; f.countReferences(t, failingNode) == 0; index++ {
		f.putObject("key", generateBytes(index, largeSize))
	}
	failingPath.Store(new("/large/"))
	for _, stored := range f.getBlob("key").Copies {
		if f.getNodeName(stored) == failingNode {
			require.NoError(t, f.GetNode(failingNode).Store.DeleteCopies([]*blobpb.WriteID{stored.Id}))
		}
	}
	_, err := f.runFsck(false)
	require.NoError(t, err)
	f.waitForCopies(oneCopyPerSite)
}

func TestMostNodesOfASmallSiteAreReplaced(t *testing.T) {
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 3}, maintenance.Config{RepairDelay: time.Second})
	f.putObjects("key", 40)
	f.KillNode("west-storage-1")
	f.KillNode("west-storage-2")
	f.waitForCopies(oneCopyPerSite)
}

func TestSiteWithTooFewNodesGetsTheCopiesThatFit(t *testing.T) {
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 3}, maintenance.Config{RepairDelay: time.Second})
	require.NoError(t, f.objects.Member.SetCopiesPerSite(f.ctx, f.bucket.Id, 2))
	f.putObjects("key", 40)
	for _, name := range []string{"east-storage-1", "east-storage-2", "west-storage-1"} {
		f.KillNode(name)
	}
	f.waitUntil(func(c *assert.CollectT) {
		expected := f.countReferences(c, "east-storage-3")
		assert.GreaterOrEqual(c, expected, int64(len(f.expected)-1)) // The empty object may have no copy.
		assert.Equal(c, expected, f.countReferences(c, "west-storage-2"))
		assert.Equal(c, expected, f.countReferences(c, "west-storage-3"))
	})
}
