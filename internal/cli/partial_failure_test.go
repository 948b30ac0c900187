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

	administrator := newDirectClient(t, cluster.EastURL, cluster.AccessKey, cluster.SecretKey)
	_, err = administrator.PutObject(t.Context(), "runs", "readable/c", nil, client.PutOptions{})
	require.NoError(t, err)
	t.Setenv("AWS_ACCESS_KEY_ID", cluster.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", cluster.SecretKey)
	requireSuccess(t, "admin", "grant", "add", "--user", "alice", "s3://runs/readable/")
	err = alice.MoveObject(t.Context(), "runs", "readable/c", "runs", "granted/b")
	require.ErrorContains(t, err, "the source was not deleted")
	require.False(t, client.IsRejected(err), "the call replaced granted/b")
	require.Error(t, administrator.MoveObject(t.Context(), "runs", "readable/c", "runs", "readable/c"))
	requireSuccess(t, "stat", "s3://runs/readable/c")

	// A listing is refused, and not reduced to the granted keys.
	t.Setenv("AWS_ACCESS_KEY_ID", key.Id)
	t.Setenv("AWS_SECRET_ACCESS_KEY", key.Secret)
	requireRefusal(t, "sync --delete s3://runs/ "+directory, "nothing was deleted")
	require.Len(t, readTree(t, directory), 3)
}

func TestGrantsOnPrefixesSufficeForGlobsAndDirectories(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a", "a/1", "b/1", "c[1]/1", "hidden/1", "read/d", "read/d/1")
	requireSuccess(t, "versioning", "enable", "s3://runs")
	requireSuccess(t, "rm", "-r", "s3://runs/absent")
	assert.Empty(t, listURLs(t, "--versions", "s3://runs/absent"), "a directory's name has a delete marker")
	key := cluster.CreateUser("alice")
	requireSuccess(t, "admin", "grant", "add", "--user", "alice", "s3://runs/read/")
	for _, prefix := range []string{"a/", "b/", "c[1]/", "read/d/"} {
		requireSuccess(t, "admin", "grant", "add", "--user", "alice", "s3://runs/"+prefix, "--write")
	}
	t.Setenv("AWS_ACCESS_KEY_ID", key.Id)
	t.Setenv("AWS_SECRET_ACCESS_KEY", key.Secret)

	t.Run("denials", func(t *testing.T) {
		for _, command := range []string{
			"ls s3://runs/{a,hidden}/*", "ls s3://runs/*/1", "rm --glob s3://runs/{a,hidden}/*", "rm -r s3://runs/hidden", "rm -r s3://runs/hidden*",
			"rm -r --glob s3://runs/{a,hidden}", "rm --glob s3://runs/{a,b}",
			"rm s3://runs/hidden*", "rm s3://runs/a", "rm -r s3://runs/read/d", "restore -r s3://runs/hidden", "restore s3://runs/a",
		} {
			assert.Contains(t, requireFailure(t, exitFailure, strings.Fields(command)...), api.CodeAccessDenied, command)
		}
		requireSuccess(t, "cat", "s3://runs/a/1", "s3://runs/read/d/1")
	})
	t.Run("globs", func(t *testing.T) {
		for _, pattern := range []string{"{a,b}/*", "{a,b}/", "{a,b}/1"} {
			assert.Equal(t, []string{"s3://runs/a/1", "s3://runs/b/1"}, listURLs(t, "s3://runs/"+pattern))
		}
		requireSuccess(t, "rm", "--glob", "s3://runs/{read/d,b}/*")
		assert.Empty(t, listURLs(t, "s3://runs/b/"))
	})
	t.Run("directories", func(t *testing.T) {
		for _, directory := range []string{"s3://runs/a", "s3://runs/c[1]"} {
			requireSuccess(t, "rm", "-r", directory)
			assert.Contains(t, requireFailure(t, exitFailure, "cat", directory+"/1"), "NoSuchKey")
			requireSuccess(t, "restore", "-r", directory)
			requireSuccess(t, "cat", directory+"/1")
		}
		requireSuccess(t, "restore", "-r", "s3://runs/b")
		requireSuccess(t, "rm", "-r", "--glob", "s3://runs/{a,b}")
		assert.Empty(t, append(listURLs(t, "s3://runs/a/"), listURLs(t, "s3://runs/b/")...))
	})
}
