package s3_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

const (
	modeHeader   = "X-Amz-Object-Lock-Mode"
	dateHeader   = "X-Amz-Object-Lock-Retain-Until-Date"
	holdHeader   = "X-Amz-Object-Lock-Legal-Hold"
	bypassHeader = "X-Amz-Bypass-Governance-Retention"
	distantDate  = "2140-01-01T00:00:00.000Z"
	day          = 24 * time.Hour
)

func formatLockConfiguration(retention string) string {
	if retention != "" {
		retention = "<Rule><DefaultRetention>" + retention + "</DefaultRetention></Rule>"
	}
	return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" + retention + "</ObjectLockConfiguration>"
}

func (f *fixture) enableLock(retention string) {
	f.setVersioning(types.BucketVersioningStatusEnabled)
	f.requireStatus(200, "PUT", "?object-lock", formatLockConfiguration(retention))
}

func (f *fixture) applyLifecycle(age time.Duration) {
	objects := f.GetGateway(clustertest.East).Objects
	for shardID := range objects.Metadata.GetShardCount() {
		require.NoError(f.t, maintenance.ApplyLifecycle(f.ctx, objects, shardID, time.Now().Add(age)))
	}
}

func TestLocksAndExpiry(t *testing.T) {
	t.Parallel()
	// Each test has its own cluster, because applyLifecycle covers all buckets.
	for name, test := range map[string]func(*testing.T, *fixture){
		"configuration":     testLockConfiguration,
		"default retention": testDefaultRetention,
		"requested locks":   testRequestedLocks,
		"lifecycle":         testLifecycleSparesLockedVersions,
		"expiration":        testExpiration,
		"resumed scan":      testExpirationResumesAtItsCursor,
		"read-only key":     testReadOnlyKey,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newFixture(t, nodetest.New(t, nodetest.Options{ShardCount: 1})))
		})
	}
}

func testLockConfiguration(t *testing.T, f *fixture) {
	f.requireStatus(404, "GET", "?object-lock", "")
	f.requireStatus(409, "PUT", "?object-lock", formatLockConfiguration(""))
	f.requireStatus(400, "PUT", "/key", "data", holdHeader, "ON")
	f.enableLock("")
	for _, retention := range []string{
		"<Mode>GOVERNANCE</Mode>", "<Days>1</Days>", "<Mode>GOVERNANCE</Mode><Days>1</Days><Years>1</Years>",
		"<Mode>GOVERNANCE</Mode><Days>0</Days>", "<Mode>COMPLIANCE</Mode><Years>101</Years>",
	} {
		f.requireStatus(400, "PUT", "?object-lock", formatLockConfiguration(retention))
	}
	f.requireStatus(409, "PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
	for _, headers := range [][]string{
		{modeHeader, "COMPLIANCE"}, {dateHeader, distantDate}, {holdHeader, "on"},
		{modeHeader, "COMPLIANCE", dateHeader, "2001-01-01T00:00:00Z"},
	} {
		f.requireStatus(400, "PUT", "/key", "data", headers...)
	}
	f.requireStatus(501, "PUT", "/key?partNumber=1&uploadId="+f.openUpload("key"), "data", holdHeader, "ON")
	require.Empty(t, f.describeVersions())

	f.bucket = new(*f.bucket + "-new")
	f.requireStatus(200, "PUT", "", "", "X-Amz-Bucket-Object-Lock-Enabled", "true")
	require.Contains(t, f.requireStatus(200, "GET", "?versioning", "").body, "Enabled")
	f.requireStatus(200, "GET", "?object-lock", "")
}

func testDefaultRetention(t *testing.T, f *fixture) {
	f.putVersion("earlier", "data")
	objects := f.GetGateway(clustertest.West).Objects
	staleBucket, err := objects.ResolveBucket(f.ctx, *f.bucket)
	require.NoError(t, err)
	f.enableLock("<Mode>COMPLIANCE</Mode><Days>2</Days>")
	f.putVersion("put", "data")
	f.requireStatus(200, "PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/earlier")
	_, err = f.west.CompleteMultipartUpload(f.ctx, f.uploadParts(awss3.CreateMultipartUploadInput{Key: new("parts")}, []byte("data")))
	require.NoError(t, err)
	require.NoError(t, objects.DeleteObject(f.ctx, staleBucket, "absent", nil))
	for _, key := range []string{"put", "copy", "parts"} {
		header := f.requireStatus(200, "HEAD", "/"+key, "").header
		date, err := time.Parse(time.RFC3339, header.Get(dateHeader))
		require.NoError(t, err, key)
		assert.WithinDuration(t, time.Now().Add(2*day), date, time.Minute, key)
		path := "/" + key + "?versionId=" + header.Get(versionIDHeader)
		assert.Contains(t, f.requireStatus(403, "DELETE", path, "", bypassHeader, "true").body, "compliance mode until")
		f.requireStatus(204, "DELETE", "/"+key, "")
		f.requireStatus(200, "GET", path, "")
	}
	f.requireStatus(404, "GET", "/earlier?retention", "")
	f.requireStatus(204, "DELETE", "/earlier?versionId=null", "")
	f.requireStatus(409, "DELETE", "", "")
}

func testRequestedLocks(t *testing.T, f *fixture) {
	f.enableLock("")
	putLocked := func(headers ...string) (path string) {
		return "/key?versionId=" + f.requireStatus(200, "PUT", "/key", "data", headers...).header.Get(versionIDHeader)
	}
	endTime := time.Now().Add(3 * time.Second)
	brief := putLocked(modeHeader, "COMPLIANCE", dateHeader, endTime.Format(time.RFC3339Nano))
	governed := putLocked(modeHeader, "GOVERNANCE", dateHeader, distantDate, holdHeader, "ON")
	assert.Contains(t, f.requireStatus(200, "GET", "/key?retention", "").body, distantDate)
	f.requireStatus(200, "PUT", "/copy", "", "X-Amz-Copy-Source", *f.bucket+"/key")
	assert.Empty(t, f.requireStatus(200, "HEAD", "/copy", "").header.Get(modeHeader))

	writer := f.withNewUser("writer")
	require.NoError(t, f.connectAPI().PutGrant(f.ctx, api.Grant{Bucket: *f.bucket, User: "writer", Permission: "write"}))
	const release = "<LegalHold><Status>OFF</Status></LegalHold>"
	writer.requireStatus(403, "PUT", "/key?legal-hold", release)
	writer.requireStatus(403, "PUT", "/key?retention", "<Retention/>", bypassHeader, "true")
	writer.requireStatus(403, "PUT", "/key", "data", holdHeader, "ON")
	writer.requireStatus(403, "PUT", "?object-lock", formatLockConfiguration(""))

	f.requireStatus(403, "DELETE", governed, "", bypassHeader, "true")
	f.requireStatus(200, "PUT", governed+"&legal-hold", release)
	writer.requireStatus(403, "DELETE", governed, "", bypassHeader, "true")
	f.requireStatus(403, "DELETE", governed, "")
	f.requireStatus(204, "DELETE", governed, "", bypassHeader, "true")
	time.Sleep(time.Until(endTime.Add(2 * time.Millisecond)))
	f.requireStatus(204, "DELETE", brief, "")
}

func testLifecycleSparesLockedVersions(t *testing.T, f *fixture) {
	f.enableLock("")
	f.requireStatus(200, "PUT", "/held", "1", holdHeader, "ON")
	f.requireStatus(200, "PUT", "/retained", "1", modeHeader, "GOVERNANCE", dateHeader, time.Now().Add(10*day).Format(time.RFC3339))
	f.putVersion("unlocked", "1")
	f.requireStatus(200, "PUT", "?lifecycle", formatLifecycle("<Filter/><Expiration><Days>1</Days></Expiration>"+expireAfterOneDay))
	f.applyLifecycle(3 * day)
	f.applyLifecycle(6 * day)
	require.Equal(t, []string{"held-", "held=1", "retained-", "retained=1"}, f.describeVersions())
	f.applyLifecycle(11 * day)
	require.Equal(t, []string{"held-", "held=1"}, f.describeVersions())
}

func testExpiration(t *testing.T, f *fixture) {
	const rule = "<Rule><ID>%[1]s</ID><Status>%s</Status><Prefix>%[1]s</Prefix><Expiration><Days>%[3]d</Days></Expiration></Rule>"
	rules := fmt.Sprintf(rule, "tmp/", "Enabled", 5) + fmt.Sprintf(rule, "tmp/short/", "Enabled", 1) +
		fmt.Sprintf(rule, "log/", "Enabled", 1) + fmt.Sprintf(rule, "raw/", "Disabled", 1)
	f.requireStatus(200, "PUT", "?lifecycle", "<LifecycleConfiguration>"+rules+"</LifecycleConfiguration>")
	assert.Contains(t, f.requireStatus(200, "GET", "?lifecycle", "").body, "<Expiration><Days>5</Days></Expiration></Rule>")
	for _, key := range []string{"log/a", "raw/a", "tmp/a", "tmp/short/a", "tmp2"} {
		f.putVersion(key, "1")
	}
	header := f.requireStatus(200, "HEAD", "/tmp/short/a", "").header
	modified, err := http.ParseTime(header.Get("Last-Modified"))
	require.NoError(t, err)
	expected := fmt.Sprintf(`expiry-date=%q, rule-id="tmp%%2Fshort%%2F"`, modified.Truncate(day).Add(2*day).Format(http.TimeFormat))
	assert.Equal(t, expected, header.Get("X-Amz-Expiration"))
	f.applyLifecycle(23 * time.Hour)
	require.Len(t, f.describeVersions(), 5)
	f.applyLifecycle(3 * day)
	require.Equal(t, []string{"raw/a=1", "tmp/a=1", "tmp2=1"}, f.describeVersions())
	f.applyLifecycle(7 * day)
	require.Equal(t, []string{"raw/a=1", "tmp2=1"}, f.describeVersions())
	for _, action := range []string{"<Days>0</Days>", "<Days>1</Days><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>"} {
		f.requireStatus(400, "PUT", "?lifecycle", formatLifecycle("<Filter/><Expiration>"+action+"</Expiration>"))
	}
}

func testExpirationResumesAtItsCursor(t *testing.T, f *fixture) {
	for _, key := range []string{"a", "b", "c"} {
		f.putVersion(key, "1")
	}
	f.requireStatus(200, "PUT", "?lifecycle", formatLifecycle("<Filter/><Expiration><Days>1</Days></Expiration>"))
	objects := f.GetGateway(clustertest.East).Objects
	reference := metadatapb.NewBucketRef(objects.Member.GetMap().GetBucket(*f.bucket))
	require.NoError(t, objects.Metadata.SetLifecycleCursor(f.ctx, 0, reference, "b", 0, 0))
	f.applyLifecycle(3 * day)
	require.Equal(t, []string{"a=1", "b=1"}, f.describeVersions())
	f.applyLifecycle(3 * day)
	require.Empty(t, f.describeVersions())
}

func testReadOnlyKey(t *testing.T, f *fixture) {
	f.putVersion("key", "data")
	administrator := f.withKey(f.AccessKey, f.SecretKey).connectAPI()
	key, err := administrator.AddReadOnlyKey(f.ctx, "")
	require.NoError(t, err)
	reader := f.withKey(key.AccessKey, key.SecretKey)
	reader.requireObject("key", []byte("data"))
	for _, request := range [][2]string{
		{"PUT", "/key"}, {"DELETE", "/key"}, {"PUT", "/key?tagging"}, {"POST", "/key?uploads"}, {"POST", "?delete"},
		{"PUT", "?versioning"}, {"DELETE", "?lifecycle"}, {"DELETE", ""}, {"PUT", "-new"},
	} {
		assert.Contains(t, reader.requireStatus(403, request[0], request[1], "").body, "read-only")
	}
	connection := reader.connectAPI()
	keys, err := connection.ListAccessKeys(f.ctx, "")
	require.NoError(t, err)
	require.Len(t, keys, 2)
	require.NotEqual(t, keys[0].ReadOnly, keys[1].ReadOnly)
	_, addErr := connection.AddAccessKey(f.ctx, "")
	for _, err := range []error{
		addErr, connection.RevokeAccessKey(f.ctx, key.AccessKey), connection.CreateGroup(f.ctx, "lab"),
		connection.PutGrant(f.ctx, api.Grant{Bucket: *f.bucket, User: "admin", Permission: "read"}),
		connection.CancelJob(f.ctx, "job"),
	} {
		assert.ErrorContains(t, err, "read-only")
	}
	assert.Equal(t, api.CodeConflict, client.GetErrorCode(administrator.RevokeAccessKey(f.ctx, f.AccessKey)))
	require.NoError(t, administrator.RevokeAccessKey(f.ctx, key.AccessKey))
}
