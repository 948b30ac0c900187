package cli

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

// callbackReader calls itself at its end.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestPipeReplacesAnObjectOnlyWithOverwrite(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a")
	_, stderr := runCommand(t, exitFailure, "short", "cp", "-", "s3://runs/a")
	require.Contains(t, stderr, "--overwrite")
	require.Contains(t, requireFailure(t, exitFailure, "cp", os.DevNull, "s3://runs/a"), "--overwrite")
	require.Equal(t, "a\n", requireSuccess(t, "cat", "s3://runs/a"))

	// Another client creates the key during the upload.
	for _, size := range []int{1, client.PartSize + 1} {
		url := fmt.Sprint("s3://runs/", size)
		stdin := io.MultiReader(bytes.NewReader(make([]byte, size)), callbackReader(func() {
			assert.Equal(t, exitSuccess, Execute(t.Context(), []string{"cp", "-", url}, strings.NewReader("first"), io.Discard, io.Discard))
		}))
		require.Equal(t, exitFailure, Execute(t.Context(), []string{"cp", "-", url}, stdin, io.Discard, io.Discard))
		require.Equal(t, "first", requireSuccess(t, "cat", url))
	}
	runCommand(t, exitSuccess, "new", "cp", "--overwrite", "-", "s3://runs/a")
	require.Equal(t, "new", requireSuccess(t, "cat", "s3://runs/a"))
}

func TestPipeThatEndsInsideACompressedStreamStoresNothing(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a")
	for _, size := range []int{1000, client.PartSize + 1000} {
		var buffer bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&buffer, gzip.NoCompression)
		_, _ = writer.Write(make([]byte, size))
		require.NoError(t, writer.Close())
		intact, truncated := buffer.String(), buffer.String()[:buffer.Len()-100]
		for _, url := range []string{"s3://runs/a", "s3://runs/new"} {
			for _, content := range []string{truncated, truncated + "\n", intact[:len(intact)-1] + "\n", intact[:len(intact)-9] + "\n"} {
				_, stderr := runCommand(t, exitFailure, content, "cp", "--overwrite", "-", url)
				require.Contains(t, stderr, "nothing was stored")
			}
		}
		require.Equal(t, "a\n", requireSuccess(t, "cat", "s3://runs/a"))
		requireFailure(t, exitFailure, "stat", "s3://runs/new")
		for _, content := range []string{intact, intact + intact, intact + "trailing text", intact + "\n", intact[:20] + "damage" + intact[26:], "", intact[:1], intact[1:]} {
			putObject(t, "s3://runs/b", content)
		}
		runCommand(t, exitSuccess, truncated, "put", "s3://runs/b", "--", "cat")
	}
}

func TestEmptyPipeIsNoCompressedFile(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a.gz", "a.bam", "a.txt")
	for _, key := range []string{"a.gz", "a.bam"} {
		require.Contains(t, requireFailure(t, exitFailure, "cp", "--overwrite", "-", "s3://runs/"+key), "nothing was stored")
		require.Equal(t, key+"\n", requireSuccess(t, "cat", "s3://runs/"+key))
	}
	require.Contains(t, requireFailure(t, exitFailure, "cp", "-", "s3://runs/new.zst"), "is empty")
	requireFailure(t, exitFailure, "stat", "s3://runs/new.zst")

	requireSuccess(t, "cp", "--overwrite", "-", "s3://runs/a.txt")
	requireSuccess(t, "put", "s3://runs/a.gz", "--", "cat")
	require.Empty(t, requireSuccess(t, "cat", "s3://runs/a.txt", "s3://runs/a.gz"))
}

func TestKnownBugDeadProducerOfTextReplacesAnObject(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a")
	producer := exec.CommandContext(t.Context(), "sh", "-c", "echo first line; kill -9 $$")
	output, err := producer.Output()
	require.Error(t, err)
	status := Execute(t.Context(), []string{"cp", "--overwrite", "-", "s3://runs/a"}, bytes.NewReader(output), io.Discard, io.Discard)
	testenv.ExpectBugIf(t, "K10a", status == exitSuccess, "the object is now %q", requireSuccess(t, "cat", "s3://runs/a"))
}

func TestPutStoresOnlyTheOutputOfASuccessfulCommand(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a")
	large := fmt.Sprintf("head -c %d /dev/zero", client.PartSize+1)
	for _, script := range []string{"echo short; exit 3", "echo short; kill -9 $$", "exec >&-; exit 1", large + "; false"} {
		require.Contains(t, requireFailure(t, exitFailure, "put", "s3://runs/a", "--", "sh", "-c", script), "nothing was stored")
		require.Equal(t, "a\n", requireSuccess(t, "cat", "s3://runs/a"))
	}
	requireFailure(t, exitFailure, "put", "s3://runs/a", "--", "no-such-program")
	requireFailure(t, exitFailure, "put", "s3://absent/a", "--", "yes")
	requireFailure(t, exitUsage, "put", "s3://runs/a", "echo")
	requireFailure(t, exitUsage, "put", "s3://runs/", "--", "echo")
	runCommand(t, exitSuccess, "acgt", "put", "s3://runs/a", "--", "tr", "a-z", "A-Z")
	require.Equal(t, "ACGT", requireSuccess(t, "cat", "s3://runs/a"))
	requireSuccess(t, "put", "s3://runs/a", "--", "sh", "-c", large)
	require.Len(t, requireSuccess(t, "cat", "s3://runs/a"), client.PartSize+1)
}

func TestRemoveResolvesEveryGlobBeforeItDeletes(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "run[1]/a.tmp", "run1/a.tmp", "b.tmp")
	runLine(t, "rm --glob s3://runs/run[1]/* s3://runs/run[1]/*.tmp")
	require.Equal(t, "run1/a.tmp\n", requireSuccess(t, "cat", "s3://runs/run1/a.tmp"))
	runLine(t, "rm --glob s3://runs/{b*,*.tmp}")
}

func TestListAndRemoveRejectAmbiguousGlobs(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a/run/s[1].fq", "a/run/s1.fq", "b/*.fq", "b/s1.fq")
	for _, command := range []string{"ls", "rm --glob"} {
		for _, pattern := range []string{"a/**/s[1].fq", "b/*.fq"} {
			requireRefusal(t, command+" s3://runs/"+pattern, "ambiguous")
		}
	}
	require.Equal(t, 4, strings.Count(runLine(t, "ls -r s3://runs/"), "\n"))
}

func TestAmbiguityOfAGlobCoversDirectories(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "out/*", "out/run1/a", "lab/a/s[1]/scratch", "lab/a/s1/keep", "run*/a", "run1/a", "only*/a")
	for _, command := range []string{"ls", "rm -r --glob"} {
		for _, pattern := range []string{"out/*", "lab/*/s[1]", "run*"} {
			requireRefusal(t, command+" s3://runs/"+pattern, "ambiguous")
		}
	}
	runLine(t, "rm -r --glob s3://runs/only*")
	require.Equal(t, 6, strings.Count(runLine(t, "ls -r s3://runs/"), "\n"))
}
