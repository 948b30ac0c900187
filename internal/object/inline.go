package object

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// duplicateBlob returns a new blob with the bytes of source. It has copies even if source is inline, because only those can be salvaged.
func (c *copySet) duplicateBlob(ctx context.Context, source *blobpb.Blob) (*blobpb.Blob, error) {
	if !source.IsInline() {
		return c.composeBlob(ctx, []*blobpb.Blob{source})
	}
	data, err := blob.ReadInline(source)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	stored, err := c.storeSmall(ctx, data, source.Checksum, nil, nil)
	if err == nil {
		c.proposed = stored.Copies
	}
	return stored, err
}

// listInlineHolders returns, for each data site, a metadata node that confirms that it holds the bytes of an inline object.
func (s *Service) listInlineHolders(ctx context.Context, bucket *clusterpb.Bucket, object *metadatapb.Object) (nodes []*clusterpb.Node) {
	clusterMap := s.Member.GetMap()
	for _, id := range s.Metadata.ListRecordHolders(ctx, metadatapb.NewBucketRef(bucket), object) {
		node := clusterMap.GetNode(id)
		isInSite := func(other *clusterpb.Node) bool { return other.Site == node.GetSite() }
		if slices.Contains(clusterMap.GetDataSites(), node.GetSite()) && !slices.ContainsFunc(nodes, isInSite) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
