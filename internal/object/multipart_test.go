package object_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestPartAvoidsTheFullNodesOfItsUpload(t *testing.T) {
	t.Parallel()
	const partSize = 4 << 20
	objects := nodetest.New(t, nodetest.Options{ShardCount: 1, Configure: func(config *node.Config) {
		if strings.HasSuffix(config.Name, "storage-1") {
			config.StorageCapacityBytes = partSize / 4
		}
	}}).GetGateway(clustertest.East).Objects
	bucket, err := objects.CreateBucket(t.Context(), "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	upload, err := objects.CreateUpload(t.Context(), bucket, "key", nil)
	require.NoError(t, err)
	for index, name := range []string{eastStore, westStore} {
		id := rpc.ComputeNodeID(name)
		upload.Nodes[index] = uint32(id)
		require.True(t, objects.Member.WaitUntil(t.Context(), func() bool { return objects.Member.GetNodeStatus(id).GetCapacityBytes() > 0 }))
	}
	writer := objects.NewPartWriter(t.Context(), bucket, upload, 1, partSize)
	defer writer.Close()
	_, err = writer.Write(make([]byte, partSize))
	require.NoError(t, err)
	_, err = writer.CommitPart(nil)
	require.NoError(t, err)
}

func TestPartsOfAnAbortedUploadDoNotExceedTheQuota(t *testing.T) {
	t.Parallel()
	const partCount = 5000 // One command unlinks fewer.
	objects := nodetest.New(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}).GetGateway(clustertest.East).Objects
	bucket, err := objects.CreateBucket(t.Context(), "bucket", cluster.AdministratorID)
	require.NoError(t, err)
	quota := &clusterpb.Quota{UserId: cluster.AdministratorID, StorageBytes: new(int64(partCount))}
	require.NoError(t, objects.Member.ChangeAccess(t.Context(), &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_SetQuota{SetQuota: quota}}))
	upload, err := objects.CreateUpload(t.Context(), bucket, "key", nil)
	require.NoError(t, err)
	var puts errgroup.Group
	puts.SetLimit(250)
	for index := range uint32(partCount) {
		puts.Go(func() error {
			ticket := objects.Metadata.OpenTicket(0)
			defer ticket.Close()
			part := &metadatapb.Part{Number: index + 1, Blob: &blobpb.Blob{Id: ticket.ID, Size: 1, Data: []byte("x")}}
			return objects.Metadata.PutPart(t.Context(), ticket, metadatapb.NewBucketRef(bucket), "key", upload.Id, part)
		})
	}
	require.NoError(t, puts.Wait())
	require.NoError(t, objects.RefreshUsage(t.Context()))
	reserveQuota := func(size int64) (err error) {
		for range 20 {
			if _, err = objects.ReserveQuota(t.Context(), cluster.AdministratorID, size); !rpc.IsTransient(err) {
				break
			}
		}
		return err
	}
	require.ErrorIs(t, reserveQuota(1), object.ErrQuotaExceeded)
	require.NoError(t, objects.AbortUpload(t.Context(), bucket, "key", upload.Id))
	require.NoError(t, reserveQuota(partCount))
}
