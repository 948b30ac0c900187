package object_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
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
