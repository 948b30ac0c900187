package cli

import (
	"bytes"
	"compress/gzip"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func compressRandomBytes(t *testing.T, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func TestTruncatedStreamReplacesNoObject(t *testing.T) {
	startCluster(t, nodetest.Options{})
	putKeys(t, "runs", "a")
	small, large := compressRandomBytes(t, 100), compressRandomBytes(t, client.PartSize+100)
	for _, stream := range []string{small[:2], small[:50], small + small[:len(small)-1], large[:len(large)-1]} {
		_, stderr := runCommand(t, 1, stream, "cp", "-", "s3://runs/a")
		require.Contains(t, stderr, "was not replaced")
		require.Equal(t, "a\n", requireSuccess(t, "cat", "s3://runs/a"))
		putObject(t, "s3://runs/new", stream)
		requireSuccess(t, "rm", "s3://runs/new")
	}
	for _, stream := range []string{small, large, small + "appended index", "\x1f\x8b is no gzip header" + large, "x", ""} {
		putObject(t, "s3://runs/a", stream)
		require.True(t, stream == requireSuccess(t, "cat", "s3://runs/a"))
	}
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
