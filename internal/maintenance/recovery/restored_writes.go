package recovery

// A restore leaves a staged overwrite undecided if it cannot know the outcome. The absence of its named copies proves
// nothing, because they may have moved after it was confirmed. Until it is decided, requests for its key get 503.

import (
	"context"
	"errors"
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// decideRestoredWrites links a moved copy to each of writes that has no named one, so that a resolver finalizes it.
// It aborts a write only if every storage node has been searched.
func (c *shardChecker) decideRestoredWrites(ctx context.Context, writes []*metadatapb.RestoredWrite) error {
	liveNodes, silentNames := c.listStorageNodes()
	var records []*metadatapb.BlobRecord
	for _, write := range writes {
		if hasCopy, err := c.hasNamedCopy(ctx, liveNodes, write.Blob); err != nil {
			return err
		} else if !hasCopy {
			records = append(records, &metadatapb.BlobRecord{BucketId: write.BucketId, Key: write.Key, Blob: write.Blob})
		}
	}
	if len(records) == 0 {
		return nil
	}
	moved, err := c.findMovedCopies(ctx, liveNodes, records)
	if err != nil {
		return err
	}
	for _, record := range records {
		switch sources := moved[record]; {
		case len(sources) > 0:
			err = errors.Join(err, c.relinkBlob(ctx, record.Blob, sources))
		case len(silentNames) > 0:
			c.logger.Warn("a key is unavailable after the restore until these storage nodes answer or are removed",
				"bucket_id", record.BucketId, "key", record.Key, "nodes", silentNames)
		default:
			err = errors.Join(err, c.abortRestoredWrite(ctx, record))
		}
	}
	return err
}

// hasNamedCopy reports whether one of nodes has an intact copy that stored names.
func (c *shardChecker) hasNamedCopy(ctx context.Context, nodes []rpc.NodeID, stored *blobpb.Blob) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	for _, named := range stored.Copies {
		if node := rpc.NodeID(named.Node); slices.Contains(nodes, node) {
			results, err := c.objects.Blobs.CheckCopies(ctx, node, []*blobpb.WriteID{named.Id}, true)
			if err != nil || results[0] == nil {
				return err == nil, err
			}
		}
	}
	return false, nil
}

func (c *shardChecker) abortRestoredWrite(ctx context.Context, record *metadatapb.BlobRecord) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	abort := &metadatapb.RecoveryChange_AbortRestoredWrite{AbortRestoredWrite: record.Blob}
	return c.objects.Metadata.ChangeRecovery(ctx, c.shardID, &metadatapb.RecoveryChange{Operation: abort})
}

// listStorageNodes omits the removed nodes.
func (c *shardChecker) listStorageNodes() (liveNodes []rpc.NodeID, silentNames []string) {
	for _, node := range c.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		switch id := rpc.NodeID(node.Id); {
		case node.State == clusterpb.NodeState_NODE_STATE_REMOVED:
		case c.objects.Member.IsStoreLive(id):
			liveNodes = append(liveNodes, id)
		default:
			silentNames = append(silentNames, node.Name)
		}
	}
	return liveNodes, silentNames
}
