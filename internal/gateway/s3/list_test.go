package s3_test

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
)

var listedKeys = []string{"a", "a/", "a/1", "a/2", "a/b/1", "a/b/2", "a0", "a-1", "b//1", "b/c--d", "c d/+", "é/1", "z"}

// computeListing is the model of a listing: keys and common prefixes in one sorted sequence.
func computeListing(keys []string, prefix, delimiter, startAfter string) (entries []string) {
	for _, key := range keys {
		remainder, matches := strings.CutPrefix(key, prefix)
		if before, _, found := strings.Cut(remainder, delimiter); found && delimiter != "" {
			key = prefix + before + delimiter
		}
		if matches && key > startAfter {
			entries = append(entries, key)
		}
	}
	slices.Sort(entries)
	return slices.Compact(entries)
}

func (f *fixture) decodeKey(encoded *string) string {
	key, err := url.QueryUnescape(aws.ToString(encoded))
	require.NoError(f.t, err)
	return key
}

// mergePage returns the keys and common prefixes of a page in order.
func (f *fixture) mergePage(keys []string, prefixes []types.CommonPrefix, limit int32, truncated *bool) []string {
	require.True(f.t, slices.IsSorted(keys), "%q", keys)
	for _, prefix := range prefixes {
		keys = append(keys, f.decodeKey(prefix.Prefix))
	}
	require.True(f.t, len(keys) == int(limit) || len(keys) < int(limit) && !*truncated, "a page of limit %d has %q", limit, keys)
	slices.Sort(keys)
	return keys
}

// listAllPages lists with ListObjects of the given version, and changes the site after each page.
func (f *fixture) listAllPages(version int, prefix, delimiter, startAfter string, limit int32) (entries []string) {
	var token *string
	for pageIndex, truncated := 0, aws.Bool(true); *truncated; pageIndex++ {
		client := []*awss3.Client{f.west, f.east}[pageIndex%2]
		var objects []types.Object
		var prefixes []types.CommonPrefix
		if version == 1 {
			page, err := client.ListObjects(f.ctx, &awss3.ListObjectsInput{Bucket: f.bucket, Prefix: &prefix, Delimiter: &delimiter, Marker: &startAfter, MaxKeys: &limit, EncodingType: "url"})
			require.NoError(f.t, err)
			objects, prefixes, truncated, startAfter = page.Contents, page.CommonPrefixes, page.IsTruncated, f.decodeKey(page.NextMarker)
		} else {
			page, err := client.ListObjectsV2(f.ctx, &awss3.ListObjectsV2Input{Bucket: f.bucket, Prefix: &prefix, Delimiter: &delimiter, StartAfter: &startAfter,
				ContinuationToken: token, MaxKeys: &limit, EncodingType: "url"})
			require.NoError(f.t, err)
			require.EqualValues(f.t, len(page.Contents)+len(page.CommonPrefixes), *page.KeyCount)
			objects, prefixes, truncated, token = page.Contents, page.CommonPrefixes, page.IsTruncated, page.NextContinuationToken
		}
		var keys []string
		for _, object := range objects {
			keys = append(keys, f.decodeKey(object.Key))
		}
		entries = append(entries, f.mergePage(keys, prefixes, limit, truncated)...)
	}
	return entries
}

func testObjectListings(t *testing.T, f *fixture) {
	for _, key := range append(listedKeys, "deleted/1") {
		f.putObject(key, []byte(key))
	}
	f.requireStatus(204, "DELETE", "/deleted/1", "")
	for _, prefix := range []string{"", "a/", "b", "absent"} {
		for _, delimiter := range []string{"", "/", "--"} {
			for _, startAfter := range []string{"", "a/", "a/15", "zz"} {
				expected := computeListing(listedKeys, prefix, delimiter, startAfter)
				for _, limit := range []int32{1, 2, 3, 1000} {
					for version := 1; version <= 2; version++ {
						require.Equal(t, expected, f.listAllPages(version, prefix, delimiter, startAfter, limit),
							"version %d, prefix %q, delimiter %q, start after %q, limit %d", version, prefix, delimiter, startAfter, limit)
					}
				}
			}
		}
	}
	page, err := f.west.ListObjectsV2(f.ctx, &awss3.ListObjectsV2Input{Bucket: f.bucket, Prefix: aws.String("c d/"), FetchOwner: aws.Bool(true)})
	require.NoError(t, err)
	entry := page.Contents[0]
	require.Equal(t, []any{"c d/+", computeETag([]byte("c d/+")), int64(5), *f.bucket}, []any{*entry.Key, *entry.ETag, *entry.Size, *entry.Owner.DisplayName})
	require.Equal(t, f.requireObject("c d/+", []byte("c d/+")).LastModified.Unix(), entry.LastModified.Unix())
	versions, err := f.west.ListObjectVersions(f.ctx, &awss3.ListObjectVersionsInput{Bucket: f.bucket, KeyMarker: aws.String("a/"), MaxKeys: aws.Int32(1)})
	require.NoError(t, err)
	require.Equal(t, []string{"a/1", "null", "a/1"}, []string{*versions.Versions[0].Key, *versions.Versions[0].VersionId, *versions.NextKeyMarker})
	require.Empty(t, f.listAllPages(2, "", "", "", 0))
	for _, query := range []string{"?max-keys=-1", "?encoding-type=xml", "?list-type=2&continuation-token=zzzz"} {
		f.requireStatus(400, "GET", query, "")
	}
}

// The west's replicas, which its gateway asks first, miss a deletion each.
func TestListingsAfterARejoinOmitDeletedKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{}))
	replicas := []string{"west-metadata-1", "west-metadata-2"}
	for _, key := range slices.Concat(listedKeys, replicas) {
		f.putObject(key, []byte(key))
	}
	for index, name := range replicas {
		f.KillNode(name)
		f.requireStatus(204, "DELETE", "/"+name, "")
		f.StartNode(name)
		expected := computeListing(slices.Concat(listedKeys, replicas[index+1:]), "", "/", "")
		for _, limit := range []int32{1000, 1, 2, 3} {
			for version := 1; version <= 2; version++ {
				require.Equal(t, expected, f.listAllPages(version, "", "/", "", limit), "version %d, limit %d", version, limit)
			}
		}
		f.WaitReady()
	}
}

func testUploadListings(t *testing.T, f *fixture) {
	for _, key := range append(listedKeys, "a/1", "a/1") {
		f.uploadParts(awss3.CreateMultipartUploadInput{Key: &key})
	}
	for _, prefix := range []string{"", "a/"} {
		for _, delimiter := range []string{"", "/"} {
			expected := computeListing(listedKeys, prefix, delimiter, "")
			if index := slices.Index(expected, "a/1"); index >= 0 {
				expected = slices.Insert(expected, index, "a/1", "a/1")
			}
			for _, limit := range []int32{1, 2, 3, 1000} {
				input := awss3.ListMultipartUploadsInput{Bucket: f.bucket, Prefix: &prefix, Delimiter: &delimiter, MaxUploads: &limit, EncodingType: "url"}
				var actual []string
				for truncated := true; truncated; {
					page, err := f.west.ListMultipartUploads(f.ctx, &input)
					require.NoError(t, err)
					var keys []string
					for _, upload := range page.Uploads {
						keys = append(keys, f.decodeKey(upload.Key))
					}
					actual = append(actual, f.mergePage(keys, page.CommonPrefixes, limit, page.IsTruncated)...)
					truncated, input.KeyMarker, input.UploadIdMarker = *page.IsTruncated, aws.String(f.decodeKey(page.NextKeyMarker)), page.NextUploadIdMarker
				}
				require.Equal(t, expected, actual, "prefix %q, delimiter %q, limit %d", prefix, delimiter, limit)
			}
		}
	}

	upload := f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("parts")}, []byte("1"), []byte("22"), []byte("333"))
	var sizes []int64
	for pages := awss3.NewListPartsPaginator(f.west, &awss3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, MaxParts: aws.Int32(2)}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.ctx)
		require.NoError(t, err)
		for _, part := range page.Parts {
			sizes = append(sizes, *part.Size)
		}
	}
	require.Equal(t, []int64{1, 2, 3}, sizes)
}
