package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestStorageNodeWritesOnlyStagedFiles(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	storage, stored := f.GetNode("east-storage-1").Objects, f.getBlob("key")
	hidden, foreignCopy := cluster.NewIntermediateBucket(cluster.IntermediateBucketID), f.listCopiesInSite("key", "west")[0]
	putObject := func(bucket *clusterpb.Bucket, key string) error {
		writer := storage.NewWriter(f.ctx, bucket, key, object.WriteOptions{SizeHint: -1})
		defer writer.Close()
		_, err := writer.Write([]byte("other"))
		require.NoError(t, err)
		_, err = writer.CommitObject(nil, nil)
		return err
	}
	ticket := storage.Metadata.OpenTicket(0)
	defer ticket.Close()
	_, drainErr := maintenance.DeleteGarbageMethod.Call(f.ctx, storage.Member.GetTransport(), rpc.NodeID(foreignCopy.Node),
		&maintenancepb.GarbageRequest{Ids: []*blobpb.WriteID{foreignCopy.Id}})
	_, jobErr := storage.Metadata.PutJob(f.ctx, &metadatapb.Job{Id: "job"})
	for name, err := range map[string]error{
		"replace an object":          putObject(f.bucket, "key"),
		"stage in a user's bucket":   putObject(f.bucket, "job/0/files/id"),
		"write another hidden key":   putObject(hidden, "job/0/output"),
		"delete an object":           storage.DeleteObject(f.ctx, f.bucket, "key", nil),
		"delete a prefix":            storage.Metadata.DeletePrefix(f.ctx, f.bucket.Id, ""),
		"unlink another node's copy": storage.Metadata.RemoveCopy(f.ctx, 0, stored, foreignCopy),
		"move another node's copy":   storage.Metadata.ReplaceCopy(f.ctx, ticket, stored, foreignCopy, rpc.ComputeNodeID("west-storage-2")),
		"send garbage":               drainErr,
		"expire a writer":            storage.Metadata.ExpireWriter(f.ctx, 0, f.objects.Metadata.GetWriterID(0)),
		"write a job":                jobErr,
		"fence a job":                storage.Metadata.FenceJob(f.ctx, "job", 1),
	} {
		require.Equal(t, rpc.Denied, rpc.GetCode(err), "%s: %v", name, err)
	}

	gatewayWriter := f.objects.Metadata.GetWriterID(0)
	require.NoError(t, storage.Metadata.ExpireUnregisteredWriter(f.ctx, 0, gatewayWriter))
	f.putObject("later", []byte("data"))
	require.Equal(t, gatewayWriter, f.objects.Metadata.GetWriterID(0))
	// A gateway would stage the second write, whose stores it knows.
	for range 2 {
		require.NoError(t, putObject(hidden, "job/0/files/id"))
		require.NoError(t, storage.DeleteObject(f.ctx, hidden, "job/0/files/id", nil))
	}
	f.collectGarbage()
	f.checkCopies(t, map[string]int{"east": 1, "west": 1})
}
