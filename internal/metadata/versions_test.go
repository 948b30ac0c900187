package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestVersionPageHasOneCurrentVersionOfAKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 0)
	bucket := &metadatapb.BucketRef{Id: testBucket.Id, Generation: testBucket.Generation, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
	var newest *metadatapb.Object
	var err error
	for range 2 {
		newest, err = f.east.DeleteVersion(f.ctx, bucket, &metadatapb.DeleteObject{Key: "key"})
		require.NoError(t, err)
	}
	versions := f.east.newVersionMerger(bucket, ListOptions{}, 0)
	require.NoError(t, versions.refillSources(f.ctx, 1))
	_, err = f.east.DeleteVersion(f.ctx, bucket, &metadatapb.DeleteObject{Key: "key", VersionId: newest.VersionId})
	require.NoError(t, err)
	listing, err := readVersionPage(f.ctx, versions, 10)
	require.NoError(t, err)
	require.Len(t, listing.Objects, 2)
	require.True(t, listing.Objects[0].IsCurrent())
	require.False(t, listing.Objects[1].IsCurrent())
}
