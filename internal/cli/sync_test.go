package cli

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestSyncCopiesDifferencesAndDeletesExtras(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "in/extra", "in/kept.tmp", "in/same", "in/d/changed", "inside")
	files := map[string]string{"same": "in/same\n", "d/changed": "IN/d/changed\n", "large": generateText(client.PartSize + 1), "skipped.tmp": ""}
	source := writeTree(t, files)
	const flags = "sync --delete --exclude *.tmp "
	require.Equal(t, "copy "+source+"/d/changed -> s3://runs/in/d/changed\ncopy "+source+"/large -> s3://runs/in/large\ndelete s3://runs/in/extra\n",
		runLine(t, flags+"--dry-run "+source+" s3://runs/in"))
	require.Len(t, listURLs(t, "-r", "s3://runs/"), 5)
	runLine(t, flags+source+" s3://runs/in")
	require.Equal(t, []string{"s3://runs/in/d/changed", "s3://runs/in/kept.tmp", "s3://runs/in/large", "s3://runs/in/same", "s3://runs/inside"},
		listURLs(t, "-r", "s3://runs/"))

	putObject(t, "s3://runs/copy/extra", "")
	runLine(t, flags+"s3://runs/in/ s3://runs/copy/")
	destination := writeTree(t, map[string]string{"d/extra": "", "same": "IN/same\n", "skipped.tmp": ""})
	require.Empty(t, runLine(t, "sync --dry-run --exclude * s3://runs/copy "+destination+"/absent"))
	require.NoDirExists(t, destination+"/absent")
	require.Equal(t, 4, strings.Count(runLine(t, flags+"--dry-run s3://runs/copy "+destination), "\n"))
	runLine(t, flags+"s3://runs/copy "+destination)
	require.True(t, assert.ObjectsAreEqual(files, readTree(t, destination)))

	// Nothing differs now.
	interceptRequests(t, cluster, func(request *http.Request) bool { return request.Method == http.MethodGet })
	for _, pair := range []string{source + " s3://runs/in", "s3://runs/in s3://runs/copy", "s3://runs/copy " + destination} {
		require.Empty(t, runLine(t, flags+"--dry-run "+pair))
		runLine(t, flags+pair)
	}
}

func TestSyncDeletesNothingInDoubt(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "in/a", "in/d/b", "other/c")
	broken, local := writeTree(t, map[string]string{"a": ""}), writeTree(t, map[string]string{"precious": ""})
	require.NoError(t, os.Symlink("unmounted", broken+"/d"))
	for _, pair := range []string{
		broken + " s3://runs/in", broken + "/absent s3://runs/in", t.TempDir() + " s3://runs/in", "s3://runs/absent s3://runs/in",
		"s3://absent/in s3://runs/in", "s3://runs/absent " + local, "--exclude */ " + broken + " s3://runs/in",
	} {
		requireFailure(t, exitFailure, strings.Fields("sync --delete "+pair)...)
	}
	requireFailure(t, exitUsage, "sync", "--delete", "s3://runs/in/d", "s3://runs/in")
	require.Len(t, listURLs(t, "-r", "s3://runs/"), 3)

	// The key's file lies behind a link.
	linked := writeTree(t, map[string]string{"real/other": ""})
	require.NoError(t, os.Symlink("real", linked+"/d"))
	runLine(t, "sync --delete s3://runs/in "+linked)
	require.FileExists(t, linked+"/d/b")

	interceptRequests(t, cluster, func(request *http.Request) bool { return !request.URL.Query().Has("list-type") })
	requireFailure(t, exitFailure, "sync", "--delete", "s3://runs/other", local)
	require.FileExists(t, local+"/precious")
}

func TestSyncDeletesOnlyWhatTheSourceLacks(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "in/d/a", "in/raw/b")
	direct := newDirectClient(t, cluster.EastURL, cluster.AccessKey, cluster.SecretKey)

	t.Run("source without files", func(t *testing.T) {
		mountPoints, local := t.TempDir(), writeTree(t, map[string]string{"precious": ""})
		require.NoError(t, os.Mkdir(mountPoints+"/d", 0o777))
		for _, key := range []string{"markers/", "markers/d/"} {
			_, err := direct.PutObject(t.Context(), "runs", key, nil, client.PutOptions{})
			require.NoError(t, err)
		}
		for _, pair := range []string{
			mountPoints + " s3://runs/in", "--exclude precious " + local + " s3://runs/in", "s3://runs/markers " + local, "--exclude d --exclude raw s3://runs/in " + local,
		} {
			requireRefusal(t, "sync --delete "+pair, "nothing was deleted")
		}
		require.Len(t, listURLs(t, "-r", "s3://runs/in/"), 2)
		require.FileExists(t, local+"/precious")
	})

	t.Run("pattern that starts with an argument", func(t *testing.T) {
		parent := writeTree(t, map[string]string{"project/d/a": "in/d/a\n"})
		t.Chdir(parent)
		for _, pattern := range []string{parent + "/project/raw", "project/raw/", "./project/*/b", "{x,project/raw}", "in/raw", "runs/in/raw", "~/project/raw", "../project/raw"} {
			requireFailure(t, exitUsage, "sync", "--delete", "--exclude", pattern, "project", "s3://runs/in")
		}
		require.Len(t, listURLs(t, "-r", "s3://runs/in/"), 2)
		runLine(t, "sync --delete --exclude raw --exclude project/** project s3://runs/in")
		require.NoError(t, os.Mkdir("project/project", 0o777))
		runLine(t, "sync --delete --exclude raw --exclude project/cache project s3://runs/in")
	})

	t.Run("links", func(t *testing.T) {
		local := writeTree(t, map[string]string{"2027/real/a": "in/d/a\n", "2027/real/kept.tmp": "", "2027/real/extra": "", "old/extra": ""})
		for name, target := range map[string]string{"d": "current/real", "current": "2027", "reference": t.TempDir(), "unmounted": "/absent", "stale": "old"} {
			require.NoError(t, os.Symlink(target, local+"/"+name))
		}
		require.NoError(t, os.Link(local+"/2027/real/a", local+"/2027/real/second"))
		line := "sync --delete --exclude d/*.tmp --exclude {reference,unmounted}/ s3://runs/in " + local
		require.Equal(t, fmt.Sprintf("copy s3://runs/in/raw/b -> %[1]s/raw/b\ndelete %[1]s/2027/real/extra\ndelete %[1]s/2027/real/second\n"+
			"delete %[1]s/old/extra\ndelete %[1]s/stale\n", local), runLine(t, line+" --dry-run"))
		runLine(t, line)
		require.Equal(t, map[string]string{"2027/real/a": "in/d/a\n", "2027/real/kept.tmp": "", "raw/b": "in/raw/b\n"}, readTree(t, local))
		require.FileExists(t, local+"/d/a")
		require.FileExists(t, local+"/reference")
		require.FileExists(t, local+"/unmounted")
	})

	t.Run("link to excluded keys outside the destination", func(t *testing.T) {
		local := t.TempDir()
		require.NoError(t, os.Symlink(writeTree(t, map[string]string{"b": ""}), local+"/volume"))
		require.NoError(t, os.Symlink("volume", local+"/raw"))
		runLine(t, "sync --delete --exclude b s3://runs/in "+local)
		require.FileExists(t, local+"/raw/b")
	})

	t.Run("two keys for one name of a hard-linked file", func(t *testing.T) {
		local := writeTree(t, map[string]string{"d/a": "same"})
		require.NoError(t, os.Link(local+"/d/a", local+"/d/b"))
		for _, key := range []string{"d/a", "d/b"} {
			putObject(t, "s3://runs/linked/"+key, "same")
		}
		runLine(t, "sync s3://runs/linked "+local)
		require.NoError(t, os.Symlink("d", local+"/latest"))
		putObject(t, "s3://runs/linked/latest/a", "other")
		requireRefusal(t, "sync --parallel 1 s3://runs/linked "+local, "maps to the same local file")
		require.Equal(t, map[string]string{"d/a": "same", "d/b": "same"}, readTree(t, local))
	})

	t.Run("partial downloads", func(t *testing.T) {
		local := t.TempDir()
		root, err := os.OpenRoot(local)
		require.NoError(t, err)
		defer root.Close()
		for _, isResumable := range []bool{false, true} {
			file, _, err := openPartialFile(root, "large", isResumable)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		runLine(t, "sync --delete s3://runs/in "+local)
		require.Len(t, readTree(t, local), 4)
		runLine(t, "sync "+local+" s3://runs/backup")
		require.Len(t, listURLs(t, "-r", "s3://runs/backup/"), 2)
		files, err := listAssetFiles(local, "asset", nil)
		require.NoError(t, err)
		require.Len(t, files, 2)
	})
}

func TestMoveAndDryRuns(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "in/a", "in/d/b", "inside")
	for _, pair := range []string{"-r s3://runs/in s3://runs/in/d", "-r s3://runs/in/d s3://runs/in", "s3://runs/in/a s3://runs/in/", "s3://runs/in/a ."} {
		requireFailure(t, exitUsage, strings.Fields("mv "+pair)...)
	}
	require.Equal(t, "move s3://runs/in/a -> s3://runs/out/a\nmove s3://runs/in/d/b -> s3://runs/out/d/b\n", runLine(t, "mv -r --dry-run s3://runs/in s3://runs/out"))
	require.Equal(t, "delete s3://runs/in/a\ndelete s3://runs/in/d/b\n", runLine(t, "rm -r --dry-run s3://runs/in"))
	require.Equal(t, "delete s3://runs/inside\n", runLine(t, "rm --dry-run s3://runs/inside s3://runs/absent"))
	require.Equal(t, "delete s3://runs/in/a\n", runLine(t, "rm --dry-run --glob s3://runs/*/a"))
	requireFailure(t, exitFailure, "mv", "--dry-run", "s3://runs/absent", "s3://runs/b")
	requireFailure(t, exitFailure, "mv", "s3://runs/inside", "s3://absent/")
	requireRefusal(t, "mv s3://runs/inside s3://runs/in/d", "write s3://runs/in/d/ to move into it")
	require.Len(t, listURLs(t, "-r", "s3://runs/"), 3)
	runLine(t, "mv -r s3://runs/in s3://runs/out")
	runLine(t, "mv s3://runs/inside s3://runs/out/")
	require.Equal(t, []string{"s3://runs/out/a", "s3://runs/out/d/b", "s3://runs/out/inside"}, listURLs(t, "-r", "s3://runs/"))
	require.Equal(t, "in/d/b\n", runLine(t, "cat s3://runs/out/d/b"))
}

func TestOppositeMovesOfEqualObjectsLoseNothing(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://runs")
	putObject(t, "s3://runs/a", "equal")
	putObject(t, "s3://runs/b", "equal")
	// Both have read their source before either copies, and both copy before either deletes.
	barriers := map[string]*sync.WaitGroup{http.MethodPut: {}, http.MethodDelete: {}}
	barriers[http.MethodPut].Add(2)
	barriers[http.MethodDelete].Add(2)
	interceptRequests(t, cluster, func(request *http.Request) bool {
		if barrier := barriers[request.Method]; barrier != nil {
			barrier.Done()
			barrier.Wait()
		}
		return true
	})
	var moves sync.WaitGroup
	var failureCount atomic.Int32
	for _, arguments := range [][]string{{"mv", "s3://runs/a", "s3://runs/b"}, {"mv", "s3://runs/b", "s3://runs/a"}} {
		moves.Go(func() { failureCount.Add(int32(Execute(t.Context(), arguments, nil, io.Discard, io.Discard))) })
	}
	moves.Wait()
	require.EqualValues(t, 2, failureCount.Load())
	require.Len(t, listURLs(t, "-r", "s3://runs/"), 2)
}
