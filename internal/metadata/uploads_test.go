package metadata

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func (f *fixture) putPart(client *Client, key, uploadID string, number uint32) (*metadatapb.Part, error) {
	ticket, object := openObject(client, key, 5)
	defer ticket.Close()
	part := &metadatapb.Part{Number: number, Blob: object.Blob}
	return part, client.PutPart(f.ctx, ticket, testBucket, key, uploadID, part)
}

func (f *fixture) completeUpload(client *Client, key, uploadID string, parts ...*metadatapb.Part) (*metadatapb.Object, error) {
	ticket, object := openObject(client, key, 5)
	defer ticket.Close()
	return client.CompleteUpload(f.ctx, ticket, testBucket, uploadID, parts, object, nil)
}

func (f *fixture) createUploadWithPart(key, uploadID string) *metadatapb.Part {
	require.NoError(f.t, f.east.CreateUpload(f.ctx, testBucket, &metadatapb.Upload{Key: key, Id: uploadID, CreatedUnixMs: 1000}))
	part, err := f.putPart(f.east, key, uploadID, 1)
	require.NoError(f.t, err)
	return part
}

func TestRepeatedCompletionKeepsNewerVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	replaced := f.createUploadWithPart("key", "upload")
	part, err := f.putPart(f.west, "key", "upload", 1)
	require.NoError(t, err)
	state, err := f.east.GetUpload(f.ctx, testBucket, "key", "upload", true)
	require.NoError(t, err)
	require.Equal(t, []uint32{uint32(firstNode), uint32(secondNode)}, state.Upload.Nodes)
	require.Len(t, state.Parts, 1)
	_, err = f.completeUpload(f.east, "key", "upload", replaced)
	require.ErrorIs(t, err, ErrPartChanged)

	completed, err := f.completeUpload(f.east, "key", "upload", part)
	require.NoError(t, err)
	f.putObject("key", 9)
	repeated, err := f.completeUpload(f.west, "key", "upload", part)
	require.NoError(t, err)
	require.Equal(t, completed.FormatVersion(), repeated.FormatVersion())
	require.EqualValues(t, 9, f.getSize("key"))
	state, err = f.west.GetUpload(f.ctx, testBucket, "key", "upload", true)
	require.NoError(t, err)
	require.Equal(t, completed.FormatVersion(), state.Completed.FormatVersion())
	require.ErrorIs(t, f.east.AbortUpload(f.ctx, testBucket, "key", "upload"), ErrNoSuchUpload)
	require.Len(t, f.listGarbage(firstNode), 5, "two parts and three composed blobs")
}

func TestCompletionRacesKeepAcknowledgedObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	for round := range 30 {
		key := fmt.Sprint(round)
		part := f.createUploadWithPart(key, "upload")
		var acknowledged [4]*metadatapb.Object
		f.runConcurrently(4, func(number int) (err error) {
			switch client := f.getClient(number); (number + round) % 4 {
			case 0, 1:
				acknowledged[number], err = f.completeUpload(client, key, "upload", part)
			case 2:
				err = client.AbortUpload(f.ctx, testBucket, key, "upload")
			default:
				_, err = f.putPart(client, key, "upload", 1)
			}
			if errors.Is(err, ErrNoSuchUpload) || errors.Is(err, ErrPartChanged) {
				return nil
			}
			return err
		})
		for _, object := range acknowledged {
			if object != nil {
				stored, err := f.west.GetObject(f.ctx, testBucket, key)
				require.NoError(t, err)
				require.Equal(t, object.FormatVersion(), stored.FormatVersion())
				require.NotContains(t, f.listGarbage(firstNode), formatWriteID(object.Blob.Id))
			}
		}
	}
	byBucket, _, err := f.east.GetUsage(f.ctx)
	require.NoError(t, err)
	require.Zero(t, byBucket[testBucket.Id].PartCount)
}

func TestListUploadsInKeyAndIDOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	names := [][2]string{{"a", "1"}, {"a", "10"}, {"a", "2"}, {"a\x00", "1"}, {"a/b", "0"}, {"b", "1"}}
	for _, name := range names {
		f.createUploadWithPart(name[0], name[1])
	}
	listNames := func(prefix string, after [2]string, limit int) (listed [][2]string, truncated bool) {
		uploads, truncated, err := f.west.ListUploads(f.ctx, testBucket, prefix, after[0], after[1], limit)
		require.NoError(t, err)
		for _, upload := range uploads {
			listed = append(listed, [2]string{upload.Key, upload.Id})
		}
		return listed, truncated
	}
	for position := range len(names) - 1 {
		listed, truncated := listNames("", names[position], 1)
		require.Equal(t, names[position+1:position+2], listed)
		require.Equal(t, position+2 < len(names), truncated)
	}
	listed, _ := listNames("a", [2]string{"a", ""}, 10)
	require.Equal(t, names[3:5], listed)

	for shardID := range f.east.GetShardCount() {
		uploads, err := f.east.ListOldUploads(f.ctx, shardID, time.UnixMilli(1000))
		require.NoError(t, err)
		require.Empty(t, uploads)
		uploads, err = f.east.ListOldUploads(f.ctx, shardID, time.UnixMilli(1001))
		require.NoError(t, err)
		for _, old := range uploads {
			require.NoError(t, f.east.AbortUpload(f.ctx, NewUnfencedBucketRef(old.BucketId), old.Upload.Key, old.Upload.Id))
		}
	}
	require.Len(t, f.listGarbage(firstNode), len(names))
}
