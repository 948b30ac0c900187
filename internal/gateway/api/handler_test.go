package api_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestRejectsBadRequests(t *testing.T) {
	cluster := nodetest.New(t, nodetest.Options{})
	const user = `{"name":"alice"}`
	expandingSpec := `{"inputs":["s3://runs/{1..10000}` + strings.Repeat("x", 1000) + `"],"sidecars":[` + strings.Repeat(`".a",`, 99) + `".b"]}`
	const partStart = "--B\r\nContent-Disposition: form-data; name="
	const requestPart = partStart + "request\r\n\r\n" + `{"spec":{"phases":[{"type":"map","command":"true"}]}}` + "\r\n"
	const tasksPart = partStart + "tasks\r\n\r\nsample\nM\xfcller\r\n"
	const form = requestPart + tasksPart + "--B--\r\n"
	for _, test := range []struct {
		method, path, body string
		// signedBody replaces body in the signature.
		signedBody     string
		isForm         bool
		unsigned       bool
		expectedStatus int
		expectedText   string
	}{
		{method: "POST", path: "admin/users", body: user, unsigned: true, expectedStatus: 403},
		{method: "POST", path: "admin/users", body: user, signedBody: `{"name":"bobby"}`, expectedStatus: 400},
		{method: "POST", path: "admin/users", body: `{"name":"alice","admin":true}`, expectedStatus: 400, expectedText: `unknown field "admin"`},
		{method: "POST", path: "admin/users", body: user + user, expectedStatus: 400, expectedText: "data follows"},
		{method: "POST", path: "admin/users", body: user + strings.Repeat(" ", 70_000), expectedStatus: 400, expectedText: "exceeds the limit"},
		{method: "POST", path: "admin/users", body: `{"name":""}`, expectedStatus: 400},
		{method: "POST", path: "jobs", body: `{"token":`, expectedStatus: 400, expectedText: "invalid request body"},
		{method: "POST", path: "jobs", body: `{"spec":{"phases":[` + strings.Repeat("{},", 10_000), expectedStatus: 400, expectedText: "10000 objects and arrays"},
		{method: "POST", path: "jobs", body: `{"token":"\"` + strings.Repeat("{", 10_001) + `"}`, expectedStatus: 400, expectedText: "the token has"},
		{method: "POST", path: "jobs", body: `{"spec":` + expandingSpec + `}`, expectedStatus: 400, expectedText: "MiB of memory"},
		{method: "POST", path: "jobs", body: "{\"token\":\"M\xfcller\"}", expectedStatus: 400, expectedText: "invalid UTF-8"},
		{method: "POST", path: "jobs", body: `{"token":"M\udcfcller"}`, expectedStatus: 400, expectedText: "unpaired surrogate"},
		{method: "POST", path: "jobs", body: `{"token":"\uD83D"}`, expectedStatus: 400, expectedText: "unpaired surrogate"},
		{method: "POST", path: "jobs", body: `{"token":"\ud83d\\udc00"}`, expectedStatus: 400, expectedText: "unpaired surrogate"},
		{method: "POST", path: "jobs", body: `{"token":"\ud83d\ud83d\ude00"}`, expectedStatus: 400, expectedText: "unpaired surrogate"},
		{method: "POST", path: "jobs", body: `{"token":"` + strings.Repeat(`\ud83d\ude00\\udcfc\ufffdü€`, 1000) + `"}`, expectedStatus: 400, expectedText: "the token has 18000 bytes"},
		{method: "POST", path: "jobs", isForm: true, body: form, expectedStatus: 400, expectedText: "line 2: it has a NUL"},
		{method: "POST", path: "jobs", isForm: true, body: form, signedBody: "x", expectedStatus: 400, expectedText: "SHA-256"},
		{
			method: "POST", path: "jobs", isForm: true, body: form + strings.Repeat("x", 1<<20), signedBody: form,
			expectedStatus: 400, expectedText: "SHA-256",
		},
		{method: "POST", path: "jobs", isForm: true, body: requestPart + tasksPart, expectedStatus: 400, expectedText: "EOF"},
		{method: "POST", path: "jobs", isForm: true, body: tasksPart + form, expectedStatus: 400, expectedText: "in this order"},
		{
			method: "POST", path: "jobs", isForm: true, body: requestPart + tasksPart + form,
			expectedStatus: 400, expectedText: "the end of the form",
		},
		{
			method: "POST", path: "jobs", isForm: true, body: strings.Replace(form, `"phases"`, `"tasks":"x","phases"`, 1),
			expectedStatus: 400, expectedText: "none in the spec",
		},
		{method: "GET", path: "jobs/x/results?failed=true;x", expectedStatus: 400, expectedText: "true;x"},
		{method: "GET", path: "jobs/x?wait_ms=60001", expectedStatus: 400, expectedText: "wait_ms"},
		{method: "GET", path: "jobs/x/outputs?offset=-1", expectedStatus: 400, expectedText: "offset"},
		{method: "GET", path: "jobs/x/results?failed=yes", expectedStatus: 400, expectedText: "failed"},
		{method: "GET", path: "jobs/x/results", expectedStatus: 404},
		{method: "GET", path: "jobs/x/outputs", expectedStatus: 404},
		{method: "GET", path: "stat?bucket=absent&key=k", expectedStatus: 404, expectedText: "bucket"},
		{method: "PATCH", path: "jobs", expectedStatus: 404, expectedText: "no operation"},
	} {
		request, err := http.NewRequest(test.method, cluster.EastURL+api.PathPrefix+strings.ReplaceAll(test.path, ";", "%3B"), strings.NewReader(test.body))
		require.NoError(t, err)
		request.Header.Set(api.AddressingHeader, api.PathStyle)
		if test.isForm {
			request.Header.Set("Content-Type", "multipart/form-data; boundary=B")
		}
		if !test.unsigned {
			hash := fmt.Sprintf("%x", sha256.Sum256([]byte(cmp.Or(test.signedBody, test.body))))
			request.Header.Set("X-Amz-Content-Sha256", hash)
			credentials := aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey}
			require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, request, hash, "s3", "any", time.Now()))
		}
		request.URL.RawQuery = strings.ReplaceAll(request.URL.RawQuery, "%3B", ";") // The signer drops a parameter with a raw semicolon.
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		var reply api.Error
		require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
		response.Body.Close()
		assert.Equal(t, test.expectedStatus, response.StatusCode, "%s %s: %v", test.method, test.path, reply)
		assert.Contains(t, reply.Message, test.expectedText)
	}
	clusterMap, err := cluster.GetGateway(clustertest.East).Member.RefreshMap(t.Context())
	require.NoError(t, err)
	assert.Len(t, clusterMap.ListUsers(), 1, "a rejected request created a user")
}
