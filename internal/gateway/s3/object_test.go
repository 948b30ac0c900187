package s3_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func testChecksumAlgorithms(t *testing.T, f *fixture) {
	overTLS := f.newClient(f.startTLSGateway())
	for index, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		for _, size := range []int{0, 1, []int{20 << 20, 1<<20 + 1, 1 << 20, 65537, 4096}[index]} {
			for variant, client := range []*awss3.Client{f.east, overTLS, overTLS} {
				data := generateBytes(byte(index*3+variant), size)
				var body io.Reader = bytes.NewReader(data)
				if variant == 2 {
					body = io.MultiReader(body) // The SDK then sends no length at all.
				}
				_, err := client.PutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: aws.String("key"), Body: body, ChecksumAlgorithm: algorithm})
				require.NoError(t, err)
				output := f.requireObject("key", data)
				validation, _ := awss3.GetChecksumValidationMetadata(output.ResultMetadata)
				require.Equal(t, []string{string(algorithm)}, validation.AlgorithmsUsed)
				require.Nil(t, output.ContentEncoding)
			}
		}
	}
	// The published digests of the empty string.
	for name, digest := range map[string]string{
		"Md5": "1B2M2Y8AsgTpgAmY7PhCfg==", "Xxhash64": "70bbN1HY6Zk=", "Xxhash3": "LQaABTjTlMI=", "Xxhash128": "maoG0wFHmNhgAcMkRo1Jfw==",
		"Sha512": "z4PhNX7vuL3xVChQ1m2AB9Yg5AULVxXcg/SpIdNs6c5H0NE8XYXysP+DGNKHfuwvY7kxvUdBeoGlODJ6+SfaPg==",
	} {
		f.requireStatus(400, "PUT", "/empty", "x", "X-Amz-Checksum-"+name, digest)
		f.requireStatus(200, "PUT", "/empty", "", "X-Amz-Checksum-"+name, digest)
		require.Equal(t, digest, f.requireStatus(200, "HEAD", "/empty", "", "X-Amz-Checksum-Mode", "ENABLED").header.Get("X-Amz-Checksum-"+name))
	}
}

// dialGateway returns a raw connection to the east gateway.
func (f *fixture) dialGateway() (*net.TCPConn, *bufio.Reader) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.EastURL, "http://"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(time.Minute)))
	return connection.(*net.TCPConn), bufio.NewReader(connection)
}

// formatHeader returns the request line and the headers of request.
func (f *fixture) formatHeader(request *http.Request) string {
	request.Header.Set("Content-Length", fmt.Sprint(request.ContentLength))
	text, err := httputil.DumpRequest(request, false)
	require.NoError(f.t, err)
	return string(text)
}

// readRawHeader returns the status line and the headers of the next response, as they were sent.
func readRawHeader(t *testing.T, reader *bufio.Reader) (text string) {
	for !strings.HasSuffix(text, "\r\n\r\n") {
		line, err := reader.ReadString('\n')
		require.NoError(t, err)
		text += line
	}
	return text
}

func testRejectedBodies(t *testing.T, f *fixture) {
	f.putObject("key", []byte("original"))
	for _, size := range []int{9, 3 << 20} {
		data := strings.Repeat("A", size)
		for name, test := range map[string]struct{ value, code string }{
			"Content-Md5":              {"1B2M2Y8AsgTpgAmY7PhCfg==", "BadDigest"},
			"X-Amz-Checksum-Crc32":     {"AAAAAA==", "BadDigest"},
			"X-Amz-Checksum-Crc64nvme": {"AAAAAAAAAAA=", "BadDigest"},
			"X-Amz-Content-Sha256":     {strings.Repeat("0", 64), "XAmzContentSHA256Mismatch"},
		} {
			require.Contains(t, f.requireStatus(400, "PUT", "/key", data, name, test.value).body, test.code)
		}
		chunked := []string{"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer", "x-amz-checksum-crc32", "Content-Encoding", "aws-chunked"}
		chunk := fmt.Sprintf("%x\r\n%s\r\n", size, data)
		require.Contains(t, f.requireStatus(400, "PUT", "/key", chunk+"0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", chunked...).body, "BadDigest")
		require.Contains(t, f.requireStatus(400, "PUT", "/key", chunk, chunked...).body, "IncompleteBody")

		connection, reader := f.dialGateway()
		_, err := io.WriteString(connection, f.formatHeader(f.newSignedRequest("PUT", "/key", data))+data[1:])
		require.NoError(t, err)
		require.NoError(t, connection.CloseWrite())
		require.Contains(t, readRawHeader(t, reader), "HTTP/1.1 400 ")
	}
	f.requireStatus(400, "PUT", "/key", "data", "Content-Md5", "not base64")
	require.Contains(t, f.requireStatus(400, "PUT", "/key", "data", "X-Amz-Meta-Large", strings.Repeat("x", 8<<10)).body, "MetadataTooLarge")
	require.Contains(t, f.requireStatus(400, "PUT", "/"+strings.Repeat("k", 1025), "data").body, "KeyTooLongError")
	require.Contains(t, f.requireStatus(400, "PUT", "/%FF", "data").body, "InvalidURI")

	connection, reader := f.dialGateway()
	_, err := io.WriteString(connection, strings.Replace(f.formatHeader(f.newSignedRequest("PUT", "/key", "")), "Content-Length: 0\r\n", "", 1))
	require.NoError(t, err)
	require.Contains(t, readRawHeader(t, reader), "HTTP/1.1 411 ")
	f.requireObject("key", []byte("original"))
}

// testWireFormat checks what Go's HTTP client hides: 100 Continue and the spelling of headers.
func testWireFormat(t *testing.T, f *fixture) {
	connection, reader := f.dialGateway()
	for _, body := range []string{"", "data", "", "", "data"} {
		_, err := io.WriteString(connection, f.formatHeader(f.newSignedRequest("PUT", "/key", body, "Expect", "100-continue", "X-Amz-Meta-Sample", "7")))
		require.NoError(t, err)
		require.Equal(t, "HTTP/1.1 100 Continue\r\n\r\n", readRawHeader(t, reader))
		_, err = io.WriteString(connection, body)
		require.NoError(t, err)
		require.Contains(t, readRawHeader(t, reader), "\r\nETag: "+computeETag([]byte(body))+"\r\n")
	}
	_, err := io.WriteString(connection, f.formatHeader(f.newSignedRequest("HEAD", "/key", "")))
	require.NoError(t, err)
	require.Regexp(t, `(?s)\r\nX-Amz-Request-Id: [0-9a-f]{16}\r\n.*x-amz-meta-sample: 7\r\n`, readRawHeader(t, reader))

	// A rejected upload is answered without a request for its body.
	_, err = io.WriteString(connection, f.formatHeader(f.newSignedRequest("PUT", "-absent/key", "data", "Expect", "100-continue")))
	require.NoError(t, err)
	require.Contains(t, readRawHeader(t, reader), "HTTP/1.1 404 ")
}

func testUnusualKeys(t *testing.T, f *fixture) {
	keys := []string{"a//b", "a/b", "/a", "//", "a/../b", "..", "./a", "a/", "%", "%2F", "a+b", "a b", " a ", "é", "e\u0301", "日本/😀",
		"<a>&\"'", "a?b=c#d;e", "\x00", "a\x00b", "a\x01\r\n\tb", "\x7f", "a\\b", "\U0010ffff", strings.Repeat("k", 1024)}
	for _, key := range keys {
		f.putObject(key, []byte(key))
	}
	for _, key := range keys {
		f.requireObject(key, []byte(key))
		_, err := f.east.CopyObject(f.ctx, &awss3.CopyObjectInput{Bucket: f.bucket, Key: aws.String("copy"), CopySource: aws.String(*f.bucket + "/" + url.QueryEscape(key))})
		require.NoError(t, err)
		f.requireObject("copy", []byte(key))
	}
	keys = append(keys, "copy")
	slices.Sort(keys)
	require.Equal(t, keys, f.listAllPages(2, "", "", "", 3))
	require.Equal(t, keys, f.listAllPages(1, "", "", "", 3))

	_, err := f.east.CompleteMultipartUpload(f.ctx, f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("a\x00b")}, []byte("parts")))
	require.NoError(t, err)
	f.requireObject("a\x00b", []byte("parts"))
}

func testRangesAndConditions(t *testing.T, f *fixture) {
	data := generateBytes(1, 3<<20)
	f.putObject("key", data)
	for text, span := range map[string][2]int{"0-": {0, 3 << 20}, "4-7": {4, 8}, "-5": {3<<20 - 5, 3 << 20}, "1048570-2097160": {1048570, 2097161}} {
		partial := f.requireStatus(206, "GET", "/key", "", "Range", "bytes="+text, "X-Amz-Checksum-Mode", "ENABLED")
		require.True(t, partial.body == string(data[span[0]:span[1]]), text)
		require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", span[0], span[1]-1, len(data)), partial.header.Get("Content-Range"))
		require.NotContains(t, fmt.Sprint(partial.header), "Checksum")
	}
	require.Equal(t, "bytes */3145728", f.requireStatus(416, "GET", "/key", "", "Range", "bytes=3145728-").header.Get("Content-Range"))

	f.putObject("small", []byte("data"))
	etag, modified := computeETag([]byte("data")), f.requireStatus(200, "HEAD", "/small", "").header.Get("Last-Modified")
	const past = "Fri, 08 Jan 1999 09:00:00 GMT"
	for status, cases := range map[int][][]string{
		200: {{"If-Match", `"x", ` + etag}, {"If-Match", strings.Trim(etag, `"`), "If-Unmodified-Since", past}, {"If-None-Match", `"x"`, "If-Modified-Since", modified},
			{"If-Modified-Since", past}, {"If-Unmodified-Since", modified}, {"Range", "bytes=1-", "If-Range", `"x"`}},
		206: {{"Range", "bytes=1-", "If-Range", etag}},
		304: {{"If-None-Match", etag}, {"If-None-Match", "*"}, {"If-Modified-Since", modified}},
		412: {{"If-Match", `"x"`}, {"If-Unmodified-Since", past}},
	} {
		for _, headers := range cases {
			f.requireStatus(status, "GET", "/small", "", headers...)
			f.requireStatus(status, "HEAD", "/small", "", headers...)
		}
	}
}

// testAbandonedReads hangs up on more streams than the gateway has buffers for, as htslib does with open ranges.
func testAbandonedReads(t *testing.T, f *fixture) {
	data := generateBytes(4, 6<<20)
	f.putObject("key", data)
	client, actual := f.newHTTPClient(f.EastURL), make([]byte, 16)
	for offset := range 600 {
		response, err := client.Do(f.newSignedRequest("GET", "/key", "", "Range", fmt.Sprintf("bytes=%d-", offset)))
		require.NoError(t, err)
		_, err = io.ReadFull(response.Body, actual)
		response.Body.Close()
		require.NoError(t, err)
		require.Equal(t, data[offset:offset+len(actual)], actual)
	}
}

func testMetadataAndTags(t *testing.T, f *fixture) {
	key := aws.String("key")
	_, err := f.newClient(f.startTLSGateway()).PutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: key, Body: strings.NewReader("data"),
		ContentType: aws.String("text/x-vcf"), ContentEncoding: aws.String("gzip"), CacheControl: aws.String("no-store"),
		Metadata: map[string]string{"Sample_ID": "NA  12878", "empty": ""}, Tagging: aws.String("run=a%26b&lane=1")})
	require.NoError(t, err)
	output := f.requireObject("key", []byte("data"))
	require.Equal(t, []any{"text/x-vcf", "gzip", "no-store", int32(2)}, []any{*output.ContentType, *output.ContentEncoding, *output.CacheControl, *output.TagCount})
	require.Equal(t, map[string]string{"sample_id": "NA  12878", "empty": ""}, output.Metadata)
	require.Equal(t, "text/plain", f.requireStatus(200, "GET", "/key?response-content-type=text%2Fplain", "").header.Get("Content-Type"))
	f.requireStatus(400, "GET", "/key?response-content-type=a%0D%0ASet-Cookie%3A%20b", "")

	requireTags := func(expected ...types.Tag) {
		tagging, err := f.west.GetObjectTagging(f.ctx, &awss3.GetObjectTaggingInput{Bucket: f.bucket, Key: key})
		require.NoError(t, err)
		require.ElementsMatch(t, expected, tagging.TagSet)
	}
	requireTags(types.Tag{Key: aws.String("lane"), Value: aws.String("1")}, types.Tag{Key: aws.String("run"), Value: aws.String("a&b")})
	tag := types.Tag{Key: aws.String("<é>"), Value: aws.String("")}
	_, err = f.east.PutObjectTagging(f.ctx, &awss3.PutObjectTaggingInput{Bucket: f.bucket, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{tag}}})
	require.NoError(t, err)
	_, err = f.east.PutObjectTagging(f.ctx, &awss3.PutObjectTaggingInput{Bucket: f.bucket, Key: key, Tagging: &types.Tagging{TagSet: []types.Tag{tag, tag}}})
	requireCode(t, "InvalidTag", err)
	requireTags(tag)
	f.requireStatus(204, "DELETE", "/key?tagging", "")
	requireTags()
	require.Equal(t, output.LastModified, f.requireObject("key", []byte("data")).LastModified)
}

func testConditionalWrites(_ *testing.T, f *fixture) {
	f.requireStatus(404, "PUT", "/key", "first", "If-Match", "*")
	f.requireStatus(200, "PUT", "/key", "first", "If-None-Match", "*")
	f.requireStatus(412, "PUT", "/key", "second", "If-None-Match", "*")
	f.requireStatus(412, "PUT", "/key", "second", "If-None-Match", computeETag([]byte("first")))
	f.requireStatus(200, "PUT", "/key", "first", "If-None-Match", computeETag([]byte("other")))
	f.requireStatus(200, "PUT", "/key", "second", "If-Match", computeETag([]byte("first")))
	f.requireStatus(412, "PUT", "/key", "third", "If-Match", computeETag([]byte("first")))
	f.requireStatus(412, "DELETE", "/key", "", "If-Match", computeETag([]byte("first")))
	f.requireObject("key", []byte("second"))
	f.requireStatus(204, "DELETE", "/key", "", "If-Match", computeETag([]byte("second")))
	f.requireAbsent("key")
	f.requireStatus(204, "DELETE", "/key", "")
}

func testOneCreateOnlyWinner(t *testing.T, f *fixture) {
	codes, start := make([]string, 32), make(chan struct{})
	var writers sync.WaitGroup
	for index := range codes {
		client, data := []*awss3.Client{f.east, f.west}[index%2], []byte(fmt.Sprint("writer ", index))
		var completion *awss3.CompleteMultipartUploadInput
		if index%4 >= 2 {
			completion = f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key")}, data)
			completion.IfNoneMatch = aws.String("*")
		}
		writers.Go(func() {
			var err error
			if <-start; completion != nil {
				_, err = client.CompleteMultipartUpload(f.ctx, completion)
			} else {
				_, err = client.PutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: aws.String("key"), Body: bytes.NewReader(data), IfNoneMatch: aws.String("*")})
			}
			codes[index] = getCode(err)
		})
	}
	close(start)
	writers.Wait()
	require.ElementsMatch(t, append(slices.Repeat([]string{"PreconditionFailed"}, 31), ""), codes)
	f.requireObject("key", []byte(fmt.Sprint("writer ", slices.Index(codes, ""))))
}

func testBatchDeletion(t *testing.T, f *fixture) {
	entries := []types.ObjectIdentifier{{Key: aws.String("kept"), ETag: aws.String(`"other"`)}, {Key: aws.String("kept"), VersionId: aws.String("7")},
		{Key: aws.String("kept"), Size: aws.Int64(1)}, {Key: aws.String(" a&b\r\n")}}
	for len(entries) < 1000 {
		entries = append(entries, types.ObjectIdentifier{Key: aws.String(fmt.Sprint("key-", len(entries)))})
	}
	for _, entry := range entries[2:20] {
		f.putObject(*entry.Key, []byte("data"))
	}
	_, err := f.east.DeleteObjects(f.ctx, &awss3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: append(entries, entries[5])}})
	requireCode(t, "MalformedXML", err)
	f.requireStatus(400, "POST", "?delete", "<Delete><Object><Key>kept</Key></Object></Delete>", "X-Amz-Checksum-Crc32", "AAAAAA==")
	f.requireStatus(400, "POST", "?delete", "<Delete><Object><Key>kept</Key></Object>")

	output, err := f.east.DeleteObjects(f.ctx, &awss3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: entries}})
	require.NoError(t, err)
	require.Len(t, output.Deleted, 997)
	require.Len(t, output.Errors, 3)
	require.Equal(t, "PreconditionFailed", *output.Errors[0].Code)
	require.Equal(t, []string{"kept"}, f.listAllPages(2, "", "", "", 1000))
}

func testCopies(t *testing.T, f *fixture) {
	data, source := generateBytes(2, minPartSize+100), *f.bucket+"/source"
	f.requireStatus(200, "PUT", "/source", string(data), "Content-Type", "text/x-sam", "X-Amz-Meta-Run", "1", "X-Amz-Tagging", "lane=1")
	f.requireStatus(400, "PUT", "/source", "", "X-Amz-Copy-Source", source)
	f.requireStatus(404, "PUT", "/copy", "", "X-Amz-Copy-Source", source+"-absent")
	f.requireStatus(412, "PUT", "/copy", "", "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-None-Match", computeETag(data))
	f.requireStatus(200, "PUT", "/copy", "", "X-Amz-Copy-Source", source, "X-Amz-Meta-Run", "ignored")
	f.requireStatus(412, "PUT", "/copy", "", "X-Amz-Copy-Source", source, "If-None-Match", "*")
	f.requireStatus(200, "PUT", "/replaced", "", "X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Run", "2",
		"X-Amz-Tagging-Directive", "REPLACE", "X-Amz-Checksum-Algorithm", "SHA256")

	completion := f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("rotated"), ChecksumAlgorithm: "CRC32", ChecksumType: "FULL_OBJECT"})
	f.requireStatus(400, "PUT", "/rotated?partNumber=1&uploadId="+*completion.UploadId, "", "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-Range", fmt.Sprint("bytes=0-", len(data)))
	for index, span := range []string{fmt.Sprint("bytes=100-", len(data)-1), "bytes=0-99"} {
		number := aws.Int32(int32(index + 1))
		part, err := f.west.UploadPartCopy(f.ctx, &awss3.UploadPartCopyInput{Bucket: f.bucket, Key: completion.Key, UploadId: completion.UploadId,
			PartNumber: number, CopySource: &source, CopySourceRange: &span})
		require.NoError(t, err)
		completion.MultipartUpload.Parts = append(completion.MultipartUpload.Parts, types.CompletedPart{PartNumber: number, ETag: part.CopyPartResult.ETag})
	}
	_, err := f.east.CompleteMultipartUpload(f.ctx, completion)
	require.NoError(t, err)

	f.requireStatus(204, "DELETE", "/source", "")
	copied, replaced := f.requireObject("copy", data), f.requireObject("replaced", data)
	require.Equal(t, []any{computeETag(data), "text/x-sam", "1", int32(1)}, []any{*copied.ETag, *copied.ContentType, copied.Metadata["run"], *copied.TagCount})
	require.Equal(t, []any{"binary/octet-stream", "2", true, true}, []any{*replaced.ContentType, replaced.Metadata["run"], replaced.TagCount == nil, replaced.ChecksumSHA256 != nil})
	require.NotNil(t, f.requireObject("rotated", slices.Concat(data[100:], data[:100])).ChecksumCRC32)
}
