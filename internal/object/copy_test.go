package object_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

func TestCopyOntoItsOwnKeyKeepsAConcurrentWrite(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.putObject(t.Context(), "key", "old", nil))
	// The pin keeps the source's bytes from being collected.
	_, err := f.east.Metadata.PinSnapshot(t.Context(), metadata.SnapshotRequest{ID: "snapshot", Selectors: []*metadatapb.Selector{{Bucket: f.ref}}})
	require.NoError(t, err)
	_, err = f.east.CopyObject(t.Context(), object.CopyRequest{
		SourceBucket: f.bucket, SourceKey: "key", Bucket: f.bucket, Key: "key",
		Prepare: func(*metadatapb.Object) (*metadatapb.Attributes, error) {
			return nil, f.putObject(t.Context(), "key", "new", nil)
		},
	})
	f.requireContent(f.west, "key", "new")
	require.ErrorIs(t, err, metadata.ErrPartChanged)
}

func TestCopyOntoItsOwnKeyKeepsConcurrentTags(t *testing.T) {
	f := newStagingFixture(t)
	require.NoError(t, f.putObject(t.Context(), "key", "data", nil))
	_, err := f.east.CopyObject(t.Context(), object.CopyRequest{
		SourceBucket: f.bucket, SourceKey: "key", Bucket: f.bucket, Key: "key",
		Prepare: func(source *metadatapb.Object) (*metadatapb.Attributes, error) {
			_, err := f.west.SetVersionTags(t.Context(), f.bucket, &metadatapb.SetTags{Key: "key", Tags: []*metadatapb.Pair{{Name: "a", Value: "b"}}})
			return source.Attributes, err
		},
	})
	require.ErrorIs(t, err, metadata.ErrPartChanged)
}

func TestCopyOfTheNullVersionOntoItsOwnKeyKeepsAConcurrentWrite(t *testing.T) {
	f := newStagingFixture(t)
	setVersioning := func(versioning clusterpb.Versioning) {
		require.NoError(t, f.east.SetVersioning(t.Context(), f.bucket, versioning))
		f.bucket = f.east.Member.GetMap().GetBucket(f.bucket.Name)
	}
	for _, isNoncurrent := range []bool{false, true} {
		require.NoError(t, f.putObject(t.Context(), "key", "old", nil))
		// The pin keeps the source's bytes from being collected.
		selectors := []*metadatapb.Selector{{Bucket: metadatapb.NewBucketRef(f.bucket)}}
		_, err := f.east.Metadata.PinSnapshot(t.Context(), metadata.SnapshotRequest{ID: fmt.Sprint("snapshot-", isNoncurrent), Selectors: selectors})
		require.NoError(t, err)
		if isNoncurrent {
			setVersioning(clusterpb.Versioning_VERSIONING_ENABLED)
			require.NoError(t, f.putObject(t.Context(), "key", "versioned", nil))
			setVersioning(clusterpb.Versioning_VERSIONING_SUSPENDED)
		}
		request := object.CopyRequest{
			SourceBucket: f.bucket, SourceKey: "key", SourceVersionID: metadatapb.NullVersionID, Bucket: f.bucket, Key: "key",
			Prepare: func(*metadatapb.Object) (*metadatapb.Attributes, error) {
				return nil, f.putObject(t.Context(), "key", "new", nil)
			},
		}
		_, err = f.east.CopyObject(t.Context(), request)
		f.requireContent(f.west, "key", "new")
		require.ErrorIs(t, err, metadata.ErrPartChanged)
		request.Prepare = func(*metadatapb.Object) (*metadatapb.Attributes, error) { return &metadatapb.Attributes{}, nil }
		_, err = f.east.CopyObject(t.Context(), request)
		require.NoError(t, err)
	}
}
