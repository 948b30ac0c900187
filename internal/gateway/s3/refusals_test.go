package s3_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func testDuplicateOfARefusedFirstAttemptChangesNothing(t *testing.T, f *fixture) {
	f.requireStatus(200, "PUT", "?versioning", enableVersioning)
	f.putObject("key", []byte("first"))
	stranger, until := f.withNewUser(*f.bucket+"-stranger"), time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	damaged := f.newCall("PUT", "/key", "damaged", "Content-MD5", "jXd/OF09/siBXSD3SWAm3A==")
	var duplicates []*http.Request
	for refused, status := range map[*call]int{
		f.newCall("PUT", "/key", "locked", "X-Amz-Object-Lock-Mode", "GOVERNANCE", "X-Amz-Object-Lock-Retain-Until-Date", until): 400,
		f.newCall("PUT", "/key?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>"):                                        400,
		stranger.newCall("PUT", "/key", "denied"):                                                                                403,
		stranger.newCall("DELETE", "/key", ""):                                                                                   403,
		damaged:                                                                                                                  400,
	} {
		body := refused.body
		if refused == damaged {
			refused.body = "data"
		}
		duplicates = append(duplicates, refused.signAttempt(1))
		refused.body = body
		refused.requireAttempt(1, status)
	}
	f.enableLock("")
	require.NoError(t, f.connectAPI().PutGrant(f.ctx, api.Grant{Bucket: *f.bucket, User: *f.bucket + "-stranger", Permission: "write"}))
	f.putObject("key", []byte("confirmed"))
	for _, duplicate := range duplicates {
		require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(duplicate).status, "%s %s %v", duplicate.Method, duplicate.URL, duplicate.Header)
	}
	require.Empty(t, f.requireObject("key", []byte("confirmed")).ObjectLockLegalHoldStatus)
}

func testResentDeleteOfAVersionGetsItsOutcome(t *testing.T, f *fixture) {
	connection := f.connectAPI()
	for _, isVersioned := range []bool{false, true} {
		if isVersioned {
			f.requireStatus(200, "PUT", "?versioning", enableVersioning)
		}
		f.putObject("key", []byte("moved"))
		status, err := connection.StatRecord(f.ctx, *f.bucket, "key")
		require.NoError(t, err)
		f.requireStatus(412, "DELETE", "/key", "", api.IfVersionHeader, "malformed")
		deletion := f.newCall("DELETE", "/key", "", api.IfVersionHeader, status.Version)
		deletion.requireAttempt(1, 204)
		deletion.requireAttempt(2, 204)
		f.requireStatus(404, "DELETE", "/key", "", api.IfVersionHeader, status.Version)
		f.putObject("key", []byte("moved"))
		deletion.requireAttempt(3, 204)
		deletion.requireAttempt(1, 204)
		f.requireStatus(412, "DELETE", "/key", "", api.IfVersionHeader, status.Version)
		f.requireObject("key", []byte("moved"))
	}
}
