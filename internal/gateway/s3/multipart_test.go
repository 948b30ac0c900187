package s3_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func testMultipartChecksums(t *testing.T, f *fixture) {
	parts := [][]byte{generateBytes(1, minPartSize+17), generateBytes(2, minPartSize), generateBytes(3, 11)}
	whole := slices.Concat(parts...)
	md5s, sha256s := md5.New(), sha256.New()
	for _, part := range parts {
		md5Sum, sha256Sum := md5.Sum(part), sha256.Sum256(part)
		md5s.Write(md5Sum[:])
		sha256s.Write(sha256Sum[:])
	}
	etag := fmt.Sprintf(`"%x-3"`, md5s.Sum(nil))
	for _, test := range []struct {
		algorithm    types.ChecksumAlgorithm
		checksumType types.ChecksumType
		// validated is the algorithm with which the SDK verifies the whole download.
		validated []string
	}{
		{"", "", []string{"CRC64NVME"}},
		{"CRC32C", "FULL_OBJECT", []string{"CRC32C"}},
		{"SHA256", "COMPOSITE", nil},
	} {
		completion := f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key"), ChecksumAlgorithm: test.algorithm,
			ChecksumType: test.checksumType, Metadata: map[string]string{"run": "7"}}, parts...)
		completion.MultipartUpload.Parts[0].ETag = aws.String(strings.Trim(computeETag(parts[0]), `"`))
		completion.MpuObjectSize = aws.Int64(int64(len(whole)))
		completed, err := f.west.CompleteMultipartUpload(f.ctx, completion)
		require.NoError(t, err)
		output := f.requireObject("key", whole)
		validation, _ := awss3.GetChecksumValidationMetadata(output.ResultMetadata)
		require.Equal(t, []any{etag, etag, "7", test.validated}, []any{*completed.ETag, *output.ETag, output.Metadata["run"], validation.AlgorithmsUsed})
	}

	second := f.requireStatus(206, "GET", "/key?partNumber=2", "", "X-Amz-Checksum-Mode", "ENABLED")
	require.True(t, second.body == string(parts[1]))
	require.Equal(t, "3", second.header.Get("X-Amz-Mp-Parts-Count"))
	partDigest := sha256.Sum256(parts[1])
	require.Equal(t, base64.StdEncoding.EncodeToString(partDigest[:]), second.header.Get("X-Amz-Checksum-Sha256"))
	f.requireStatus(400, "GET", "/key?partNumber=4", "")

	attributes, err := f.west.GetObjectAttributes(f.ctx, &awss3.GetObjectAttributesInput{Bucket: f.bucket, Key: aws.String("key"),
		ObjectAttributes: types.ObjectAttributesEtag.Values(), PartNumberMarker: aws.String("2")})
	require.NoError(t, err)
	require.Equal(t, base64.StdEncoding.EncodeToString(sha256s.Sum(nil)), *attributes.Checksum.ChecksumSHA256)
	require.Equal(t, []any{int64(len(whole)), int32(3), int64(11)}, []any{*attributes.ObjectSize, *attributes.ObjectParts.TotalPartsCount, *attributes.ObjectParts.Parts[0].Size})
}

func testRejectedCompletions(t *testing.T, f *fixture) {
	f.putObject("key", []byte("original"))
	valid := f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key"), ChecksumAlgorithm: "CRC32", ChecksumType: "FULL_OBJECT"}, []byte("one"), []byte("two"))
	first, second := valid.MultipartUpload.Parts[0], valid.MultipartUpload.Parts[1]
	type input = awss3.CompleteMultipartUploadInput
	complete := func(request input, parts ...types.CompletedPart) error {
		request.Bucket, request.Key, request.UploadId, request.MultipartUpload = f.bucket, valid.Key, valid.UploadId, &types.CompletedMultipartUpload{Parts: parts}
		_, err := f.west.CompleteMultipartUpload(f.ctx, &request)
		return err
	}
	requireCode(t, "MalformedXML", complete(input{}))
	requireCode(t, "EntityTooSmall", complete(input{}, first, second))
	requireCode(t, "InvalidPartOrder", complete(input{}, second, first))
	requireCode(t, "InvalidPart", complete(input{}, types.CompletedPart{PartNumber: aws.Int32(3), ETag: second.ETag}))
	requireCode(t, "InvalidPart", complete(input{}, types.CompletedPart{PartNumber: first.PartNumber, ETag: second.ETag}))
	requireCode(t, "InvalidPart", complete(input{}, types.CompletedPart{PartNumber: first.PartNumber, ETag: first.ETag, ChecksumCRC32: second.ChecksumCRC32}))
	requireCode(t, "BadDigest", complete(input{ChecksumCRC32: first.ChecksumCRC32}, second))
	requireCode(t, "InvalidRequest", complete(input{MpuObjectSize: aws.Int64(4)}, second))
	requireCode(t, "PreconditionFailed", complete(input{IfNoneMatch: aws.String("*")}, second))
	f.requireObject("key", []byte("original"))

	require.NoError(t, complete(input{ChecksumCRC32: second.ChecksumCRC32}, second))
	f.requireObject("key", []byte("two"))
	f.putObject("key", []byte("newer"))
	require.NoError(t, complete(input{}, second))
	requireCode(t, "NoSuchUpload", complete(input{}, first))
	f.requireStatus(404, "PUT", "/key?partNumber=1&uploadId="+*valid.UploadId, "late")
	f.requireStatus(404, "PUT", "/key?partNumber=1&uploadId=", "late")
	f.requireObject("key", []byte("newer"))
}

// testCompletionRaces races two completions with an abort or a re-sent part.
func testCompletionRaces(t *testing.T, f *fixture) {
	for round := range 16 {
		key, data := fmt.Sprint("key-", round), generateBytes(byte(round), []int{1000, 1<<20 + 1}[round/2%2])
		completion := f.uploadParts(awss3.CreateMultipartUploadInput{Key: &key}, data)
		var codes, etags [2]string
		var rivalErr error
		var racers sync.WaitGroup
		for index, client := range []*awss3.Client{f.east, f.west} {
			racers.Go(func() {
				output, err := client.CompleteMultipartUpload(f.ctx, completion)
				if codes[index] = getCode(err); err == nil {
					etags[index] = *output.ETag
				}
			})
		}
		aborts := round%2 == 0
		if aborts {
			_, rivalErr = f.west.AbortMultipartUpload(f.ctx, &awss3.AbortMultipartUploadInput{Bucket: f.bucket, Key: &key, UploadId: completion.UploadId})
		} else {
			_, rivalErr = f.west.UploadPart(f.ctx, &awss3.UploadPartInput{Bucket: f.bucket, Key: &key, UploadId: completion.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(data)})
		}
		racers.Wait()
		require.Contains(t, []string{"", "NoSuchUpload"}, getCode(rivalErr))
		if aborts && rivalErr == nil {
			require.Equal(t, [2]string{"NoSuchUpload", "NoSuchUpload"}, codes)
			f.requireAbsent(key)
			continue
		}
		require.Equal(t, [2]string{}, codes)
		etag := *f.requireObject(key, data).ETag
		require.Equal(t, [2]string{etag, etag}, etags)
	}
}
