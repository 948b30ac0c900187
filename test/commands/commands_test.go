// Package commands runs the demo, the benchmarks and the README's first job with real processes.
package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/bench"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

const fastqDirectory = "/usr/share/doc/bowtie2/examples/reads"

func TestMain(m *testing.M) { harness.Main(m) }

func TestDemoPrintsResult(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), harness.Binary, "demo", "--inputs", "100").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `Reads that contain GATTACA in 100 FASTQ files: [1-9][0-9]*\n`, string(output))
}

func TestBenchmarksVerifyTheirAnswers(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{})
	for _, arguments := range []string{
		"job --inputs 500 --write-rate 50 --xargs 4",
		"job --inputs 500 --write-rate 0 --reduce",
		"job --inputs 50 --write-rate 0 --command bash --xargs 4 --xargs-inputs 20",
		"job --inputs 50 --write-rate 0 --command files",
		"job --inputs 50 --write-rate 0 --command python",
		"job --inputs 2 --write-rate 0 --command scan --max-size 2000000 --xargs 2",
		"large-job --inputs 3 --min-size 2000000 --max-size 40000000",
		"job-latency --runs 2",
		"long-tasks --users 3 --tasks 4 --duration 1s",
		"busy-node --tasks 8 --rate 20 --duration 1s",
		"write --rate 100 --duration 2s --delete-after 1s",
		"read --objects 1200 --rate 20 --duration 1s --operation list",
		"read --objects 50 --rate 50 --duration 1s --operation range",
		"transfer --size 40000000",
	} {
		output := c.RunCommand(devcluster.East, harness.Binary, append(strings.Fields("bench "+arguments), "--json", "--dir", c.Options.Directory)...)
		var report bench.Report
		require.NoError(t, json.Unmarshal([]byte(output), &report), arguments)
		require.Positive(t, len(report.Figures)+len(report.Operations), arguments)
		for name, operation := range report.Operations {
			require.Empty(t, operation.Errors, "%s: %s", arguments, name)
		}
	}
}

func TestClientsOfABenchmarkGroupShareOneReport(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{})
	const clientCount, rate = 2, 50
	newClient := func(workload string, index int) *exec.Cmd {
		arguments := fmt.Sprintf("bench %s --seed 1 --client-count %d --client-index %d --json --dir %s", workload, clientCount, index, c.Options.Directory)
		return c.NewCommand(devcluster.East, harness.Binary, strings.Fields(arguments)...)
	}
	runGroup := func(workload string) *bench.Report {
		var outputs [clientCount][]byte
		var clients errgroup.Group
		for index := range outputs {
			clients.Go(func() (err error) {
				outputs[index], err = newClient(workload, index).Output()
				if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
					return fmt.Errorf("client %d: %w: %s", index, err, exit.Stderr)
				}
				return err
			})
		}
		require.NoError(t, clients.Wait(), workload)
		require.Equal(t, string(outputs[0]), string(outputs[1]))
		var report bench.Report
		require.NoError(t, json.Unmarshal(outputs[0], &report))
		return &report
	}
	require.Contains(t, runGroup("job --group jobs --inputs 200 --write-rate 20").Figures, "run_1_job_seconds")
	writes := fmt.Sprintf("write --group writes --rate %d --duration 1s --interval 1s", rate)
	report := runGroup(writes)
	require.EqualValues(t, clientCount*rate, report.Operations["put"].Count)
	require.EqualValues(t, clientCount*rate, report.Operations["put at 000.0 s"].Count, "the warmup")
	output, err := newClient(writes, 0).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "each run needs a new group name")
}

func TestAWSCLIUploadsSequencingDataAndJobMatchesBash(t *testing.T) {
	harness.RequireTool(t, "aws")
	harness.RequireTool(t, fastqDirectory)
	c := harness.StartCluster(t, devcluster.Options{})
	directory := t.TempDir()
	large := filepath.Join(directory, "large")
	require.NoError(t, os.WriteFile(large, harness.GenerateBytes(1, 50<<20+7), 0o644))

	c.RunCommand(devcluster.East, "aws", "s3", "mb", "s3://runs")
	c.RunCommand(devcluster.East, "aws", "s3", "cp", "--recursive", fastqDirectory, "s3://runs/reads/")
	c.RunCommand(devcluster.East, "aws", "s3", "cp", large, "s3://runs/large")
	c.RunCommand(devcluster.West, "aws", "s3", "sync", "s3://runs/", filepath.Join(directory, "copy"))
	c.RunCommand(devcluster.West, "diff", "-r", fastqDirectory, filepath.Join(directory, "copy", "reads"))
	c.RunCommand(devcluster.West, "cmp", large, filepath.Join(directory, "copy", "large"))

	const mapCommand, reduceCommand = `zcat | awk 'NR % 4 == 2 {print substr($0, 1, 3)}' | sort | uniq -c`, `sort -k2,2 -k1,1n`
	expected := c.RunCommand(devcluster.West, "bash", "-c",
		`export LC_ALL=C; for file in `+fastqDirectory+`/*.fq.gz; do <"$file" `+mapCommand+`; done | `+reduceCommand)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, c.RunCommand(devcluster.West, harness.Binary, "run", "--map", mapCommand, "--reduce", reduceCommand, "s3://runs/reads/*.fq.gz"))
}
