package s3_test

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

const enableVersioning = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

// call is a request that can be sent as any attempt of one invocation.
type call struct {
	*fixture
	id, method, path, body string
	headers                []string
}

func (f *fixture) newCall(method, path, body string, headers ...string) *call {
	return &call{f, fmt.Sprint("invocation-", fixtureCount.Add(1)), method, path, body, headers}
}

func (c *call) sendAttempt(number int) reply { return c.sendRequest(c.signAttempt(number)) }

// signAttempt adds the headers after signing, as botocore does.
func (c *call) signAttempt(number int) *http.Request {
	request := c.newSignedRequest(c.method, c.path, c.body, c.headers...)
	request.Header.Set("amz-sdk-invocation-id", c.id)
	request.Header.Set("amz-sdk-request", fmt.Sprintf("ttl=20270108T135837Z; attempt=%d; max=5", number))
	return request
}

func (c *call) requireAttempt(number, expectedStatus int) reply {
	c.t.Helper()
	actual := c.sendAttempt(number)
	require.Equal(c.t, expectedStatus, actual.status, "attempt %d of %s %s: %.300s", number, c.method, c.path, actual.body)
	return actual
}

func testAbandonedAttemptsChangeNothing(t *testing.T, f *fixture) {
	f.putObject("source", []byte("copied"))
	for index, test := range []struct {
		method, query, body string
		headers             []string
		status              int
	}{
		{method: "PUT", body: "small", status: 200},
		{method: "PUT", body: strings.Repeat("streamed", 1<<18), status: 200},
		{method: "PUT", headers: []string{"X-Amz-Copy-Source", *f.bucket + "/source"}, status: 200},
		{method: "PUT", body: "conditional", headers: []string{"If-Match", "*"}, status: 404},
		{method: "PUT", headers: []string{"X-Amz-Copy-Source", *f.bucket + "/later-source"}, status: 404},
		{method: "DELETE", status: 204},
		{method: "PUT", query: "?tagging", body: "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>", status: 404},
	} {
		key := fmt.Sprint("key-", index)
		write := f.newCall(test.method, "/"+key+test.query, test.body, test.headers...)
		write.requireAttempt(3, test.status)
		f.putObject(key, []byte("later"))
		if strings.HasSuffix(strings.Join(test.headers, ""), "later-source") {
			f.putObject("later-source", []byte("copied"))
		}
		for _, number := range []int{1, 2} {
			require.Contains(t, []int{test.status, 503}, write.sendAttempt(number).status, "%+.100v", test)
		}
		require.Nil(t, f.requireObject(key, []byte("later")).TagCount)
	}

	batch := f.newCall("POST", "?delete", "<Delete><Object><Key>key-0</Key></Object><Object><Key>absent</Key></Object></Delete>")
	batch.requireAttempt(2, 200)
	f.requireAbsent("key-0")
	f.putObject("key-0", []byte("again"))
	f.putObject("absent", []byte("again"))
	batch.requireAttempt(1, 200)
	f.requireObject("key-0", []byte("again"))
	f.requireObject("absent", []byte("again"))
}

func testAbandonedMultipartAttempts(t *testing.T, f *fixture) {
	creation := f.newCall("POST", "/key?uploads", "")
	path := "/key?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(creation.requireAttempt(2, 200).body)[1]
	require.Contains(t, creation.requireAttempt(1, 200).body, strings.TrimPrefix(path, "/key?uploadId="))
	require.Equal(t, 1, strings.Count(f.requireStatus(200, "GET", "?uploads", "").body, "<UploadId>"))

	completion := f.newCall("POST", path, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+computeETag([]byte("second"))+"</ETag></Part></CompleteMultipartUpload>")
	part := f.newCall("PUT", path+"&partNumber=1", "first")
	part.requireAttempt(2, 200)
	completion.requireAttempt(2, 400)
	f.requireStatus(200, "PUT", path+"&partNumber=1", "second")
	part.requireAttempt(1, 200)
	completion.requireAttempt(1, 503)
	f.requireAbsent("key")
	f.requireStatus(200, "POST", path, completion.body)
	f.requireObject("key", []byte("second"))
}

func testRetryFindsEarlierAttempt(t *testing.T, f *fixture) {
	f.requireStatus(200, "PUT", "?versioning", enableVersioning)
	write := f.newCall("PUT", "/key", "data", "If-None-Match", "*")
	first := write.requireAttempt(1, 200)
	deletion := f.newCall("DELETE", "/key", "")
	marker := deletion.requireAttempt(1, 204)
	for number := 2; number <= 3; number++ {
		for _, name := range []string{"ETag", "x-amz-version-id"} {
			require.Equal(t, first.header.Get(name), write.requireAttempt(number, 200).header.Get(name))
		}
		require.Equal(t, marker.header.Get("x-amz-version-id"), deletion.requireAttempt(number, 204).header.Get("x-amz-version-id"))
	}
	require.Equal(t, 2, strings.Count(f.requireStatus(200, "GET", "?versions", "").body, "<VersionId>"))

	// The gateway alone would refuse the retry of this copy.
	f.putObject("source", []byte("moved"))
	move := f.newCall("PUT", "/destination", "", "X-Amz-Copy-Source", *f.bucket+"/source")
	expected := move.requireAttempt(1, 200).body
	f.requireStatus(204, "DELETE", "/source", "")
	require.Equal(t, expected, move.requireAttempt(2, 200).body)
}

func testRetryAfterDamagedBody(_ *testing.T, f *fixture) {
	write := f.newCall("PUT", "/key", "damaged", "Content-MD5", "jXd/OF09/siBXSD3SWAm3A==")
	write.requireAttempt(2, 400)
	write.body = "data"
	write.requireAttempt(1, 503)
	f.requireAbsent("key")
	write.requireAttempt(3, 200)
	f.requireObject("key", []byte("data"))
}

func testAbandonedBucketAttempts(t *testing.T, f *fixture) {
	suspension := f.newCall("PUT", "?versioning", strings.Replace(enableVersioning, "Enabled", "Suspended", 1))
	suspension.requireAttempt(2, 200)
	f.requireStatus(200, "PUT", "?versioning", enableVersioning)
	suspension.requireAttempt(1, 200)
	require.Contains(t, f.requireStatus(200, "GET", "?versioning", "").body, "Enabled")

	write, deletion := f.newCall("PUT", "-new/key", "data"), f.newCall("DELETE", "-new", "")
	write.requireAttempt(2, 404)
	deletion.requireAttempt(2, 404)
	f.requireStatus(200, "PUT", "-new", "")
	write.requireAttempt(1, 503)
	deletion.requireAttempt(1, 503)
	require.Contains(t, f.requireStatus(http.StatusNotFound, "GET", "-new/key", "").body, "NoSuchKey")
}

// A load balancer's duplicate has the number of its original, which is delayed here.
func testOriginalOfARefusedDuplicate(_ *testing.T, f *fixture) {
	f.putObject("key", []byte("first"))
	upload := "/key?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.requireStatus(200, "POST", "/key?uploads", "").body)[1]
	document := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + computeETag([]byte("part")) + "</ETag></Part></CompleteMultipartUpload>"
	var originals []*http.Request
	for status, refused := range map[int]*call{404: f.newCall("PUT", "-new/key", "data"), 409: f.newCall("DELETE", "", ""), 400: f.newCall("POST", upload, document)} {
		originals = append(originals, refused.signAttempt(1))
		refused.requireAttempt(1, status)
	}
	f.requireStatus(200, "PUT", "-new", "")
	f.requireStatus(204, "DELETE", "/key", "")
	f.requireStatus(200, "PUT", upload+"&partNumber=1", "part")
	for _, original := range originals {
		assert.Equal(f.t, 503, f.sendRequest(original).status, original.Method)
	}
	f.requireAbsent("key")
	f.requireStatus(404, "GET", "-new/key", "")
}

func testAppliedWriteIsNotRefusedAfterItsBucket(_ *testing.T, f *fixture) {
	f.putObject("key", []byte("data"))
	deletions := map[int]*call{204: f.newCall("DELETE", "/key", ""), 200: f.newCall("POST", "?delete", "<Delete><Object><Key>key</Key></Object></Delete>")}
	for status, deletion := range deletions {
		deletion.requireAttempt(1, status)
	}
	f.requireStatus(204, "DELETE", "", "")
	for _, deletion := range deletions {
		deletion.requireAttempt(2, 503)
	}
	f.newCall("DELETE", "/key", "").requireAttempt(2, 404)
}

func testBatchDeletionOfOneKeyTwice(t *testing.T, f *fixture) {
	f.requireStatus(200, "PUT", "?versioning", enableVersioning)
	formatEntry := func(content string) string {
		return "<Object><Key>key</Key><ETag>" + computeETag([]byte(content)) + "</ETag></Object>"
	}
	for _, entries := range []string{formatEntry("other") + formatEntry("data"), formatEntry("data") + formatEntry("other")} {
		f.putObject("key", []byte("data"))
		deletion := f.newCall("POST", "?delete", "<Delete>"+entries+"</Delete>")
		result := deletion.requireAttempt(2, 200).body
		require.Equal(t, []int{1, 1}, []int{strings.Count(result, "<Deleted>"), strings.Count(result, "<Error>")}, result)
		f.requireAbsent("key")
		f.putObject("key", []byte("data"))
		require.Equal(t, result, deletion.requireAttempt(1, 200).body)
		f.requireObject("key", []byte("data"))
	}
	const plain = "<Object><Key>key</Key></Object>"
	require.Equal(t, 2, strings.Count(f.newCall("POST", "?delete", "<Delete>"+plain+plain+"</Delete>").requireAttempt(1, 200).body, "<Deleted>"))
	f.requireAbsent("key")
}

func testDelayedRequestKeepsTheNullVersion(t *testing.T, f *fixture) {
	for _, method := range []string{"PUT", "DELETE"} {
		path := "/" + method
		f.requireStatus(200, "PUT", "?versioning", strings.Replace(enableVersioning, "Enabled", "Suspended", 1))
		f.requireStatus(200, "PUT", path, "null version")
		f.requireStatus(200, "PUT", "?versioning", enableVersioning)
		require.Equal(t, 2, f.sendRequest(f.newSignedRequest(method, path, "")).status/100)
		f.requireStatus(200, "PUT", "?versioning", strings.Replace(enableVersioning, "Enabled", "Suspended", 1))
		require.Equal(t, 503, f.sendRequest(f.newRequestSignedAt(time.Now().Add(-10*time.Minute), method, path, "")).status)
		require.Equal(t, "null version", f.requireStatus(200, "GET", path+"?versionId=null", "").body)
	}
}

func testRetriedCopyHasNoWrongChecksum(t *testing.T, f *fixture) {
	f.requireStatus(200, "PUT", "/source", "without a client's checksum")
	retried := f.newCall("PUT", "/key", "", "X-Amz-Copy-Source", *f.bucket+"/source")
	pattern := regexp.MustCompile(`<ChecksumCRC64NVME>[^<]+`)
	expected := pattern.FindString(retried.requireAttempt(1, 200).body)
	require.Contains(t, []string{expected, ""}, pattern.FindString(retried.requireAttempt(2, 200).body))
}

func testRetriedCopyNamesItsSourceVersion(t *testing.T, f *fixture) {
	f.setVersioning("Enabled")
	uploadID := regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.requireStatus(200, "POST", "/key?uploads", "").body)[1]
	source := *f.bucket + "/source"
	for _, retried := range []*call{
		f.newCall("PUT", "/key", "", "X-Amz-Copy-Source", source),
		f.newCall("PUT", "/key", "", "X-Amz-Copy-Source", source, "X-Amz-Checksum-Algorithm", "SHA256"),
		f.newCall("PUT", "/key?partNumber=1&uploadId="+uploadID, "", "X-Amz-Copy-Source", source),
	} {
		expectedID := f.putVersion("source", "first")
		for number := 1; number <= 3; number++ {
			require.Equal(t, expectedID, retried.requireAttempt(number, 200).header.Get("X-Amz-Copy-Source-Version-Id"))
			f.putVersion([]string{"source", "key"}[(number-1)%2], "later")
		}
	}
}

func TestKnownBugBusyKeyCannotBeCopiedOntoItself(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{ShardCount: 1, RoundTrip: 20 * time.Millisecond}))
	f.putObject("key", []byte("first"))
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for index := range 16 {
		writers.Go(func() {
			for count := 0; ctx.Err() == nil; count++ {
				f.sendRequest(f.newSignedRequest("PUT", "/key", fmt.Sprint(index, count)))
			}
		})
	}
	var violation error
	for attempt := 0; attempt < 1000 && violation == nil; attempt++ {
		request := f.newSignedRequest("PUT", "/key", "", "X-Amz-Copy-Source", *f.bucket+"/key", "X-Amz-Metadata-Directive", "REPLACE")
		if body := f.sendRequest(request).body; strings.Contains(body, "attempts to copy it onto itself") {
			violation = fmt.Errorf("the copy failed without a fault: %s", body)
		}
	}
	testenv.ExpectBug(t, "N262", violation)
}

// A 412 would make the client of a compare-and-swap apply its change a second time.
func testConditionalRetryAfterAnotherWrite(t *testing.T, f *fixture) {
	f.putObject("counter", []byte("0"))
	increment := f.newCall("PUT", "/counter", "1", "If-Match", computeETag([]byte("0")))
	increment.requireAttempt(1, 200)
	f.requireStatus(200, "PUT", "/counter", "2", "If-Match", computeETag([]byte("1")))
	require.Equal(t, computeETag([]byte("1")), increment.requireAttempt(2, 200).header.Get("ETag"))
	f.requireObject("counter", []byte("2"))

	creation := f.newCall("PUT", "/lock", "owner", "If-None-Match", "*")
	creation.requireAttempt(1, 200)
	deletion := f.newCall("DELETE", "/lock", "", "If-Match", computeETag([]byte("owner")))
	deletion.requireAttempt(1, 204)
	deletion.requireAttempt(2, 204)
	creation.requireAttempt(2, 200)
	f.requireAbsent("lock")
}

// A load balancer repeats attempt 1, and an SDK sends attempt 2.
func testResendAfterAnotherWrite(t *testing.T, f *fixture) {
	for _, isVersioned := range []bool{false, true} {
		if isVersioned {
			f.requireStatus(200, "PUT", "?versioning", enableVersioning)
		}
		f.putObject("source", []byte("copied"))
		calls := []*call{
			f.newCall("PUT", "/key", "first"), f.newCall("PUT", "/key", "", "X-Amz-Copy-Source", *f.bucket+"/source"),
			f.newCall("PUT", "/key?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"),
			f.newCall("DELETE", "/key", ""), f.newCall("POST", "?delete", "<Delete><Object><Key>key</Key></Object></Delete>"),
			f.newCall("POST", "/key?uploads", ""),
		}
		var replies []reply
		for _, write := range calls {
			replies = append(replies, write.sendAttempt(1))
		}
		f.requireStatus(204, "DELETE", "/source", "")
		for range 20 {
			f.putObject("key", []byte("later"))
		}
		for index, expected := range replies {
			require.Equal(t, 2, expected.status/100, expected.body)
			for number := 1; number <= 2; number++ {
				actual := calls[index].requireAttempt(number, expected.status)
				require.Equal(t, expected.body, actual.body)
				require.Equal(t, expected.header.Get("x-amz-version-id"), actual.header.Get("x-amz-version-id"))
				require.Nil(t, f.requireObject("key", []byte("later")).TagCount)
			}
		}
	}
	current := f.newCall("PUT", "/current", "data")
	require.Equal(t, current.requireAttempt(1, 200).header.Get("x-amz-version-id"), current.requireAttempt(1, 200).header.Get("x-amz-version-id"))
}

func testLateAttemptsInARecreatedBucket(_ *testing.T, f *fixture) {
	var deletions []*call
	var lateRequests []*http.Request
	for index := range 16 {
		deletion := f.newCall("DELETE", fmt.Sprint("/", index), "")
		deletions, lateRequests = append(deletions, deletion), append(lateRequests, deletion.signAttempt(1))
		deletion.requireAttempt(2, 204)
	}
	for range 2 {
		f.requireStatus(204, "DELETE", "", "")
		f.requireStatus(200, "PUT", "", "")
	}
	for index, deletion := range deletions {
		f.putObject(fmt.Sprint(index), []byte("new"))
		f.sendRequest(lateRequests[index])
		deletion.sendAttempt(3)
		f.requireObject(fmt.Sprint(index), []byte("new"))
	}
}

func testResentMapChanges(t *testing.T, f *fixture) {
	creation, deletion := f.newCall("PUT", "-new", ""), f.newCall("DELETE", "-new", "")
	suspension := f.newCall("PUT", "?versioning", strings.Replace(enableVersioning, "Enabled", "Suspended", 1))
	creation.requireAttempt(1, 200)
	creation.requireAttempt(2, 200)
	deletion.requireAttempt(1, 204)
	deletion.requireAttempt(1, 204)
	suspension.requireAttempt(1, 200)
	f.requireStatus(200, "PUT", "-new", "")
	f.requireStatus(200, "PUT", "?versioning", enableVersioning)
	for number := 1; number <= 2; number++ {
		deletion.requireAttempt(number, 204)
		suspension.requireAttempt(number, 200)
	}
	f.requireStatus(200, "PUT", "-new/key", "data")
	require.Contains(t, f.requireStatus(200, "GET", "?versioning", "").body, "Enabled")

	f.bucket = new("_mobula")
	addition := f.newCall("POST", "/v1/keys", "", "X-Amz-Mobula-Addressing", "path")
	credentials := addition.requireAttempt(1, 200).body
	require.Equal(t, credentials, addition.requireAttempt(2, 200).body)
	revocation := f.newCall("DELETE", "/v1/keys/"+regexp.MustCompile(`"access_key": ?"(\w+)`).FindStringSubmatch(credentials)[1], "", "X-Amz-Mobula-Addressing", "path")
	revocation.requireAttempt(1, 204)
	revocation.requireAttempt(2, 204)
}

func testHeaderWithATab(t *testing.T, f *fixture) {
	for _, signed := range []string{"@RG ID:1", "@RG\tID:1"} {
		request := f.newSignedRequest("PUT", "/key", "data", "X-Amz-Meta-Group", signed)
		request.Header.Set("X-Amz-Meta-Group", "@RG\tID:1")
		require.Equal(t, 200, f.sendRequest(request).status)
	}
}

// s5cmd and curl send no ID, and rclone sends a new one with each attempt of an upload.
func testDelayedRequestsWithoutAStableID(t *testing.T, f *fixture) {
	for index, test := range []struct {
		method, path, body string
		headers            []string
	}{
		{method: "PUT", path: "/key", body: "first"},
		{method: "PUT", path: "/key", body: strings.Repeat("streamed", 1<<18)},
		{method: "PUT", path: "/key", body: "rclone", headers: []string{"amz-sdk-request", "attempt=1; max=1"}},
		{method: "PUT", path: "/key", headers: []string{"X-Amz-Copy-Source", *f.bucket + "/source"}},
		{method: "PUT", path: "/key?tagging", body: "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"},
		{method: "DELETE", path: "/key"},
		{method: "POST", path: "?delete", body: "<Delete><Object><Key>key</Key></Object></Delete>"},
	} {
		sendRequest := func(age time.Duration) int {
			f.putObject("source", fmt.Append(nil, age))
			request := f.newRequestSignedAt(time.Now().Add(-age), test.method, test.path, test.body, test.headers...)
			if request.Header.Get("amz-sdk-request") != "" {
				request.Header.Set("amz-sdk-invocation-id", age.String())
			}
			return f.sendRequest(request).status
		}
		require.Equal(t, 2, sendRequest(0)/100, index)
		f.putObject("key", []byte("later"))
		require.Equal(t, 503, sendRequest(10*time.Minute), index)
		require.Nil(t, f.requireObject("key", []byte("later")).TagCount)
	}

	signedAt := time.Now()
	for _, expected := range []int{200, 503} {
		request := f.newRequestSignedAt(signedAt, "PUT", "/key", "same second", "User-Agent", "aws-sdk-go/1.44.298 (go1.23.4; linux; amd64) S3Manager")
		require.Equal(t, expected, f.sendRequest(request).status)
		f.putObject("key", []byte("later"))
	}

	// The PUT of an absent key is staged.
	f.requireStatus(200, "PUT", "/deleted", "first")
	f.requireStatus(204, "DELETE", "/deleted", "")
	require.Equal(t, 503, f.sendRequest(f.newRequestSignedAt(time.Now().Add(-10*time.Minute), "PUT", "/deleted", "first")).status)
	f.requireAbsent("deleted")

	upload := "/key?uploadId=" + regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.requireStatus(200, "POST", "/key?uploads", "").body)[1]
	f.requireStatus(200, "PUT", upload+"&partNumber=1", "first")
	f.requireStatus(200, "PUT", upload+"&partNumber=1", "later")
	require.Equal(t, 503, f.sendRequest(f.newRequestSignedAt(time.Now().Add(-10*time.Minute), "PUT", upload+"&partNumber=1", "first")).status)

	document := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + computeETag([]byte("later")) + "</ETag></Part></CompleteMultipartUpload>"
	f.requireStatus(412, "POST", upload, document, "If-None-Match", "*")
	f.requireStatus(204, "DELETE", "/key", "", "User-Agent", "another client")
	require.Equal(t, 503, f.sendRequest(f.newRequestSignedAt(time.Now().Add(-10*time.Minute), "POST", upload, document, "If-None-Match", "*")).status)
	f.requireAbsent("key")
}

// A 503 would make the client send the entries again that have been applied.
func testPartlyOvertakenBatchDeletion(t *testing.T, f *fixture) {
	signedAt := time.Now()
	sendBatch := func(age time.Duration, keys ...string) reply {
		body := "<Delete><Object><Key>" + strings.Join(keys, "</Key></Object><Object><Key>") + "</Key></Object></Delete>"
		actual := f.sendRequest(f.newRequestSignedAt(signedAt.Add(-age), "POST", "?delete", body, "User-Agent", "aws-sdk-go/1.44.298"))
		require.Equal(t, 200, actual.status, actual.body)
		return actual
	}
	sendBatch(0, "lock")
	f.putObject("lock", []byte("held"))
	sendBatch(time.Minute, "lock", "result")
	f.requireAbsent("lock")

	f.putObject("lock", []byte("held"))
	require.Contains(t, sendBatch(10*time.Minute, "lock", "result").body, "<Error><Key>lock</Key><Code>ServiceUnavailable</Code>")
	f.requireObject("lock", []byte("held"))
}

func testSkewedClocksWithoutAnID(t *testing.T, f *fixture) {
	sendPut := func(skew time.Duration, body string) int {
		return f.sendRequest(f.newRequestSignedAt(time.Now().Add(skew), "PUT", "/key", body)).status
	}
	require.Equal(t, 200, sendPut(10*time.Minute, "ahead"))
	require.Equal(t, 200, sendPut(-10*time.Minute, "ahead"))
	require.Equal(t, 200, sendPut(-10*time.Minute, "behind"))
	require.Equal(t, 503, sendPut(-10*time.Minute, "ahead"))
	require.Eventually(t, func() bool { return sendPut(-10*time.Minute, "ahead") == 200 }, time.Minute, 300*time.Millisecond)
	f.requireObject("key", []byte("ahead"))
}

func TestKnownBugResendWithoutAnInvocationIDAppliesAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{ShardCount: 1}))
	// The reply to this request is lost.
	require.Equal(t, 200, f.sendRequest(f.newRequestSignedAt(time.Now().Add(-time.Minute), "PUT", "/key", "first")).status)
	f.putObject("key", []byte("later"))
	f.sendRequest(f.newSignedRequest("PUT", "/key", "first"))
	var violation error
	if content := f.requireStatus(200, "GET", "/key", "").body; content != "later" {
		violation = fmt.Errorf("the resend replaced a confirmed write with %q", content)
	}
	testenv.ExpectBug(t, "K1", violation)
}

func testResendUnderAFullQuota(t *testing.T, f *fixture) {
	member := f.GetGateway("east").Objects.Member
	quota := &clusterpb.Quota{UserId: member.GetMap().GetBucket(*f.bucket).OwnerId, StorageBytes: new(int64(8))}
	require.NoError(t, member.ChangeAccess(f.ctx, &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_SetQuota{SetQuota: quota}}))
	uploadID := regexp.MustCompile(`<UploadId>(\w+)`).FindStringSubmatch(f.requireStatus(200, "POST", "/key?uploads", "").body)[1]
	write, part := f.newCall("PUT", "/key", "data"), f.newCall("PUT", "/key?partNumber=1&uploadId="+uploadID, "data")
	for _, number := range []int{1, 1, 2} {
		write.requireAttempt(number, 200)
		part.requireAttempt(number, 200)
	}
	f.newCall("PUT", "/other", "data").requireAttempt(1, 403)
}
