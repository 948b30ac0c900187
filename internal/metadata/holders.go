package metadata

import (
	"context"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ListRecordHolders returns the live replicas that confirm, before ctx ends, that they hold an inline object's record with intact bytes.
func (c *Client) ListRecordHolders(ctx context.Context, bucket *metadatapb.BucketRef, object *metadatapb.Object) []rpc.NodeID {
	keys := &metadatapb.KeyList{Keys: []*metadatapb.NamedKey{{Bucket: bucket, Key: object.Key}}}
	query := &metadatapb.Query{Shard: c.ComputeShard(bucket.Id, object.Key), MinimumIndex: object.Index, Operation: &metadatapb.Query_GetObjects{GetObjects: keys}}
	holdsRecord := func(node rpc.NodeID) bool {
		answer, err := lookupMethod.Call(ctx, c.transport, node, query)
		if err != nil || len(answer.Lookups) != 1 {
			return false
		}
		held := answer.Lookups[0].Object.GetBlob()
		if !blobpb.IsSameWrite(held.GetId(), object.Blob.Id) {
			return false
		}
		_, err = blob.ReadInline(held)
		return err == nil
	}
	replicas := slices.Clone(c.member.GetAssignedReplicas(cluster.GetShardGroup(query.Shard)))
	var calls sync.WaitGroup
	for index, node := range replicas {
		calls.Go(func() {
			if !c.member.IsLive(node) || !holdsRecord(node) {
				replicas[index] = 0
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(replicas, func(node rpc.NodeID) bool { return node == 0 })
}
