package cli

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func newDirectClient(t *testing.T, endpoint, accessKey, secretKey string) *client.Client {
	c, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: accessKey, SecretKey: secretKey})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestRestoreKeepsAConcurrentWrite(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://undo")
	requireSuccess(t, "versioning", "enable", "s3://undo")
	putObject(t, "s3://undo/deleted", "old")
	putObject(t, "s3://undo/replaced", "old")
	versions := decodeLines[struct {
		VersionID string `json:"version_id"`
	}](t, requireSuccess(t, "ls", "--versions", "--json", "s3://undo/replaced"))
	putObject(t, "s3://undo/replaced", "wrong")
	requireSuccess(t, "rm", "s3://undo/deleted")

	writer := newDirectClient(t, cluster.EastURL, cluster.AccessKey, cluster.SecretKey)
	target, err := url.Parse(cluster.EastURL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Copy-Source") != "" {
			_, err := writer.PutObject(request.Context(), "undo", strings.TrimPrefix(request.URL.Path, "/undo/"), []byte("new"), client.PutOptions{})
			assert.NoError(t, err)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
	}))
	defer proxy.Close()
	t.Setenv("MOBULA_ENDPOINTS", proxy.URL)
	_, stderr := runCommand(t, exitSuccess, "", "restore", "-r", "s3://undo/")
	require.Contains(t, stderr, "skipped s3://undo/deleted")
	require.Contains(t, requireFailure(t, 1, "restore", "--version-id", versions[0].VersionID, "s3://undo/replaced"), "1 of 1 keys changed")
	require.Equal(t, "newnew", requireSuccess(t, "cat", "s3://undo/deleted", "s3://undo/replaced"))
}

func TestOneDeniedKeyDoesNotStandForTheOthers(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://runs")
	key := cluster.CreateUser("alice")
	requireSuccess(t, "admin", "grant", "add", "--user", "alice", "s3://runs/granted/", "--write")
	t.Setenv("AWS_ACCESS_KEY_ID", key.Id)
	t.Setenv("AWS_SECRET_ACCESS_KEY", key.Secret)
	directory := writeTree(t, map[string]string{"denied": "0", "granted/a": "1", "granted/b": "2"})
	require.Contains(t, requireFailure(t, 1, "cp", "-r", "--parallel", "1", directory, "s3://runs/"), "1 of 3 files were not copied")
	require.Equal(t, "12", requireSuccess(t, "cat", "s3://runs/granted/a", "s3://runs/granted/b"))
	require.False(t, affectsAllTransfers(&client.Error{Status: http.StatusServiceUnavailable, Message: api.NoIntactCopy}))

	alice := newDirectClient(t, cluster.EastURL, key.Id, key.Secret)
	require.True(t, client.IsRejected(alice.DeleteObjects(t.Context(), "runs", []string{"denied"})))
	err := alice.DeleteObjects(t.Context(), "runs", []string{"granted/a", "denied"})
	require.Equal(t, api.CodeAccessDenied, client.GetErrorCode(err))
	require.False(t, client.IsRejected(err), "the call deleted granted/a")
}
