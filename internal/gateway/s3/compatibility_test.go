package s3_test

import (
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func testFailedConditionIsNamed(t *testing.T, f *fixture) {
	f.putObject("key", []byte("original"))
	const past = "Sat, 29 Oct 1994 19:43:31 GMT"
	source := *f.bucket + "/key"
	for _, test := range []struct {
		method, expected string
		headers          []string
	}{
		{"PUT", "If-None-Match", []string{"If-None-Match", "*"}},
		{"PUT", "If-Match", []string{"If-Match", "other"}},
		{"DELETE", "If-Match", []string{"If-Match", "other"}},
		{"GET", "If-Unmodified-Since", []string{"If-Unmodified-Since", past, "If-None-Match", "other"}},
		{"PUT", "x-amz-copy-source-If-None-Match", []string{"X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Copy-Source-If-None-Match", "*", "If-Match", "*"}},
	} {
		require.Contains(t, f.requireStatus(http.StatusPreconditionFailed, test.method, "/key", "", test.headers...).body, "<Condition>"+test.expected+"</Condition>")
	}
}

func testCopyOfCompositeChecksum(t *testing.T, f *fixture) {
	data := []byte("one part")
	_, err := f.east.CompleteMultipartUpload(f.ctx, f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key"), ChecksumAlgorithm: "SHA256"}, data))
	require.NoError(t, err)
	_, err = f.east.CopyObject(f.ctx, &awss3.CopyObjectInput{Bucket: f.bucket, Key: aws.String("copy"), CopySource: aws.String(*f.bucket + "/key")})
	require.NoError(t, err)
	output, digest := f.requireObject("copy", data), sha256.Sum256(data)
	require.Equal(t, []any{types.ChecksumTypeFullObject, base64.StdEncoding.EncodeToString(digest[:])}, []any{output.ChecksumType, *output.ChecksumSHA256})
}

func testListingAndHeadAgreeOnTheTime(t *testing.T, f *fixture) {
	f.putObject("a", nil)
	f.putObject("b", nil)
	listing, err := f.west.ListObjectsV2(f.ctx, &awss3.ListObjectsV2Input{Bucket: f.bucket})
	require.NoError(t, err)
	require.Len(t, listing.Contents, 2)
	for _, entry := range listing.Contents {
		require.Equal(t, f.requireObject(*entry.Key, nil).LastModified.UnixMilli(), entry.LastModified.UnixMilli())
	}
}

func testEchoedPrefix(t *testing.T, f *fixture) {
	for query, expected := range map[string]string{"prefix=a%20b": "a b", "prefix=a%2Bb": "a%2Bb", "prefix=a%01": "a%01", "prefix=a%20b&list-type=2": "a%20b"} {
		require.Contains(t, f.requireStatus(200, "GET", "?encoding-type=url&"+query, "").body, "<Prefix>"+expected+"</Prefix>")
	}
}
