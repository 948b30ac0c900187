package s3_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/s3"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/pki"
)

const minPartSize = 5 << 20

// fixture is a cluster with an ordinary user and one of their buckets.
type fixture struct {
	*nodetest.Cluster
	t           *testing.T
	ctx         context.Context
	credentials aws.Credentials
	east, west  *awss3.Client
	bucket      *string
}

var fixtureCount atomic.Int64

func newFixture(t *testing.T, cluster *nodetest.Cluster) *fixture {
	name := fmt.Sprintf("test-%d", fixtureCount.Add(1))
	key := cluster.CreateUser(name)
	f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), bucket: &name, credentials: aws.Credentials{AccessKeyID: key.Id, SecretAccessKey: key.Secret}}
	f.east, f.west = f.newClient(cluster.EastURL), f.newClient(cluster.WestURL)
	_, err := f.east.CreateBucket(f.ctx, &awss3.CreateBucketInput{Bucket: f.bucket})
	require.NoError(t, err)
	return f
}

// newHTTPClient connects to endpoint whatever host a request names.
func (f *fixture) newHTTPClient(endpoint string) *http.Client {
	_, address, _ := strings.Cut(endpoint, "://")
	transport := &http.Transport{
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, address)
		},
		TLSClientConfig:    &tls.Config{InsecureSkipVerify: true},
		DisableCompression: true,
	}
	f.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// newClient returns a client with the SDK's default checksums, which never retries.
func (f *fixture) newClient(endpoint string, configure ...func(*awss3.Options)) *awss3.Client {
	return awss3.New(awss3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "lab-1", Retryer: aws.NopRetryer{}, HTTPClient: f.newHTTPClient(endpoint),
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return f.credentials, nil }),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}, configure...)
}

// startTLSGateway serves the east gateway's objects over TLS, where the SDK sends checksums in trailers.
func (f *fixture) startTLSGateway(domains ...string) string {
	objects := f.GetGateway(clustertest.East).Objects
	handler := s3.NewHandler(auth.NewAuthenticator(objects, &pki.KeyIssuer{}), objects, admission.NewController())
	handler.SetDomains(domains)
	server := httptest.NewTLSServer(handler)
	f.t.Cleanup(server.Close)
	return server.URL
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func computeETag(data []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(data)) }

func (f *fixture) putObject(key string, data []byte) {
	f.t.Helper()
	output, err := f.east.PutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: &key, Body: bytes.NewReader(data)})
	require.NoError(f.t, err, "%q", key)
	require.Equal(f.t, computeETag(data), *output.ETag)
}

// requireObject reads key in the west. The SDK verifies the checksum of the response.
func (f *fixture) requireObject(key string, expected []byte) *awss3.GetObjectOutput {
	f.t.Helper()
	output, err := f.west.GetObject(f.ctx, &awss3.GetObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f.t, err, "%q", key)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, actual), "key %q has %d bytes %.40q; expected %d bytes %.40q", key, len(actual), actual, len(expected), expected)
	return output
}

func (f *fixture) requireAbsent(key string) {
	f.t.Helper()
	_, err := f.west.GetObject(f.ctx, &awss3.GetObjectInput{Bucket: f.bucket, Key: &key})
	requireCode(f.t, "NoSuchKey", err)
}

// getCode returns the S3 error code of err, "" for nil, and the text of any other error.
func getCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func requireCode(t *testing.T, expected string, err error) {
	t.Helper()
	require.Equal(t, expected, getCode(err), "%v", err)
}

// newSignedRequest signs a request for path, which follows the bucket. headers alternates names and values.
func (f *fixture) newSignedRequest(method, path, body string, headers ...string) *http.Request {
	return f.newRequestSignedAt(time.Now(), method, path, body, headers...)
}

func (f *fixture) newRequestSignedAt(signedAt time.Time, method, path, body string, headers ...string) *http.Request {
	request, err := http.NewRequest(method, f.EastURL+"/"+*f.bucket+path, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	require.NoError(f.t, signer.SignHTTP(f.ctx, f.credentials, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", "lab-1", signedAt))
	return request
}

// reply is a response that has been read.
type reply struct {
	status int
	header http.Header
	body   string
}

func (f *fixture) sendRequest(request *http.Request) reply {
	f.t.Helper()
	response, err := f.newHTTPClient(f.EastURL).Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return reply{response.StatusCode, response.Header, string(body)}
}

// requireStatus sends a request from newSignedRequest.
func (f *fixture) requireStatus(expected int, method, path, body string, headers ...string) reply {
	f.t.Helper()
	actual := f.sendRequest(f.newSignedRequest(method, path, body, headers...))
	require.Equal(f.t, expected, actual.status, "%s %s %q: %.300s", method, path, headers, actual.body)
	return actual
}

// uploadParts opens an upload, and returns the request that completes it.
func (f *fixture) uploadParts(input awss3.CreateMultipartUploadInput, parts ...[]byte) *awss3.CompleteMultipartUploadInput {
	f.t.Helper()
	input.Bucket = f.bucket
	upload, err := f.east.CreateMultipartUpload(f.ctx, &input)
	require.NoError(f.t, err)
	list := new(types.CompletedMultipartUpload)
	for index, data := range parts {
		number := aws.Int32(int32(index + 1))
		part, err := []*awss3.Client{f.west, f.east}[index%2].UploadPart(f.ctx, &awss3.UploadPartInput{Bucket: f.bucket, Key: input.Key,
			UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(data), ChecksumAlgorithm: input.ChecksumAlgorithm})
		require.NoError(f.t, err)
		list.Parts = append(list.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32,
			ChecksumCRC32C: part.ChecksumCRC32C, ChecksumCRC64NVME: part.ChecksumCRC64NVME, ChecksumSHA256: part.ChecksumSHA256})
	}
	return &awss3.CompleteMultipartUploadInput{Bucket: f.bucket, Key: input.Key, UploadId: upload.UploadId, MultipartUpload: list}
}

// TestAPI runs the tests that inject no fault on one cluster, each as a user of its own.
func TestAPI(t *testing.T) {
	t.Parallel()
	cluster := nodetest.New(t, nodetest.Options{ShardCount: 3})
	for name, test := range map[string]func(*testing.T, *fixture){
		"buckets":                testBuckets,
		"user isolation":         testUserIsolation,
		"reserved keys":          testReservedKeys,
		"S3 is never the API":    testS3RequestsNeverCallTheAPI,
		"names in API paths":     testNamesStayOnePathSegment,
		"shared bucket's host":   testSharedBucketInUnknownDomain,
		"dotted bucket host":     testDottedBucketInUnknownDomain,
		"copy source encoding":   testCopySourceEncoding,
		"failed condition":       testFailedConditionIsNamed,
		"error details":          testErrorDetails,
		"weak ETags":             testWeakETags,
		"copy onto itself":       testCopyOntoItself,
		"closed client":          testClosedClientIsNoOutage,
		"composite copy":         testCopyOfCompositeChecksum,
		"modification time":      testListingAndHeadAgreeOnTheTime,
		"echoed prefix":          testEchoedPrefix,
		"virtual hosts":          testVirtualHosts,
		"unimplemented features": testUnimplementedFeatures,
		"presigned URLs":         testPresignedURLs,
		"checksum algorithms":    testChecksumAlgorithms,
		"stalled uploads":        testStalledUploads,
		"too many tags":          testDocumentWithTooManyTags,
		"rejected bodies":        testRejectedBodies,
		"wire format":            testWireFormat,
		"unusual keys":           testUnusualKeys,
		"ranges and conditions":  testRangesAndConditions,
		"abandoned reads":        testAbandonedReads,
		"metadata and tags":      testMetadataAndTags,
		"conditional writes":     testConditionalWrites,
		"batch deletion":         testBatchDeletion,
		"copies":                 testCopies,
		"object listings":        testObjectListings,
		"upload listings":        testUploadListings,
		"multipart checksums":    testMultipartChecksums,
		"rejected completions":   testRejectedCompletions,
		"completion races":       testCompletionRaces,
		"versions":               testVersions,
		"suspended versioning":   testSuspendedVersioning,
		"version listings":       testVersionListings,
		"version permissions":    testVersionPermissions,
		"lifecycle":              testLifecycle,
		"abandoned attempts":     testAbandonedAttemptsChangeNothing,
		"abandoned parts":        testAbandonedMultipartAttempts,
		"abandoned bucket calls": testAbandonedBucketAttempts,
		"applied attempts":       testRetryFindsEarlierAttempt,
		"resent writes":          testResendAfterAnotherWrite,
		"delayed without an ID":  testDelayedRequestsWithoutAStableID,
		"refused duplicates":     testOriginalOfARefusedDuplicate,
		"one key twice":          testBatchDeletionOfOneKeyTwice,
		"retried copy":           testRetriedCopyHasNoWrongChecksum,
		"source of a retry":      testRetriedCopyNamesItsSourceVersion,
		"retry without a bucket": testAppliedWriteIsNotRefusedAfterItsBucket,
		"overtaken batch":        testPartlyOvertakenBatchDeletion,
		"delayed when suspended": testDelayedRequestKeepsTheNullVersion,
		"skewed clocks":          testSkewedClocksWithoutAnID,
		"recreated bucket":       testLateAttemptsInARecreatedBucket,
		"resent map changes":     testResentMapChanges,
		"header with a tab":      testHeaderWithATab,
		"resend at the quota":    testResendUnderAFullQuota,
		"refused first attempts": testDuplicateOfARefusedFirstAttemptChangesNothing,
		"resent version delete":  testResentDeleteOfAVersionGetsItsOutcome,
		"damaged retries":        testRetryAfterDamagedBody,
		"conditional retries":    testConditionalRetryAfterAnotherWrite,
		"one create-only winner": testOneCreateOnlyWinner,
	} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, cluster)) })
	}
}
