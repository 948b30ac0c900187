package s3_test

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
)

// withKey returns a fixture on f's bucket that signs with another key.
func (f *fixture) withKey(accessKey, secretKey string) *fixture {
	other := *f
	other.credentials = aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}
	other.east, other.west = other.newClient(f.EastURL), other.newClient(f.WestURL)
	return &other
}

func (f *fixture) withNewUser(name string) *fixture {
	key := f.CreateUser(name)
	return f.withKey(key.Id, key.Secret)
}

// connectAPI returns a client of the west gateway, while signed requests go to the east.
func (f *fixture) connectAPI() *client.Client {
	connection, err := client.New(client.Config{Endpoints: []string{f.WestURL}, AccessKey: f.credentials.AccessKeyID, SecretKey: f.credentials.SecretAccessKey})
	require.NoError(f.t, err)
	f.t.Cleanup(connection.Close)
	return connection
}

func (f *fixture) openUpload(key string) string {
	return regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(f.requireStatus(200, "POST", "/"+key+"?uploads", "").body)[1]
}

func TestEveryOperationForEveryPrincipal(t *testing.T) {
	t.Parallel()
	owner := newFixture(t, nodetest.New(t, nodetest.Options{}))
	bucket, principals := *owner.bucket, map[string]*fixture{"owner": owner, "administrator": owner.withKey(owner.AccessKey, owner.SecretKey)}
	administrator := principals["administrator"].connectAPI()
	require.NoError(t, administrator.CreateGroup(owner.ctx, "lab"))
	for name, grant := range map[string]*api.Grant{
		"no-grant":      nil,
		"reader":        {Permission: "read"},
		"writer":        {Permission: "write"},
		"prefix-reader": {Permission: "read", Prefix: "in/"},
		"prefix-writer": {Permission: "write", Prefix: "in/"},
		"member":        {Permission: "write", Prefix: "in/", Group: "lab"},
	} {
		principals[name] = owner.withNewUser(name)
		if grant != nil {
			if grant.Bucket = bucket; grant.Group == "" {
				grant.User = name
			}
			require.NoError(t, owner.connectAPI().PutGrant(owner.ctx, *grant))
		}
	}
	require.NoError(t, administrator.AddGroupMember(owner.ctx, "lab", "member"))
	owner.putObject("in/source", []byte("data"))
	owner.putObject("in2/source", []byte("data"))

	managers := []string{"owner", "administrator"}
	writers := append([]string{"writer"}, managers...)
	readers := append([]string{"reader"}, writers...)
	prefixWriters := append([]string{"prefix-writer", "member"}, writers...)
	grantees := append([]string{"prefix-reader", "reader"}, prefixWriters...)
	type operation struct {
		method, path, body, copySource string
		status                         int
		allowed                        []string
	}
	operations := []operation{
		{"HEAD", "", "", "", 200, grantees},
		{"GET", "?location", "", "", 200, grantees},
		{"GET", "?versioning", "", "", 200, grantees},
		{"GET", "", "", "", 200, readers},
		{"GET", "?list-type=2&prefix=in", "", "", 200, readers},
		{"DELETE", "", "", "", 409, managers},
		{"PUT", "/in/copy", "", "in2/source", 200, writers},
		{"PUT", "/in/copy", "", "in2/absent", 404, writers},
		{"PUT", "/in/key?partNumber=1&uploadId=ID", "", "in2/source", 200, writers},
	}
	for prefix, allowed := range map[string][2][]string{"in/": {grantees, prefixWriters}, "in2/": {readers, writers}} {
		read, write, key := allowed[0], allowed[1], "/"+prefix+"key"
		operations = append(operations, []operation{
			{"GET", "?prefix=" + prefix, "", "", 200, read},
			{"GET", "?list-type=2&prefix=" + prefix, "", "", 200, read},
			{"GET", "?versions&prefix=" + prefix, "", "", 200, read},
			{"GET", "?uploads&prefix=" + prefix, "", "", 200, read},
			{"PUT", key, "data", "", 200, write},
			{"PUT", key, "", "in/source", 200, write},
			{"GET", key, "", "", 200, read},
			{"HEAD", key, "", "", 200, read},
			{"GET", key + "-absent", "", "", 404, read},
			{"HEAD", key + "-absent", "", "", 404, read},
			{"GET", key + "?attributes", "", "", 200, read},
			{"GET", key + "?tagging", "", "", 200, read},
			{"PUT", key + "?tagging", "<Tagging><TagSet></TagSet></Tagging>", "", 200, write},
			{"DELETE", key + "?tagging", "", "", 204, write},
			{"DELETE", key, "", "", 204, write},
			{"POST", key + "?uploads", "", "", 200, write},
			{"PUT", key + "?partNumber=1&uploadId=ID", "data", "", 200, write},
			{"PUT", key + "?partNumber=1&uploadId=ID", "", "in/source", 200, write},
			{"GET", key + "?uploadId=ID", "", "", 200, write},
			{"GET", key + "?uploadId=absent", "", "", 404, write},
			{"POST", key + "?uploadId=ID", "<CompleteMultipartUpload/>", "", 400, write},
			{"DELETE", key + "?uploadId=absent", "", "", 404, write},
		}...)
	}
	uploadIDs := map[bool]string{true: owner.openUpload("in/key"), false: owner.openUpload("in2/key")}
	for _, test := range operations {
		path, headers := strings.Replace(test.path, "=ID", "="+uploadIDs[strings.HasPrefix(test.path, "/in/")], 1), []string(nil)
		if test.copySource != "" {
			headers = []string{"X-Amz-Copy-Source", bucket + "/" + test.copySource}
		} else if strings.HasSuffix(path, "?attributes") {
			headers = []string{"X-Amz-Object-Attributes", "ETag"}
		}
		for name, principal := range principals {
			expected := http.StatusForbidden
			if slices.Contains(test.allowed, name) {
				expected = test.status
			}
			actual := principal.sendRequest(principal.newSignedRequest(test.method, path, test.body, headers...))
			assert.Equal(t, expected, actual.status, "%s: %s %s %q: %s", name, test.method, path, headers, actual.body)
		}
	}

	for name, principal := range principals {
		listing, err := principal.east.ListBuckets(owner.ctx, &awss3.ListBucketsInput{})
		require.NoError(t, err)
		assert.Equal(t, name != "no-grant", len(listing.Buckets) == 1, name)
		for key, allowed := range map[string][]string{"in/source": grantees, "in2/source": readers, "in2/absent": readers} {
			_, err = principal.connectAPI().StatRecord(owner.ctx, bucket, key)
			assert.Equal(t, !slices.Contains(allowed, name), client.GetErrorCode(err) == api.CodeAccessDenied, "%s: stat %s: %v", name, key, err)
		}
		err = principal.connectAPI().PutGrant(owner.ctx, api.Grant{Bucket: bucket, Prefix: "other/", User: "reader", Permission: "read"})
		assert.Equal(t, slices.Contains(managers, name), err == nil, "%s: %v", name, err)
	}

	// A marker outside the prefix does not widen a listing.
	owner.putObject("a", nil)
	owner.openUpload("a2")
	for _, query := range []string{"marker=0", "list-type=2&start-after=0", "versions&key-marker=0", "uploads&key-marker=0"} {
		body := principals["prefix-reader"].requireStatus(200, "GET", "?prefix=in/&"+query, "").body
		assert.Contains(t, body, "<Key>in/")
		assert.NotRegexp(t, "<Key>(a|in2)", body)
	}

	const deletion = "<Delete><Object><Key>in/source</Key></Object><Object><Key>in2/source</Key></Object></Delete>"
	principals["no-grant"].requireStatus(403, "POST", "?delete", deletion)
	assert.NotContains(t, principals["reader"].requireStatus(200, "POST", "?delete", deletion).body, "<Deleted>")
	assert.Contains(t, principals["member"].requireStatus(200, "POST", "?delete", deletion).body, "<Key>in2/source</Key><Code>AccessDenied</Code>")
	owner.requireAbsent("in/source")
	owner.requireObject("in2/source", []byte("data"))
}

func TestCutOffGatewayStopsHonouringRevokedAccess(t *testing.T) {
	t.Parallel()
	owner := newFixture(t, nodetest.New(t, nodetest.Options{}))
	owner.putObject("key", []byte("data"))
	reader, grant := owner.withNewUser("reader"), api.Grant{Bucket: *owner.bucket, User: "reader", Permission: "read"}
	require.NoError(t, owner.connectAPI().PutGrant(owner.ctx, grant))
	second, err := owner.connectAPI().AddAccessKey(owner.ctx, "")
	require.NoError(t, err)
	revoked := owner.withKey(second.AccessKey, second.SecretKey)
	reader.requireStatus(200, "GET", "/key", "")
	revoked.requireStatus(200, "GET", "/key", "")

	const east, west, witness = clustertest.East, clustertest.West, clustertest.Witness
	owner.Links.SetCuts(link.Direction{From: east, To: west}, link.Direction{From: west, To: east}, link.Direction{From: east, To: witness}, link.Direction{From: witness, To: east})
	// Revocations need no acknowledgement from the lost site.
	require.NoError(t, owner.connectAPI().DeleteGrant(owner.ctx, grant))
	require.NoError(t, owner.connectAPI().RevokeAccessKey(owner.ctx, second.AccessKey))
	require.Eventually(t, func() bool { return owner.GetGateway(east).Member.GetMapAge() > object.MaxMapAge }, clustertest.Timeout, 20*time.Millisecond)
	// These requests reach no shard, so only the age of the map can refuse them with 503.
	owner.requireUnavailable(reader.newSignedRequest("GET", "/key?policy", ""), revoked.newSignedRequest("GET", "/key?policy", ""))

	owner.Links.SetCuts()
	owner.WaitReady()
	require.Contains(t, reader.requireStatus(403, "GET", "/key", "").body, "AccessDenied")
	require.Contains(t, revoked.requireStatus(403, "GET", "/key", "").body, "InvalidAccessKeyId")
}

func TestStorageQuota(t *testing.T) {
	t.Parallel()
	owner := newFixture(t, nodetest.New(t, nodetest.Options{}))
	bucket, writer, data := *owner.bucket, owner.withNewUser("writer"), strings.Repeat("x", 400)
	require.NoError(t, owner.connectAPI().PutGrant(owner.ctx, api.Grant{Bucket: bucket, User: "writer", Permission: "write"}))
	setQuota := func(limit int64) {
		_, err := owner.withKey(owner.AccessKey, owner.SecretKey).connectAPI().SetQuota(owner.ctx, bucket, api.Quota{StorageBytes: &limit})
		require.NoError(t, err)
		_, err = owner.GetGateway(clustertest.East).Member.RefreshMap(owner.ctx)
		require.NoError(t, err)
	}
	setQuota(1000)
	writer.requireStatus(200, "PUT", "/a", data)
	uploadPath := "/b?uploadId=" + owner.openUpload("b")
	owner.requireStatus(200, "PUT", uploadPath+"&partNumber=1", data)
	usage, err := owner.connectAPI().GetUsage(owner.ctx, "")
	require.NoError(t, err)
	require.Equal(t, &api.Usage{User: bucket, Quota: api.Quota{StorageBytes: new(int64(1000))}, TotalBytes: 800, ObjectBytes: 400, PartBytes: 400, ObjectCount: 1}, usage)

	require.Contains(t, writer.requireStatus(403, "PUT", "/c", data).body, "uses 800 B of a quota of 1000 B")
	owner.requireStatus(403, "PUT", uploadPath+"&partNumber=2", data)
	owner.requireStatus(403, "PUT", "/c", "", "X-Amz-Copy-Source", bucket+"/a")
	owner.requireStatus(403, "PUT", uploadPath+"&partNumber=2", "", "X-Amz-Copy-Source", bucket+"/a")
	chunked := owner.newSignedRequest("PUT", "/c", "")
	chunked.Body, chunked.ContentLength = io.NopCloser(strings.NewReader(data)), -1
	require.Contains(t, owner.sendRequest(chunked).body, "QuotaExceeded")
	owner.requireAbsent("c")

	// Space that another gateway frees is available to the next request.
	require.NoError(t, owner.connectAPI().DeleteObject(owner.ctx, bucket, "a"))
	owner.requireStatus(200, "PUT", "/c", data)
	owner.requireStatus(204, "DELETE", uploadPath, "")
	owner.requireStatus(200, "PUT", "/d", data)

	// One gateway never exceeds the quota, however many writes it has in progress.
	setQuota(800 + 5*400)
	var acceptedCount atomic.Int32
	var senders sync.WaitGroup
	for _, key := range "efghijklmnopqrstuvwx" {
		senders.Go(func() {
			if owner.sendRequest(owner.newSignedRequest("PUT", "/"+string(key), data)).status == 200 {
				acceptedCount.Add(1)
			}
		})
	}
	senders.Wait()
	require.Positive(t, acceptedCount.Load())
	require.LessOrEqual(t, acceptedCount.Load(), int32(5))
	setQuota(api.Unlimited)
	owner.requireStatus(200, "PUT", "/z", strings.Repeat(data, 10))
}
