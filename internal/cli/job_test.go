package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func requireSubmit(t *testing.T, arguments ...string) (id string) {
	t.Helper()
	return strings.TrimSpace(requireSuccess(t, append([]string{"job", "submit"}, arguments...)...))
}

func TestJobCommands(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{Jobs: true})
	key := cluster.CreateUser("alice")
	t.Setenv("AWS_ACCESS_KEY_ID", key.Id)
	t.Setenv("AWS_SECRET_ACCESS_KEY", key.Secret)
	requireSuccess(t, "mb", "s3://runs")
	requireSuccess(t, "cp", "-r", writeTree(t, map[string]string{
		"in/a.txt": "GATTACA\nA\n", "in/b.txt": "GATTACA\nGATTACA\n", "in/c*.txt": "C\n", "in/c2.txt": "bad\n", "in/a.txt.idx": "index\n",
	}), "s3://runs")
	const inputs = "s3://runs/in/*.txt"

	t.Run("phases", func(t *testing.T) {
		assert.Equal(t, "1\n2\n0\n0\n", requireSuccess(t, "run", "--map", "grep -c GATTACA", inputs))
		assert.Equal(t, "total 3\n", requireSuccess(t, "run",
			"--map", "grep -c GATTACA", "--reduce", `awk "{n+=\$1} END {print n}"`, "--map", "sed 's/^/total /'", inputs))
		assert.Equal(t, "A\nC\nGATTACA\nbad\n", requireSuccess(t, "run", "--reduce", "sort -u", "--reducers", "3", "--reduce", "sort", inputs))
	})

	t.Run("join and stderr", func(t *testing.T) {
		assert.Equal(t, "1111", requireSuccess(t, "run", "--join", "bytes", "--map", "printf 1", "--reduce", "cat", inputs))
		stdout, stderr := runCommand(t, exitSuccess, "", "run", "--map", `printf 1; printf 'a\033b\n' >&2`, "--reduce", "cat", inputs)
		assert.Equal(t, "1\n1\n1\n1\n", stdout)
		assert.Contains(t, stderr, "4 successful tasks wrote to stderr")
		assert.Contains(t, stderr, ` 4 | a\x1bb`)
	})

	t.Run("assets, init and sidecars", func(t *testing.T) {
		script := writeTree(t, map[string]string{"tool.sh": ""}) + "/tool.sh"
		for _, version := range []string{"1", "2", "2"} {
			require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\necho "+version+"\n"), 0o666))
			assert.Equal(t, version+"\nbad\nindex\n", requireSuccess(t, "run", "--asset", script, "--asset", "s3://runs/in/c2.txt",
				"--init", "./tool.sh > version", "--sidecar", ".idx", "--map", `cat version c2.txt "$MOBULA_INPUT_FILE.idx"`, "s3://runs/in/a.txt"))
		}
	})

	t.Run("input lists are literal", func(t *testing.T) {
		const list = "\ufeffs3://runs/in/c*.txt\r\n\r\ns3://runs/in/absent\r\n"
		stdout, stderr := runCommand(t, exitJobFailed, list, "run", "--map", "cat", "--inputs-from", "-")
		assert.Equal(t, "C\n", stdout)
		assert.Contains(t, stderr, "1 failed with InputNotFound:\n  s3://runs/in/absent\n")
		stdout, _ = runCommand(t, exitSuccess, list, "run", "--map", "cat", "--inputs-from", "-", "--dry-run", "--json")
		assert.Equal(t, []api.DryRun{{InputCount: 2, InputBytes: 2, Missing: []string{"s3://runs/in/absent"}}}, decodeLines[api.DryRun](t, stdout))
		requireFailure(t, exitFailure, "run", "--map", "cat", "s3://runs/empty/")
	})

	t.Run("failure", func(t *testing.T) {
		const command = `if grep -q bad; then echo "corrupt sample" >&2; exit 7; fi; echo ok`
		id := requireSubmit(t, "--map", command, "--output", "s3://runs/out", "--output-suffix", ".ok", inputs)
		stderr := requireFailure(t, exitJobFailed, "job", "wait", id)
		assert.Contains(t, stderr, "1 failed with NonZeroExit, exit code 7:\n  s3://runs/in/c2.txt\n")
		assert.Contains(t, stderr, "| corrupt sample\n")
		status := decodeLines[api.JobStatus](t, requireSuccess(t, "job", "status", "--json", id))[0]
		assert.Equal(t, "failed 4 3 1", fmt.Sprintf("%s %d %d %d", status.State, status.InputCount, status.SucceededCount, status.FailedCount))
		results := decodeLines[api.TaskResult](t, requireSuccess(t, "job", "results", "--json", id))
		require.Len(t, results, 4)
		assert.Equal(t, "s3://runs/out/"+id+"/runs/in/a.txt.ok", results[0].Output)
		assert.Contains(t, requireSuccess(t, "stat", results[0].Output), id)
		assert.Regexp(t, "^failed\ts3://runs/in/c2.txt\tNonZeroExit.*corrupt sample\n$", requireSuccess(t, "job", "results", "--failed", id))
		stdout, _ := runCommand(t, exitJobFailed, "", "job", "cat", id)
		assert.Equal(t, "ok\nok\nok\n", stdout)

		stdout, _ = runCommand(t, exitJobFailed, "", "run", "--map", command, "--reduce", "wc -l", inputs)
		assert.Empty(t, stdout)
		stdout, _ = runCommand(t, exitJobFailed, "", "run", "--map", command, "--reduce", "wc -l", "--allow-partial", inputs)
		assert.Equal(t, "3\n", stdout)
	})

	t.Run("retry with a higher limit", func(t *testing.T) {
		id := requireSubmit(t, "--map", "sleep 1; cat", "--timeout", "100ms", "s3://runs/in/c2.txt")
		assert.Contains(t, requireFailure(t, exitJobFailed, "job", "wait", id), "Timeout")
		retryID := strings.TrimSpace(requireSuccess(t, "job", "retry", "--timeout", "1h", id))
		assert.Equal(t, "bad\n", requireSuccess(t, "job", "cat", retryID))
	})

	t.Run("retry after a failed input was replaced", func(t *testing.T) {
		putObject(t, "s3://runs/retry/a", "A\n")
		putObject(t, "s3://runs/retry/b", "bad\n")
		id := requireSubmit(t, "--map", "awk '/bad/ {exit 1} 1'", "--reduce", "cat", "s3://runs/retry/")
		assert.Contains(t, requireFailure(t, exitJobFailed, "job", "wait", id), "--allow-partial")
		_, stderr := runCommand(t, exitSuccess, "", "job", "retry", id)
		assert.Empty(t, stderr)

		putObject(t, "s3://runs/retry/b", "B\n")
		retryID, stderr := runCommand(t, exitSuccess, "", "job", "retry", "--allow-partial", id)
		assert.Contains(t, stderr, "s3://runs/retry/b has changed since it was pinned")
		stdout, _ := runCommand(t, exitJobFailed, "", "job", "cat", strings.TrimSpace(retryID))
		assert.Equal(t, "A\n", stdout)
	})

	t.Run("retry after an object of a failed row was replaced", func(t *testing.T) {
		for _, cell := range []string{"row/a", "row/", "r?w/*"} {
			putObject(t, "s3://runs/row/a", "old")
			id := requireSubmit(t, "--map", "false", "--tasks", writeTree(t, map[string]string{"sheet": "k,reads\n1,s3://runs/" + cell})+"/sheet")
			requireFailure(t, exitJobFailed, "job", "wait", id)
			retryID, stderr := runCommand(t, exitSuccess, "", "job", "retry", id)
			assert.Empty(t, stderr, cell)
			requireFailure(t, exitJobFailed, "job", "wait", strings.TrimSpace(retryID))
			putObject(t, "s3://runs/row/a", "new")
			_, stderr = runCommand(t, exitSuccess, "", "job", "retry", strings.TrimSpace(retryID))
			assert.Contains(t, stderr, "s3://runs/row/a has changed since it was pinned", cell)
		}
	})

	t.Run("common mistakes are named", func(t *testing.T) {
		stderr := requireFailure(t, exitJobFailed, "run", "--map", "cat", "s3://runs/in")
		assert.Contains(t, stderr, "unless it ends in /")
		assert.NotContains(t, stderr, "job retry")
		assert.Contains(t, requireFailure(t, exitFailure, "run", "--map", "cat", "s3://runs/*.txt"), "does not match a slash")
		assets := writeTree(t, map[string]string{"crlf": "A\r\n", "lf": "A\n", "binary": "\x89PNG\r\n\x1a\n\x00\x00\x00\rIHDR"})
		for name, expectsWarning := range map[string]bool{"crlf": true, "lf": false, "binary": false} {
			_, stderr = runCommand(t, exitSuccess, "", "run", "--dry-run", "--asset", assets+"/"+name, inputs)
			assert.Equal(t, expectsWarning, strings.Contains(stderr, "CRLF line endings"), name)
		}
	})

	t.Run("a dry run refuses what the submission does", func(t *testing.T) {
		assets := writeTree(t, map[string]string{"a/ref": "A\n", "b/ref": "B\n"})
		for _, arguments := range [][]string{
			{"--after", "00000000000000000000"},
			{"--asset", assets + "/a/ref", "--asset", assets + "/b/ref"},
			{"--asset", assets + "/a/", "--asset", "s3://runs/row/a"},
		} {
			arguments = append([]string{"job", "submit", "--map", "cat", inputs}, arguments...)
			assert.Equal(t, requireFailure(t, exitFailure, arguments...), requireFailure(t, exitFailure, append(arguments, "--dry-run")...))
		}
	})

	t.Run("a dry run finds a sheet's title through local scripts", func(t *testing.T) {
		directory := writeTree(t, map[string]string{
			"tools/run.sh": "bash tools/count.sh\n", "tools/count.sh": "echo $gene\n", "titled.csv": "Cohort\ngene\nA\n", "plain.csv": "gene\nA\nB\n",
		})
		arguments := []string{"job", "submit", "--asset", directory + "/tools", "--map", "bash tools/run.sh", "--tasks"}
		const expected = "the table of tasks, line 3: the row before it, gene, may be the header below the title Cohort"
		assert.Contains(t, requireFailure(t, exitFailure, append(arguments, directory+"/titled.csv")...), expected)
		assert.Contains(t, requireFailure(t, exitFailure, append(arguments, directory+"/titled.csv", "--dry-run")...), expected)
		assert.Contains(t, requireSuccess(t, append(arguments, directory+"/plain.csv", "--dry-run")...), "inputs   2")
	})

	t.Run("cancel and remove", func(t *testing.T) {
		arguments := []string{"--map", "sleep 1000", "--token", "once", inputs}
		id := requireSubmit(t, arguments...)
		assert.Equal(t, id, requireSubmit(t, arguments...))
		assert.Contains(t, requireSuccess(t, "job", "ls"), id)
		requireFailure(t, exitFailure, "job", "rm", id)
		requireSuccess(t, "job", "cancel", id)
		assert.Contains(t, requireFailure(t, exitJobFailed, "job", "wait", id), "cancelled")
		requireSuccess(t, "job", "rm", id)
		assert.NotContains(t, requireSuccess(t, "job", "ls"), id)
		assert.Contains(t, requireFailure(t, exitFailure, "job", "status", id), api.CodeNotFound)
	})
}
