package maintenance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestRebalancingWaitsForTheMetadataNodesOfASite(t *testing.T) {
	const receiver = "east-storage-1"
	f := newFixture(t, nodetest.Options{}, maintenance.Config{RebalanceThreshold: 1 << 20, RepairDelay: time.Hour})
	f.StopNode(receiver)
	f.putObjects("key", 200)
	stopped := slices.DeleteFunc(f.ListNodeNames(), func(name string) bool { return !strings.HasPrefix(name, "west-metadata") })
	for _, name := range stopped {
		f.KillNode(name)
	}
	f.waitUntil(func(c *assert.CollectT) {
		for _, name := range stopped {
			assert.False(c, f.GetNode("east-storage-2").Member.IsLive(rpc.ComputeNodeID(name)))
		}
	})
	f.StartNode(receiver)
	hasCopies := func() bool { return f.GetNode(receiver).Store.GetUsage().CopyCount > 0 }
	require.Never(t, hasCopies, 10*time.Second, 10*time.Millisecond)
	for _, name := range stopped {
		f.StartNode(name)
	}
	require.Eventually(t, hasCopies, recoveryTimeout, 10*time.Millisecond)
}

// startRepairBehindLostBlob deletes a copy of a small object while a blob of size bytes has none.
// At this bandwidth, one charge for 16 MiB delays the next repair by 17 minutes.
func startRepairBehindLostBlob(t *testing.T, size int) *fixture {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{RepairBandwidth: 16 << 10})
	directory := t.TempDir()
	f.putObject("large", generateBytes(1, size))
	f.putObject("small", []byte("data"))
	backup, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	require.NoError(t, f.client.ReleaseBackup(f.ctx, backup.ID))
	require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "large"))
	f.waitUntil(func(c *assert.CollectT) { assert.EqualValues(c, 2, f.countStoredCopies()) })
	deleted := f.getBlob("small").Copies[0]
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		assert.Positive(c, f.objects.Member.GetNodeStatus(rpc.NodeID(deleted.Node)).GetSourcelessRepairCount())
	})
	require.NoError(t, f.objects.Blobs.DeleteCopies(f.ctx, rpc.NodeID(deleted.Node), []*blobpb.WriteID{deleted.Id}))
	return f
}

func TestBlobWithoutCopiesDelaysNoRepair(t *testing.T) {
	for _, size := range []int{16<<20 - 1, 16 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			f := startRepairBehindLostBlob(t, size)
			f.waitUntil(func(c *assert.CollectT) {
				_, err := f.runFsck(false)
				assert.NoError(c, err)
				assert.EqualValues(c, 2, f.countStoredCopies())
			})
		})
	}
}
