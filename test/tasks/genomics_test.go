package tasks

import (
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// alignmentScript writes a reference, and 60,000 reads of it as an indexed BAM and as a CRAM. The BAM is a large blob.
const alignmentScript = `set -e -o pipefail; cd "$0"
awk 'BEGIN {
	srand(1); for (i = 0; i < 20000; i++) reference = reference substr("ACGT", int(rand() * 4) + 1, 1)
	print ">chr1\n" reference > "reference.fa"; print "@SQ\tSN:chr1\tLN:20000"
	for (i = 0; i < 60000; i++) {
		start = int(rand() * 19900) + 1; quality = ""
		for (j = 0; j < 50; j++) quality = quality sprintf("%c", 48 + int(rand() * 20))
		print "read" i "\t0\tchr1\t" start "\t60\t50M\t*\t0\t0\t" substr(reference, start, 50) "\t" quality
	}
}' | samtools sort -o a.bam
samtools index a.bam; samtools view -C -T reference.fa -o a.cram a.bam`

// requireRun runs a job that must succeed, and returns its output.
func requireRun(t *testing.T, c *harness.Cluster, arguments ...string) string {
	t.Helper()
	return c.RunCommand(devcluster.East, harness.Binary, append([]string{"run"}, arguments...)...)
}

// samtools seeks in its input, needs the index beside it, and needs a reference for CRAM.
func TestSamtoolsReadsRegionsAndCRAM(t *testing.T) {
	harness.RequireTool(t, "samtools")
	c := startClusterWithObjects(t, devcluster.Options{}, nil)
	directory := t.TempDir()
	c.RunCommand(devcluster.East, "bash", "-c", alignmentScript, directory)
	for _, name := range []string{"a.bam", "a.bam.bai", "a.cram", "reference.fa"} {
		c.RunCommand(devcluster.East, harness.Binary, "cp", filepath.Join(directory, name), "s3://runs/")
	}

	expected := c.RunCommand(devcluster.East, "samtools", "view", filepath.Join(directory, "a.bam"), "chr1:5000-5100", "chr1:19000-19010")
	require.NotEmpty(t, expected)
	require.Equal(t, expected, requireRun(t, c, "--sidecar", ".bai", "--map", `samtools view "$MOBULA_INPUT_FILE" chr1:5000-5100 chr1:19000-19010 2>&1`, "s3://runs/*.bam"))

	expected = c.RunCommand(devcluster.East, "samtools", "view", "-T", filepath.Join(directory, "reference.fa"), filepath.Join(directory, "a.cram"))
	require.True(t, expected == requireRun(t, c, "--asset", "s3://runs/reference.fa", "--map", `samtools view -T reference.fa "$MOBULA_INPUT_FILE"`, "s3://runs/a.cram"))
	_, stderr, status := runMobula(t, c, "", "run", "--map", `samtools view "$MOBULA_INPUT_FILE"`, "s3://runs/a.cram")
	require.Equal(t, 3, status)
	require.Regexp(t, "(?i)reference", stderr)
}

func TestSortLargerThanTheMemoryLimit(t *testing.T) {
	const lineCount = 1_500_000
	var shuffled, sorted bytes.Buffer
	for index := range lineCount {
		fmt.Fprintf(&shuffled, "%063d\n", index*7919%lineCount)
		fmt.Fprintf(&sorted, "%063d\n", index)
	}
	c := startClusterWithObjects(t, devcluster.Options{}, map[string][]byte{"lines": shuffled.Bytes()})
	for _, phase := range []string{"--map", "--reduce"} {
		require.Equal(t, fmt.Sprintf("%x  -\n", md5.Sum(sorted.Bytes())), requireRun(t, c, "--memory", "32MiB", phase, "sort | md5sum", "s3://runs/lines"))
	}
}

// isReachableByTasks reports whether tasks may traverse directory. Those of a root node run as an unprivileged user.
func isReachableByTasks(directory string) bool {
	for ; os.Geteuid() == 0 && directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if info, err := os.Stat(directory); err != nil || info.Mode()&0o001 == 0 {
			return false
		}
	}
	return true
}

func TestCondaEnvironmentAsToolDirectory(t *testing.T) {
	environment := ""
	for _, directory := range filepath.SplitList(os.Getenv("PATH")) {
		if packages, _ := filepath.Glob(filepath.Join(directory, "..", "conda-meta", "python-3*")); len(packages) > 0 && isReachableByTasks(directory) {
			environment = filepath.Dir(filepath.Clean(directory))
		}
	}
	if environment == "" {
		harness.SkipForMissingTool(t, "a conda environment with Python that tasks can reach")
	}
	c := startClusterWithObjects(t, devcluster.Options{NodeArguments: []string{"--tool-dir=" + environment}}, map[string][]byte{"a.txt": []byte("ACGT")})
	const script = `import hashlib, os, sys; print(sys.prefix, hashlib.md5(sys.stdin.buffer.read()).hexdigest(), os.access(sys.prefix, os.W_OK))`
	require.Equal(t, fmt.Sprintf("%s %x False\n", environment, md5.Sum([]byte("ACGT"))), requireRun(t, c, "--map", "python3 -c '"+script+"'", "s3://runs/a.txt"))
}

// An early stage of a pipeline can fail while the last one exits 0.
func TestOneTruncatedSampleFailsByName(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte(strings.Repeat("ACGT\n", 1000)))
	require.NoError(t, writer.Close())
	objects := map[string][]byte{}
	for index := range 96 {
		objects[fmt.Sprintf("in/%02d.gz", index)] = compressed.Bytes()
	}
	objects["in/40.gz"] = compressed.Bytes()[:compressed.Len()-10]
	c := startClusterWithObjects(t, devcluster.Options{}, objects)

	stdout, stderr, status := runMobula(t, c, "", "run", "--map", "zcat | wc -l", "--reduce", "awk '{n += $1} END {print n}'", "s3://runs/in/")
	require.Equal(t, []any{"", 3}, []any{stdout, status})
	require.Contains(t, stderr, "s3://runs/in/40.gz")

	id := strings.TrimSpace(c.RunCommand(devcluster.East, harness.Binary, "job", "submit", "--map", "zcat | grep -c N", "s3://runs/in/"))
	stdout, _, status = runMobula(t, c, "", "job", "cat", id)
	require.Equal(t, []any{strings.Repeat("0\n", 95), 3}, []any{stdout, status})
	getFailure := func() (result api.TaskResult) {
		require.NoError(t, json.Unmarshal([]byte(c.RunCommand(devcluster.East, harness.Binary, "job", "results", "--failed", "--json", id)), &result))
		return result
	}
	failure := getFailure()
	require.Equal(t, []any{"s3://runs/in/40.gz", 1}, []any{failure.Input, failure.Error.ExitCode})
	require.Contains(t, failure.Error.Stderr, "unexpected end of file")
	require.NoError(t, c.Kill(t.Context(), failure.Node))
	require.Equal(t, failure, getFailure())
}

func TestSaturatedHoldersGetTemporaryCopies(t *testing.T) {
	asset := harness.GenerateBytes(2, 5<<20)
	options := devcluster.Options{StorageNodes: 6, NodeArguments: []string{"--task-slots=1"}}
	c := startClusterWithObjects(t, options, map[string][]byte{"original": []byte("ACGT\n"), "asset": asset})
	// A copy of an object lies on the nodes of the original.
	const inputCount = 60
	for index := range inputCount {
		err := c.East.CopyObject(t.Context(), bucket, "original", bucket, fmt.Sprint("in/", index))
		require.NoError(t, err)
	}
	id := strings.TrimSpace(c.RunCommand(devcluster.East, harness.Binary, "job", "submit", "--asset", "s3://runs/asset", "--map", "sleep 1; cat - asset | md5sum", "s3://runs/in/"))
	expected := fmt.Sprintf("%x  -\n", md5.Sum(append([]byte("ACGT\n"), asset...)))
	require.Equal(t, strings.Repeat(expected, inputCount), c.RunCommand(devcluster.East, harness.Binary, "job", "cat", id))

	original, err := c.East.StatObject(t.Context(), bucket, "original")
	require.NoError(t, err)
	var remoteCount int64
	require.NoError(t, c.East.ScanJobResults(t.Context(), id, false, func(result *api.TaskResult) error {
		if result.Node != original.Copies[0].Node && result.Node != original.Copies[1].Node {
			remoteCount++
		}
		return nil
	}))
	status, err := c.East.WaitJob(t.Context(), id, client.WaitOptions{})
	require.NoError(t, err)
	require.Positive(t, remoteCount)
	require.Equal(t, remoteCount, status.RemoteInputCount)
}
