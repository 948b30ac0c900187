package cli

import (
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func generateText(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return string(data)
}

func listURLs(t *testing.T, arguments ...string) (urls []string) {
	for _, entry := range decodeLines[listEntry](t, requireSuccess(t, append([]string{"ls", "--json"}, arguments...)...)) {
		urls = append(urls, entry.URL)
	}
	return urls
}

// interceptRequests routes the test's commands through a proxy that answers 403 unless allow returns true.
func interceptRequests(t *testing.T, cluster *nodetest.Cluster, allow func(*http.Request) bool) {
	target, err := url.Parse(cluster.EastURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if allow(request) {
			proxy.ServeHTTP(response, request)
		} else {
			response.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("MOBULA_ENDPOINTS", server.URL)
}

func TestObjectCommands(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://data")
	large := generateText(client.PartSize + 12345)

	t.Run("single objects", func(t *testing.T) {
		source := writeTree(t, map[string]string{"a b%20.txt": "GATTACA"})
		requireSuccess(t, "cp", source+"/a b%20.txt", "s3://data/one/")
		requireSuccess(t, "cp", "s3://data/one/a b%20.txt", "s3://data/one/sub/")
		assert.Equal(t, "GATTACAGATTACA", requireSuccess(t, "cat", "s3://data/one/a b%20.txt", "s3://data/one/sub/a b%20.txt"))
		assert.Equal(t, "GATTACA", requireSuccess(t, "cp", "s3://data/one/a b%20.txt", "-"))
		assert.Equal(t, []string{"s3://data/one/a b%20.txt", "s3://data/one/sub/"}, listURLs(t, "s3://data/one/"))
		assert.Equal(t, []string{"s3://data/"}, listURLs(t))

		status := decodeLines[api.ObjectStatus](t, requireSuccess(t, "stat", "--json", "s3://data/one/a b%20.txt"))[0]
		assert.EqualValues(t, 7, status.Size)
		assert.Equal(t, fmt.Sprintf("%x", md5.Sum([]byte("GATTACA"))), status.ETag)
		require.Len(t, status.Copies, 2)
		assert.ElementsMatch(t, []string{"east", "west"}, []string{status.Copies[0].Site, status.Copies[1].Site})

		destination := writeTree(t, map[string]string{"private": "old"})
		require.NoError(t, os.Chmod(destination+"/private", 0o600))
		require.NoError(t, os.Symlink("private", destination+"/link"))
		for _, target := range []string{destination, destination + "/new/", destination + "/link", os.DevNull} {
			requireSuccess(t, "cp", "s3://data/one/a b%20.txt", target)
		}
		assert.Contains(t, requireFailure(t, exitFailure, "cp", "s3://data/absent", destination+"/private"), "NoSuchKey")
		assert.Equal(t, map[string]string{"a b%20.txt": "GATTACA", "new/a b%20.txt": "GATTACA", "private": "GATTACA"}, readTree(t, destination))
		info, err := os.Stat(destination + "/private")
		require.NoError(t, err)
		assert.EqualValues(t, 0o600, info.Mode().Perm())
	})

	t.Run("trees", func(t *testing.T) {
		files := map[string]string{"empty": "", "deep/er/large.bam": large, "é \n+.txt": "odd"}
		for index := range 200 {
			files[fmt.Sprintf("d%d/%d", index%7, index)] = fmt.Sprint(index)
		}
		source := writeTree(t, files)
		require.NoError(t, os.Symlink("d0/0", source+"/link"))
		files["link"] = "0"
		requireSuccess(t, "cp", "-r", source, "s3://data/tree")
		putObject(t, "s3://data/tree2/bystander", "")
		requireSuccess(t, "cp", "-r", "s3://data/tree", "s3://data/copy/")
		destination := filepath.Join(t.TempDir(), "new")
		requireSuccess(t, "cp", "-r", "s3://data/copy", destination)
		require.True(t, maps.Equal(files, readTree(t, destination)))

		var transferCount atomic.Int64
		interceptRequests(t, cluster, func(request *http.Request) bool {
			if strings.HasPrefix(request.URL.Path, "/data/") {
				transferCount.Add(1)
			}
			return true
		})
		require.NoError(t, os.WriteFile(source+"/d1/1", []byte("X"), 0o666))
		files["d1/1"] = "X"
		requireSuccess(t, "cp", "-r", "--skip-identical", source, "s3://data/tree")
		requireSuccess(t, "cp", "-r", "--skip-identical", "s3://data/tree", "s3://data/copy")
		requireSuccess(t, "cp", "-r", "--skip-identical", "s3://data/copy", destination)
		assert.EqualValues(t, 3, transferCount.Load())
		require.True(t, maps.Equal(files, readTree(t, destination)))

		requireSuccess(t, "rm", "-r", "s3://data/tree")
		assert.Equal(t, []string{"s3://data/tree2/bystander"}, listURLs(t, "-r", "s3://data/tree"))
		assert.Contains(t, requireFailure(t, exitFailure, "cp", "-r", "s3://data/tree", destination), "no key starts with")
	})

	t.Run("upload reports what it cannot copy", func(t *testing.T) {
		source := writeTree(t, map[string]string{"good": "1"})
		require.NoError(t, os.Symlink("absent", source+"/dangling"))
		require.NoError(t, os.Symlink(".", source+"/cycle"))
		require.NoError(t, syscall.Mkfifo(source+"/pipe", 0o666))
		assert.Contains(t, requireFailure(t, exitFailure, "cp", "-r", source, "s3://data/partly/"), "3 of 4 files were not copied")
		assert.Equal(t, []string{"s3://data/partly/good"}, listURLs(t, "-r", "s3://data/partly/"))
	})

	t.Run("download stays inside its directory", func(t *testing.T) {
		for _, key := range []string{"good", "../outside", "/absolute", "a//b", "link/outside", "..", "file"} {
			putObject(t, "s3://data/paths/"+key, "new")
		}
		parent := writeTree(t, map[string]string{"target/existing": "old", "outside": "old"})
		require.NoError(t, os.Symlink("..", parent+"/target/link"))
		require.NoError(t, os.Symlink("../outside", parent+"/target/file"))
		assert.Contains(t, requireFailure(t, exitFailure, "cp", "-r", "s3://data/paths/", parent+"/target"), "5 of 7 files were not copied")
		requireFailure(t, exitFailure, "cp", "s3://data/paths/..", parent+"/target")
		assert.Equal(t, map[string]string{"target/existing": "old", "target/good": "new", "target/file": "new", "outside": "old"}, readTree(t, parent))
	})

	t.Run("failed download keeps the old file", func(t *testing.T) {
		putObject(t, "s3://data/large", large)
		interceptRequests(t, cluster, func(request *http.Request) bool { return !strings.HasPrefix(request.Header.Get("Range"), "bytes=1") })
		destination := writeTree(t, map[string]string{"large": "old"})
		requireFailure(t, exitFailure, "cp", "s3://data/large", destination)
		require.True(t, maps.Equal(map[string]string{"large": "old"}, readTree(t, destination)))
	})

	t.Run("repeated upload reuses its parts", func(t *testing.T) {
		var partCount, completionCount atomic.Int64
		interceptRequests(t, cluster, func(request *http.Request) bool {
			if request.Method == http.MethodPut {
				partCount.Add(1)
			}
			return request.Method != http.MethodPost || request.URL.Query().Has("uploads") || completionCount.Add(1) > 1
		})
		path := writeTree(t, map[string]string{"large": large}) + "/large"
		requireFailure(t, exitFailure, "cp", path, "s3://data/resumed")
		requireSuccess(t, "cp", path, "s3://data/resumed")
		assert.EqualValues(t, 2, partCount.Load())
		assert.True(t, large == requireSuccess(t, "cat", "s3://data/resumed"))
		assert.Empty(t, readTree(t, os.Getenv("XDG_CACHE_HOME")))
	})

	t.Run("file that grows during its upload is not stored", func(t *testing.T) {
		path := writeTree(t, map[string]string{"large": large}) + "/large"
		interceptRequests(t, cluster, func(*http.Request) bool { return assert.NoError(t, os.Truncate(path, int64(len(large)+1))) })
		assert.Contains(t, requireFailure(t, exitFailure, "cp", path, "s3://data/growing"), "was modified during the upload")
		assert.Empty(t, listURLs(t, "s3://data/growing"))
	})

	t.Run("file that reports no size", func(t *testing.T) {
		requireSuccess(t, "cp", "/proc/version", "s3://data/version")
		assert.Contains(t, requireSuccess(t, "cat", "s3://data/version"), "Linux")
		path := writeTree(t, map[string]string{"empty": ""}) + "/empty"
		interceptRequests(t, cluster, func(*http.Request) bool { return assert.NoError(t, os.Truncate(path, 1)) })
		assert.Contains(t, requireFailure(t, exitFailure, "cp", "--skip-identical", path, "s3://data/begun"), "was modified during the upload")
		assert.Empty(t, listURLs(t, "s3://data/begun"))
	})

	t.Run("interrupted stdin is not stored", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		stdin, producer := io.Pipe()
		defer producer.Close()
		go func() {
			_, _ = producer.Write([]byte("half"))
			cancel()
		}()
		assert.Equal(t, exitFailure, Execute(ctx, []string{"cp", "-", "s3://data/interrupted"}, stdin, io.Discard, io.Discard))
		assert.Empty(t, listURLs(t, "s3://data/interrupted"))
	})

	t.Run("keys are printed as text", func(t *testing.T) {
		putObject(t, "s3://data/escape/\x1b[2J\nx", "")
		assert.Contains(t, requireSuccess(t, "ls", "s3://data/escape/"), `s3://data/escape/\x1b[2J\nx`)
		assert.NotContains(t, requireSuccess(t, "__complete", "cat", "s3://data/escape/"), "s3://")
		assert.Contains(t, requireSuccess(t, "__complete", "cat", "s3://data/esc"), "s3://data/escape/\n")
	})

	t.Run("users", func(t *testing.T) {
		status := decodeLines[api.ClusterStatus](t, requireSuccess(t, "admin", "status", "--json"))[0]
		for index, site := range status.Sites {
			require.Equal(t, api.StateActive, site.State)
			require.Equal(t, site.Witness, site.FreeBytes == 0)
			status.Sites[index] = api.SiteStatus{Name: site.Name, Witness: site.Witness, Reachable: site.Reachable, NodeCount: site.NodeCount, LiveNodeCount: site.LiveNodeCount}
		}
		assert.Equal(t, []api.SiteStatus{
			{Name: "east", Reachable: true, NodeCount: 5, LiveNodeCount: 5},
			{Name: "west", Reachable: true, NodeCount: 5, LiveNodeCount: 5},
			{Name: "witness", Witness: true, Reachable: true, NodeCount: 1, LiveNodeCount: 1},
		}, status.Sites)
		credentials := decodeLines[api.UserCredentials](t, requireSuccess(t, "admin", "user", "add", "--json", "alice"))[0]
		assert.Contains(t, requireFailure(t, exitFailure, "admin", "user", "add", "alice"), api.CodeConflict)
		assert.Contains(t, decodeLines[api.User](t, requireSuccess(t, "admin", "user", "ls", "--json")), api.User{Name: "alice"})

		t.Setenv("AWS_ACCESS_KEY_ID", credentials.AccessKey)
		assert.Contains(t, requireFailure(t, exitFailure, "job", "ls"), "Check AWS_ACCESS_KEY_ID")
		t.Setenv("AWS_SECRET_ACCESS_KEY", credentials.SecretKey)
		for _, line := range []string{"admin status", "admin user ls", "admin user add bob", "stat s3://data/absent", "ls s3://data"} {
			assert.Contains(t, requireFailure(t, exitFailure, strings.Fields(line)...), api.CodeAccessDenied, line)
		}
	})

	t.Run("bucket removal through the second gateway", func(t *testing.T) {
		cluster.KillNode("east-gateway-1")
		assert.Contains(t, requireFailure(t, exitFailure, "rb", "s3://data"), "mobula rm -r")
		requireSuccess(t, "rm", "-r", "s3://data")
		requireSuccess(t, "rb", "s3://data")
		assert.Empty(t, listURLs(t))
	})
}
