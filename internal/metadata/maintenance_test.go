package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestOpenTicketIsNeverAnOrphan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	pausedTicket, paused := openObject(f.east, "paused", 1)
	abandonedTicket, abandoned := openObject(f.east, "abandoned", 1)
	require.Equal(t, metadatapb.CopyStatus_COPY_STATUS_UNDECIDED, f.classifyCopy(paused.Blob))
	f.putObjects(formatKeys("%d", 100), 1)
	abandonedTicket.Close()
	f.waitUntil("the idle writer reports the closed ticket", func() bool {
		return f.classifyCopy(abandoned.Blob) == metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE
	})
	require.ErrorIs(t, f.east.PutObject(f.ctx, abandonedTicket, testBucket, abandoned, nil), ErrTicketExpired)

	require.Equal(t, metadatapb.CopyStatus_COPY_STATUS_UNDECIDED, f.classifyCopy(paused.Blob))
	require.NoError(t, f.east.PutObject(f.ctx, pausedTicket, testBucket, paused, nil))
	require.Equal(t, metadatapb.CopyStatus_COPY_STATUS_REFERENCED, f.classifyCopy(paused.Blob))
}

func TestExpiredWriterTakesNewIncarnation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	pausedTicket, paused := openObject(f.east, "paused", 1)
	appliedTicket, applied := openObject(f.east, "applied", 1)
	require.NoError(t, f.east.PutObject(f.ctx, appliedTicket, testBucket, applied, nil))
	writers, err := f.west.ListWriters(f.ctx, 0)
	require.NoError(t, err)
	require.Len(t, writers, 1)
	require.Equal(t, WriterInfo{pausedTicket.ID.Writer, f.east.transport.Self().ID, writers[0].LastActive, 2}, writers[0])

	require.NoError(t, f.west.ExpireWriter(f.ctx, 0, writers[0].ID))
	require.Equal(t, metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE, f.classifyCopy(paused.Blob))
	require.ErrorIs(t, f.east.PutObject(f.ctx, pausedTicket, testBucket, paused, nil), ErrTicketExpired)
	require.True(t, rpc.IsTransient(f.east.PutObject(f.ctx, appliedTicket, testBucket, applied, nil)), "an applied write is never rejected for good")

	renewedTicket, renewed := openObject(f.east, "renewed", 1)
	require.NotEqual(t, pausedTicket.ID.Writer, renewedTicket.ID.Writer)
	pausedTicket.Close()
	require.NoError(t, f.east.PutObject(f.ctx, renewedTicket, testBucket, renewed, nil))
	require.Empty(t, f.listGarbage(firstNode))
}

func (f *fixture) collectCopies(node rpc.NodeID, after *blobpb.WriteID) (records []*metadatapb.BlobRecord) {
	require.NoError(f.t, f.west.ScanCopies(f.ctx, 0, node, after, func(page []*metadatapb.BlobRecord) error {
		records = append(records, page...)
		return nil
	}))
	return records
}

func TestRepairCoversEveryKindOfOwner(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	f.putObject("current", 1)
	f.putObject("pinned", 1)
	f.createUploadWithPart("multipart", "upload")
	f.putObject("deleted", 1)
	snapshot, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: "snapshot", Keys: nameKeys("pinned")})
	require.NoError(t, err)
	records := f.collectCopies(firstNode, nil)
	require.Len(t, records, 4)
	require.Len(t, f.collectCopies(firstNode, records[0].Copy.Id), 3)
	for _, key := range []string{"pinned", "deleted"} {
		require.NoError(t, f.east.DeleteObject(f.ctx, testBucket, key, nil))
	}

	for _, record := range records {
		ticket := f.west.OpenTicket(0)
		if err := f.west.ReplaceCopy(f.ctx, ticket, record.Blob, record.Copy, thirdNode); record.Key == "deleted" {
			require.ErrorIs(t, err, ErrBlobChanged)
			require.Equal(t, []string{formatWriteID(ticket.ID)}, f.listGarbage(thirdNode))
		} else {
			require.NoError(t, err)
		}
	}
	require.Empty(t, f.collectCopies(firstNode, nil))
	pinned, err := f.west.LocatePinnedObject(f.ctx, snapshot.ID, nameKeys("pinned")[0])
	require.NoError(t, err)
	require.EqualValues(t, thirdNode, pinned.Object.Blob.Copies[1].Node)
	kinds := map[string]metadatapb.OwnerKind{}
	require.NoError(t, f.west.ScanRecords(f.ctx, 0, func(page []*metadatapb.BlobRecord) error {
		for _, record := range page {
			kinds[record.Key+record.UploadId] = record.Kind
		}
		return nil
	}))
	require.Equal(t, map[string]metadatapb.OwnerKind{
		"current": metadatapb.OwnerKind_OWNER_KIND_OBJECT, "pinned": metadatapb.OwnerKind_OWNER_KIND_RETAINED_VERSION,
		"multipartupload": metadatapb.OwnerKind_OWNER_KIND_PART,
	}, kinds)

	require.Len(t, f.listGarbage(firstNode), 4)
	require.NoError(t, f.east.ScanGarbage(f.ctx, 0, []rpc.NodeID{firstNode}, func(page []*blobpb.Copy) error {
		return f.east.AcknowledgeGarbage(f.ctx, 0, page)
	}))
	counts, err := f.east.CountGarbage(f.ctx, []rpc.NodeID{thirdNode, firstNode, secondNode})
	require.NoError(t, err)
	require.Zero(t, counts[firstNode])
	require.Len(t, counts, 2)
}

func TestTwoPlannersCannotBothRemoveACopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	require.NoError(t, f.east.ReplaceCopy(f.ctx, f.east.OpenTicket(0), f.putObject("key", 1).Blob, nil, thirdNode))
	blob := f.collectCopies(thirdNode, nil)[0].Blob
	require.NoError(t, f.east.RemoveCopy(f.ctx, 0, blob, blob.Copies[0]))
	require.ErrorIs(t, f.west.RemoveCopy(f.ctx, 0, blob, blob.Copies[2]), ErrBlobChanged)
	require.Len(t, f.collectCopies(thirdNode, nil)[0].Blob.Copies, 2)
}

func TestServerFollowsReplicaAssignment(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	f.putObject("key", 1)
	removed, added := f.GetNode("east-metadata-2"), f.AddNode("east-metadata-3", clustertest.East, clusterpb.Role_ROLE_METADATA)
	f.WaitReady()
	replicas := slices.Clone(added.Member.GetMap().GetReplicas(cluster.GetShardGroup(0)))
	replicas[slices.Index(replicas, removed.ID)] = added.ID
	require.NoError(t, added.Member.SetReplicas(f.ctx, cluster.GetShardGroup(0), replicas))
	f.waitUntil("the replica moves", func() bool {
		addedServer, _ := f.servers.Load(added.Name)
		removedServer, _ := f.servers.Load(removed.Name)
		return slices.Contains(addedServer.(*Server).GetStatus()[0].Voters, added.ID) && len(removedServer.(*Server).GetStatus()) == 0
	})
	f.KillNode("east-metadata-1")
	f.putObject("key", 2)
	require.EqualValues(t, 2, f.getSize("key"))
}
