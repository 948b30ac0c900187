package maintenance_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

// The shard is promoted as by a restore whose gateway dies at once.
func TestReturnedSiteIsScannedAgainAfterAnInterruptedRestore(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.readStatus().TwoSiteDurability) })
	copies := f.getBlob("key").Copies
	westHolder := max(f.getNodeName(copies[0]), f.getNodeName(copies[1]))
	f.StopNode(westHolder)

	member, group, promoted := f.objects.Member, cluster.GetShardGroup(0), rpc.ComputeNodeID("east-metadata-1")
	f.waitUntil(func(c *assert.CollectT) {
		member.InspectHosts(f.ctx, member.GetMap().GetReplicas(group), []consensus.GroupID{group})
		assert.NoError(c, member.PromoteReplica(f.ctx, promoted, group, 0))
	})
	f.waitUntil(func(c *assert.CollectT) { assert.Equal(c, "west", member.GetMap().GetJoiningSite()) })
	f.StartNode(westHolder)
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.readStatus().TwoSiteDurability) })
	require.Positive(t, member.GetMap().GetSiteReturnGenerationSum())
}

func TestRestoreWithoutABackupKeepsANodeRemoval(t *testing.T) {
	const removed = "west-storage-1"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.StopNode(removed)
	f.applyChange((*topology.Administrator).RemoveNode, removed, api.ChangeRequest{})
	f.restoreEmptiedMetadata()
	require.Equal(t, clusterpb.NodeState_NODE_STATE_REMOVED, f.objects.Member.GetMap().GetNode(rpc.ComputeNodeID(removed)).GetState())
}

// restoreEmptiedMetadata deletes every replica, and returns once the gateway has the map of the restore.
func (f *fixture) restoreEmptiedMetadata() {
	f.waitForMarks()
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(_, directory string) {
		require.NoError(f.t, os.RemoveAll(filepath.Join(directory, "consensus")))
	})
	f.restoreMetadata()
}

func TestRestoreChangesNoGroupIfAnUploadTargetHasLostItsReplica(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	backup, err := f.client.BackUpMetadata(f.ctx, t.TempDir())
	require.NoError(t, err)
	request := &api.RestoreRequest{
		Backup: *backup, Change: api.ChangeRequest{Apply: true, AcceptDataLoss: true},
		Uploads: []api.BackupGroup{{Group: 0, Node: "east-metadata-1"}, {Group: 1, Node: "east-storage-1"}},
	}
	f.waitUntil(func(c *assert.CollectT) {
		_, err = recovery.NewService(f.objects, topology.NewAdministrator(f.objects)).RestoreBackup(f.ctx, request)
		assert.ErrorContains(c, err, "node east-storage-1 has received the backup of shard-0, and no longer runs that replica")
	})
}

// backUpUndecidedWrite stages data for "key" on nodes that never receive it. A stopped one keeps the write undecided
// until the backup has ended.
func (f *fixture) backUpUndecidedWrite(data []byte) (directory string, id *blobpb.WriteID) {
	const stopped, earlierIncarnation = "west-storage-1", 1
	f.StopNode(stopped)
	ticket := f.objects.Metadata.OpenTicket(0)
	stored := &blobpb.Blob{Id: ticket.ID, Size: int64(len(data)), Checksum: checksum.Compute(data)}
	for _, name := range []string{"east-storage-1", stopped} {
		stored.Copies = append(stored.Copies, &blobpb.Copy{Node: uint32(rpc.ComputeNodeID(name)), Id: ticket.ID})
	}
	put, err := f.objects.Metadata.StagePut(f.ctx, ticket, metadatapb.NewBucketRef(f.bucket),
		&metadatapb.Object{Key: "key", Blob: stored, Md5: make([]byte, 16)}, []uint64{earlierIncarnation, earlierIncarnation})
	require.NoError(f.t, err)
	require.NoError(f.t, put.Wait(f.ctx))
	ticket.Close()
	directory = f.t.TempDir()
	_, err = f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(f.t, err)
	f.StartNode(stopped)
	return directory, ticket.ID
}

func (f *fixture) waitForAbsence(key string) {
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.objects.GetObject(f.ctx, f.bucket, key)
		assert.ErrorIs(c, err, metadata.ErrNoSuchKey)
	})
}

func TestRestoreListsNoStagedWriteThatWasNeverStored(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	directory, _ := f.backUpUndecidedWrite([]byte("data"))
	f.waitForAbsence("key")
	_, err := f.client.RestoreBackup(f.ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.NoError(t, err)
	f.waitForAbsence("key")
}

func TestRestoreFinalizesAnUndecidedWriteWhoseCopiesHaveMoved(t *testing.T) {
	f, data := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), []byte("data")
	directory, id := f.backUpUndecidedWrite(data)
	f.waitForAbsence("key")
	label, err := (&blobpb.Label{Bucket: bucketName, Key: "key", Version: id}).MarshalVT()
	require.NoError(t, err)
	moved := f.objects.Metadata.OpenTicket(0)
	defer moved.Close()
	require.NoError(t, f.GetNode("east-storage-2").Store.Put(moved.ID, data, checksum.Compute(data), label))
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.objects.GetObject(f.ctx, f.bucket, "key")
		require.NotErrorIs(t, err, metadata.ErrNoSuchKey)
		assert.NoError(c, err)
	})
	f.expected["key"] = data
	f.waitForCopies(oneCopyPerSite)
}

// After a return under version 2, the map records no joining site, and the site lacks the copies that the backup names.
func TestRestoreReportsNoDurabilityWhileANodeLacksCopies(t *testing.T) {
	const emptied = "west-storage-1"
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{RepairBandwidth: 1}), t.TempDir()
	f.putObjects("key", 4)
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	f.StopNode(emptied)
	require.NoError(t, os.RemoveAll(f.GetConfig(emptied).DataDirectory))
	f.StartNode(emptied)
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		status := f.readStatus()
		assert.Contains(c, status.Problems, "copies await repair on: "+emptied)
		assert.False(c, status.TwoSiteDurability)
	})
}

func (f *fixture) restoreAllGroups(directory string) {
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := f.client.RestoreBackup(f.ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
		require.NoError(c, err)
		assert.True(c, plan.Applied, "%q", plan.Problems)
	})
}

// SetDataSites records no joining site, like version 2. The backup then has the state that a restore of the shards alone leaves.
func TestRestoreReportsNoDurabilityWhileASiteThatVersion2AddedLacksCopies(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), t.TempDir()
	require.NoError(t, f.objects.Member.SetDataSites(f.ctx, []string{"east"}))
	f.putObject("key", []byte("data"))
	require.NoError(t, f.objects.Member.SetDataSites(f.ctx, []string{"east", "west"}))
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		status := f.readStatus()
		require.False(t, status.TwoSiteDurability && status.Recovery != nil)
		assert.Contains(c, status.Problems, "1 restored objects are not in every data site yet")
	})
}
