package s3_test

import (
	"fmt"
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/s3"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/pki"
)

const versionIDHeader = "X-Amz-Version-Id"

func (f *fixture) setVersioning(status types.BucketVersioningStatus) {
	_, err := f.west.PutBucketVersioning(f.ctx, &awss3.PutBucketVersioningInput{Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
	require.NoError(f.t, err)
	output, err := f.east.GetBucketVersioning(f.ctx, &awss3.GetBucketVersioningInput{Bucket: f.bucket})
	require.NoError(f.t, err)
	require.Equal(f.t, status, output.Status)
}

func (f *fixture) putVersion(key, content string) string {
	return f.requireStatus(200, "PUT", "/"+key, content).header.Get(versionIDHeader)
}

// describeVersions returns KEY=CONTENT for each version and KEY- for each delete marker.
func (f *fixture) describeVersions() (entries []string) {
	for version, err := range f.connectAPI().ListVersions(f.ctx, *f.bucket, client.ListOptions{}) {
		require.NoError(f.t, err)
		if version.IsDeleteMarker {
			entries = append(entries, version.Key+"-")
		} else {
			entries = append(entries, version.Key+"="+f.requireStatus(200, "GET", "/"+version.Key+"?versionId="+version.VersionID, "").body)
		}
	}
	return entries
}

// A commit takes a round trip between the sites, so the keep-alive status precedes it.
func TestSlowCopyAndCompletionNameTheirVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{ShardCount: 1, RoundTrip: 100 * time.Millisecond}))
	f.setVersioning(types.BucketVersioningStatusEnabled)
	objects := f.GetGateway(clustertest.East).Objects
	handler := s3.NewHandler(auth.NewAuthenticator(objects, &pki.KeyIssuer{}), objects, admission.NewController())
	handler.SetKeepAliveDelay(time.Millisecond)
	server := httptest.NewServer(handler)
	defer server.Close()
	slow := f.newClient(server.URL)

	completed, err := slow.CompleteMultipartUpload(f.ctx, f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key")}, []byte("parts")))
	require.NoError(t, err)
	require.Equal(t, f.requireObject("key", []byte("parts")).VersionId, completed.VersionId)
	for _, algorithm := range []types.ChecksumAlgorithm{"", types.ChecksumAlgorithmSha1} {
		copied, err := slow.CopyObject(f.ctx, &awss3.CopyObjectInput{Bucket: f.bucket, Key: aws.String("copy"), CopySource: aws.String(*f.bucket + "/key"), ChecksumAlgorithm: algorithm})
		require.NoError(t, err)
		require.Equal(t, f.requireObject("copy", []byte("parts")).VersionId, copied.VersionId)
	}

	// The retry of an applied copy must not announce a version of its own.
	retried := f.newCall("PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/key")
	expected := retried.requireAttempt(1, 200).header.Get(versionIDHeader)
	current := f.newCall("PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/key")
	currentID := current.requireAttempt(1, 200).header.Get(versionIDHeader)
	f.EastURL = server.URL
	for number := 2; number <= 3; number++ {
		for versionID, actual := range map[string]reply{expected: retried.sendAttempt(number), currentID: current.sendAttempt(number)} {
			require.Contains(t, actual.body, "<CopyObjectResult")
			require.Equal(t, versionID, actual.header.Get(versionIDHeader))
		}
	}
	unapplied := f.newCall("PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/key").requireAttempt(2, 200)
	require.Contains(t, unapplied.body, "<CopyObjectResult")
	require.Equal(t, *f.requireObject("copy", []byte("parts")).VersionId, unapplied.header.Get(versionIDHeader))
	require.Len(t, f.describeVersions(), 6)
	isKeptAlive := unapplied.header.Get("Content-Length") == ""
	require.Equal(t, isKeptAlive, unapplied.header.Get("X-Accel-Buffering") == "no", "a proxy may hold the keep-alive whitespace")
}

func testVersions(t *testing.T, f *fixture) {
	require.Empty(t, f.putVersion("key", "old"))
	f.setVersioning(types.BucketVersioningStatusEnabled)
	first := f.putVersion("key", "first")
	completed, err := f.west.CompleteMultipartUpload(f.ctx, f.uploadParts(awss3.CreateMultipartUploadInput{Key: aws.String("key")}, []byte("parts")))
	require.NoError(t, err)
	require.Equal(t, *completed.VersionId, *f.requireObject("key", []byte("parts")).VersionId)
	copied, err := f.east.CopyObject(f.ctx, &awss3.CopyObjectInput{Bucket: f.bucket, Key: aws.String("key"), CopySource: aws.String(*f.bucket + "/key?versionId=" + first)})
	require.NoError(t, err)
	require.Equal(t, []string{first, *copied.VersionId}, []string{*copied.CopySourceVersionId, *f.requireObject("key", []byte("first")).VersionId})

	f.requireStatus(200, "PUT", "/key?tagging&versionId="+first, "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
	require.Contains(t, f.requireStatus(200, "GET", "/key?tagging&versionId="+first, "").body, "<Key>a</Key>")
	require.NotContains(t, f.requireStatus(200, "GET", "/key?tagging", "").body, "<Key>a</Key>")
	require.Contains(t, f.requireStatus(200, "GET", "/key?attributes&versionId=null", "", "X-Amz-Object-Attributes", "ObjectSize").body, "<ObjectSize>3<")

	marker := f.requireStatus(204, "DELETE", "/key", "").header.Get(versionIDHeader)
	require.Equal(t, "true", f.requireStatus(404, "HEAD", "/key", "").header.Get("X-Amz-Delete-Marker"))
	require.Equal(t, "false", f.requireStatus(404, "HEAD", "/never-written", "").header.Get("X-Amz-Delete-Marker"))
	f.requireStatus(405, "GET", "/key?versionId="+marker, "")
	f.requireStatus(405, "DELETE", "/key?tagging&versionId="+marker, "")
	f.requireStatus(400, "PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/key?versionId="+marker)
	f.requireStatus(404, "PUT", "/key", "new", "If-Match", "*")
	f.requireStatus(412, "DELETE", "/key", "", "If-Match", "*")
	f.requireStatus(400, "GET", "/key?versionId=7", "")
	require.Contains(t, f.requireStatus(404, "GET", "/other?versionId="+first, "").body, "NoSuchVersion")
	require.Empty(t, f.listAllPages(2, "", "", "", 10))
	f.requireStatus(409, "DELETE", "", "")
	require.Equal(t, []string{"key-", "key=first", "key=parts", "key=first", "key=old"}, f.describeVersions())

	for _, step := range [][2]string{{marker, "first"}, {*copied.VersionId, "parts"}, {first, "parts"}, {first, "parts"}, {*completed.VersionId, "old"}} {
		f.requireStatus(204, "DELETE", "/key?versionId="+step[0], "")
		f.requireObject("key", []byte(step[1]))
	}
	output, err := f.east.DeleteObjects(f.ctx, &awss3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: aws.String("absent")}, {Key: aws.String("key"), VersionId: aws.String("null")}}}})
	require.NoError(t, err)
	f.requireStatus(409, "DELETE", "", "")
	require.NoError(t, f.connectAPI().DeleteVersion(f.ctx, *f.bucket, "absent", *output.Deleted[0].DeleteMarkerVersionId))
	f.requireStatus(204, "DELETE", "", "")
}

func testSuspendedVersioning(t *testing.T, f *fixture) {
	f.putVersion("key", "old")
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.putVersion("key", "kept")
	f.setVersioning(types.BucketVersioningStatusSuspended)
	require.Empty(t, f.putVersion("key", "null"))
	require.Equal(t, []string{"key=null", "key=kept"}, f.describeVersions())
	require.Equal(t, "null", f.requireStatus(204, "DELETE", "/key", "").header.Get(versionIDHeader))
	require.Equal(t, []string{"key-", "key=kept"}, f.describeVersions())
	f.requireStatus(200, "PUT", "/key", "created", "If-None-Match", "*")
	require.Equal(t, []string{"key=created", "key=kept"}, f.describeVersions())
}

// testVersionListings also deletes each page before it asks for the next.
func testVersionListings(t *testing.T, f *fixture) {
	f.setVersioning(types.BucketVersioningStatusEnabled)
	var expected []string
	for _, key := range []string{"z", "dir/b", "dir/a", "a", "a", "a", "a"} {
		expected = append(expected, f.putVersion(key, "data"))
	}
	expected = slices.Replace(expected, 1, 3, "dir/")
	slices.Reverse(expected)
	middle, err := f.west.ListObjectVersions(f.ctx, &awss3.ListObjectVersionsInput{Bucket: f.bucket, KeyMarker: aws.String("a"), VersionIdMarker: &expected[1]})
	require.NoError(t, err)
	require.Equal(t, expected[2], *middle.Versions[0].VersionId)

	var actual []string
	pages := awss3.NewListObjectVersionsPaginator(f.west, &awss3.ListObjectVersionsInput{Bucket: f.bucket, Delimiter: aws.String("/"), MaxKeys: aws.Int32(1)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(f.ctx)
		require.NoError(t, err)
		for _, prefix := range page.CommonPrefixes {
			actual = append(actual, *prefix.Prefix)
		}
		for _, version := range page.Versions {
			if actual = append(actual, *version.VersionId); !*version.IsLatest {
				f.requireStatus(204, "DELETE", "/"+*version.Key+"?versionId="+*version.VersionId, "")
			}
		}
	}
	require.Equal(t, expected, actual)
}

func testVersionPermissions(t *testing.T, f *fixture) {
	f.setVersioning(types.BucketVersioningStatusEnabled)
	writer := f.withNewUser("version-writer")
	require.NoError(t, f.connectAPI().PutGrant(f.ctx, api.Grant{Bucket: *f.bucket, User: "version-writer", Permission: "write"}))
	versionID := writer.putVersion("key", "data")
	writer.requireStatus(204, "DELETE", "/key", "")
	writer.requireStatus(403, "DELETE", "/key?versionId="+versionID, "")
	require.Contains(t, writer.requireStatus(200, "POST", "?delete", "<Delete><Object><Key>key</Key><VersionId>"+versionID+"</VersionId></Object></Delete>").body, "AccessDenied")
	writer.requireStatus(403, "PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
	writer.requireStatus(403, "PUT", "?lifecycle", formatLifecycle("<Filter/>"+expireAfterOneDay))
	writer.requireStatus(403, "DELETE", "?lifecycle", "")
	require.Equal(t, []string{"key-", "key=data"}, writer.describeVersions())
}

const expireAfterOneDay = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"

func formatLifecycle(rule string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + rule + "</Rule></LifecycleConfiguration>"
}

func testLifecycle(t *testing.T, f *fixture) {
	f.setVersioning(types.BucketVersioningStatusEnabled)
	newRule := func(prefix string, status types.ExpirationStatus, newerCount *int32) types.LifecycleRule {
		return types.LifecycleRule{
			ID: &prefix, Status: status, Filter: &types.LifecycleRuleFilter{Prefix: &prefix},
			NoncurrentVersionExpiration:    &types.NoncurrentVersionExpiration{NoncurrentDays: aws.Int32(3), NewerNoncurrentVersions: newerCount},
			Expiration:                     &types.LifecycleExpiration{ExpiredObjectDeleteMarker: aws.Bool(true)},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: aws.Int32(3)},
		}
	}
	rules := []types.LifecycleRule{newRule("all", "Enabled", nil), newRule("most", "Enabled", aws.Int32(1)), newRule("none", "Disabled", nil)}
	_, err := f.east.PutBucketLifecycleConfiguration(f.ctx, &awss3.PutBucketLifecycleConfigurationInput{Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}})
	require.NoError(t, err)
	for rule, status := range map[string]int{
		"<Filter/><Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>":          501,
		"<Filter/><Transition/>" + expireAfterOneDay:                                   501,
		"<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>" + expireAfterOneDay: 501,
		"<Filter><Prefix>a</Prefix><Prefix/></Filter>" + expireAfterOneDay:             400,
		"<Filter/><NoncurrentVersionExpiration/>":                                      400,
		expireAfterOneDay: 400,
		"<Filter/>":       400,
	} {
		f.requireStatus(status, "PUT", "?lifecycle", formatLifecycle(rule))
	}
	stored, err := f.west.GetBucketLifecycleConfiguration(f.ctx, &awss3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, rules, stored.Rules)

	start := time.Now()
	for _, key := range []string{"all", "all-deleted", "most", "none"} {
		f.putVersion(key, "1")
		f.putVersion(key, "2")
	}
	f.requireStatus(204, "DELETE", "/all-deleted", "")
	f.requireStatus(204, "DELETE", "/most", "")
	expiring, kept := f.openUpload("all"), f.openUpload("none")
	applyRules := func(now time.Time) {
		objects := f.GetGateway(clustertest.East).Objects
		for shardID := range objects.Metadata.GetShardCount() {
			require.NoError(t, maintenance.ApplyLifecycle(f.ctx, objects, shardID, now))
		}
	}
	applyRules(start.Add(71 * time.Hour))
	require.Len(t, f.describeVersions(), 10)
	f.requireStatus(200, "GET", "/all?uploadId="+expiring, "")
	applyRules(time.Now().Add(96 * time.Hour))
	require.Equal(t, []string{"all=2", "most-", "most=2", "none=2", "none=1"}, f.describeVersions())
	f.requireStatus(404, "GET", "/all?uploadId="+expiring, "")
	f.requireStatus(200, "GET", "/none?uploadId="+kept, "")
	f.requireStatus(204, "DELETE", "?lifecycle", "")
	f.requireStatus(404, "GET", "?lifecycle", "")
}

func TestStaleAndConcurrentWritersKeepEveryVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{}))
	f.putVersion("overwritten", "old")
	f.putVersion("deleted", "old")
	objects := f.GetGateway(clustertest.East).Objects
	staleBucket := objects.Member.GetMap().GetBucket(*f.bucket)
	f.setVersioning(types.BucketVersioningStatusEnabled)
	require.NoError(t, objects.DeleteObject(f.ctx, staleBucket, "deleted", nil))
	writer := objects.NewWriter(f.ctx, staleBucket, "overwritten", object.WriteOptions{})
	defer writer.Close()
	_, err := io.WriteString(writer, "new")
	require.NoError(t, err)
	version, err := writer.CommitObject(nil, nil)
	require.NoError(t, err)
	require.Equal(t, version.VersionId, *f.requireObject("overwritten", []byte("new")).VersionId)
	require.Equal(t, []string{"deleted-", "deleted=old", "overwritten=new", "overwritten=old"}, f.describeVersions())

	versionIDs := make([]string, 64)
	var writers sync.WaitGroup
	for index := range versionIDs {
		writers.Go(func() {
			output, err := []*awss3.Client{f.east, f.west}[index%2].PutObject(f.ctx, &awss3.PutObjectInput{Bucket: f.bucket, Key: aws.String("hot"), Body: strings.NewReader(fmt.Sprint(index))})
			if assert.NoError(t, err) {
				versionIDs[index] = *output.VersionId
			}
		})
	}
	writers.Wait()
	_, err = maintenance.Collect(f.ctx, objects, false)
	require.NoError(t, err)
	for index, versionID := range versionIDs {
		require.Equal(t, fmt.Sprint(index), f.requireStatus(200, "GET", "/hot?versionId="+versionID, "").body)
	}
	usage, _, err := objects.Metadata.GetUsage(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, []int64{2 + 63, 3*3 + 10 + 2*54}, []int64{usage[staleBucket.Id].NoncurrentCount, usage[staleBucket.Id].GetTotalBytes()})
}

// The first step of PutBucketVersioning is all that a gateway does if it then fails.
func TestReportedVersioningIsInForce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{ShardCount: 2}))
	f.putObject("key", []byte("old"))
	objects := f.GetGateway(clustertest.West).Objects
	staleBucket, err := objects.ResolveBucket(f.ctx, *f.bucket)
	require.NoError(t, err)
	_, err = objects.Member.SetVersioning(f.ctx, staleBucket.Id, clusterpb.Versioning_VERSIONING_ENABLED)
	require.NoError(t, err)
	require.Contains(t, f.requireStatus(200, "GET", "?versioning", "").body, "Enabled")

	writer := objects.NewWriter(f.ctx, staleBucket, "key", object.WriteOptions{SizeHint: -1})
	defer writer.Close()
	_, err = writer.Write([]byte("new"))
	require.NoError(t, err)
	_, err = writer.CommitObject(nil, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"key=new", "key=old"}, f.describeVersions())
}

func TestLifecycleRulesOverTheOwnersLimitAreABadRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{}))
	member := f.GetGateway(clustertest.East).Objects.Member
	rule := &clusterpb.LifecycleRule{Prefix: strings.Repeat("x", 1<<20-16)}
	for index := range 4 {
		bucket, err := member.CreateBucket(f.ctx, fmt.Sprint("rules-", index), member.GetMap().GetBucket(*f.bucket).OwnerId)
		require.NoError(t, err)
		_, err = member.SetLifecycle(f.ctx, bucket.Id, []*clusterpb.LifecycleRule{rule})
		require.NoError(t, err)
	}
	body := formatLifecycle("<Filter><Prefix>" + strings.Repeat("x", 100) + "</Prefix></Filter>" + expireAfterOneDay)
	require.Contains(t, f.requireStatus(400, "PUT", "?lifecycle", body).body, "the limit is")
}
