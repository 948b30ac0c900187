package s3_test

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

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

func testErrorDetails(t *testing.T, f *fixture) {
	f.putObject("key", []byte("12345"))
	f.putObject("empty", nil)
	for _, test := range []struct {
		status         int
		path, expected string
		headers        []string
	}{
		{416, "/key", "<RangeRequested>bytes=5-</RangeRequested><ActualObjectSize>5</ActualObjectSize>", []string{"Range", "bytes=5-"}},
		{416, "/empty", "<ActualObjectSize>0</ActualObjectSize>", []string{"Range", "bytes=0-"}},
		{400, "/key?partNumber=2", "<ActualPartCount>1</ActualPartCount>", nil},
		{400, "/" + strings.Repeat("k", 1025), "<Size>1025</Size><MaxSizeAllowed>1024</MaxSizeAllowed>", nil},
		{404, "/key?uploadId=%3Cx", "<UploadId>&lt;x</UploadId>", nil},
	} {
		require.Contains(t, f.requireStatus(test.status, "GET", test.path, "", test.headers...).body, test.expected)
	}
	require.Contains(t, f.sendRequest(f.newRequestSignedAt(time.Now().Add(-time.Hour), "GET", "/key", "")).body, "<ServerTime>")
	_, err := f.east.CompleteMultipartUpload(f.ctx, f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key")}, []byte("a"), []byte("b")))
	requireCode(t, "EntityTooSmall", err)
}

func testWeakETags(t *testing.T, f *fixture) {
	data := []byte("12345")
	f.putObject("key", data)
	weak := "W/" + computeETag(data)
	for _, method := range []string{"GET", "HEAD", "PUT", "DELETE"} {
		f.requireStatus(http.StatusPreconditionFailed, method, "/key", "", "If-Match", weak)
	}
	f.requireStatus(http.StatusPreconditionFailed, "PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/key", "X-Amz-Copy-Source-If-Match", weak)
	f.requireStatus(http.StatusPreconditionFailed, "PUT", "/key", "", "If-None-Match", weak)
	f.requireStatus(http.StatusNotModified, "GET", "/key", "", "If-None-Match", weak)
	f.requireStatus(http.StatusOK, "GET", "/key", "", "Range", "bytes=1-", "If-Range", weak)
	result, err := f.east.DeleteObjects(f.ctx, &awss3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: aws.String("key"), ETag: &weak}},
	}})
	require.NoError(t, err)
	require.Len(t, result.Errors, 1)
	f.requireObject("key", data)
}

func testCopyOntoItself(_ *testing.T, f *fixture) {
	f.requireStatus(http.StatusOK, "PUT", "/key", "data", "X-Amz-Tagging", "a=1")
	for expected, cases := range map[int][][]string{
		http.StatusBadRequest: {
			nil, {"X-Amz-Storage-Class", "STANDARD"}, {"X-Amz-Checksum-Algorithm", "CRC64NVME"},
			{"X-Amz-Tagging-Directive", "REPLACE", "X-Amz-Tagging", "a=1"},
		},
		http.StatusOK: {{"X-Amz-Metadata-Directive", "REPLACE"}},
	} {
		for _, headers := range cases {
			f.requireStatus(expected, "PUT", "/key", "", append(headers, "X-Amz-Copy-Source", *f.bucket+"/key")...)
		}
	}
	f.requireStatus(http.StatusOK, "PUT", "/key", "", "X-Amz-Copy-Source", *f.bucket+"/key", "X-Amz-Checksum-Algorithm", "SHA256")
	f.requireStatus(http.StatusOK, "PUT", "/key", "", "X-Amz-Copy-Source", *f.bucket+"/key", "X-Amz-Tagging-Directive", "REPLACE")
}

func testClosedClientIsNoOutage(t *testing.T, f *fixture) {
	for range 5 {
		request := f.newSignedRequest("PUT", "/key", "data")
		connection, err := net.Dial("tcp", strings.TrimPrefix(f.EastURL, "http://"))
		require.NoError(t, err)
		require.NoError(t, errors.Join(request.Write(connection), connection.(*net.TCPConn).CloseWrite()))
		reply, err := io.ReadAll(connection)
		require.NoError(t, errors.Join(err, connection.Close()))
		require.Regexp(t, "200 OK|request cancelled", string(reply))
	}
}
