package shell

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testInput is a gzip file of "GATTACA" and numbered lines.
type testInput struct {
	name string
	data []byte
}

var (
	smallInput, truncatedSmallInput = newTestInputs("small", 40)
	// The large input exceeds a pipe's capacity, so a stage that stops reading sends SIGPIPE.
	largeInput, truncatedLargeInput = newTestInputs("large", 60_000)
)

func newTestInputs(name string, lineCount int) (intact, truncated testInput) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	fmt.Fprintln(writer, "GATTACA")
	for number := range lineCount {
		fmt.Fprintln(writer, number)
	}
	writer.Close()
	return testInput{name, compressed.Bytes()}, testInput{"truncated " + name, compressed.Bytes()[:compressed.Len()-10]}
}

type bashResult struct {
	stdout, stderr, report string
	status                 int
}

// runBash runs bash in an empty directory with input as stdin and $F, and waits for all processes that keep its stdout or stderr.
func runBash(t *testing.T, arguments []string, input testInput) bashResult {
	directory, err := os.MkdirTemp("", "shell")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	inputPath, reportPath := filepath.Join(directory, ".input.gz"), filepath.Join(directory, ".report")
	require.NoError(t, os.WriteFile(inputPath, input.data, 0o444))
	stdin, err := os.Open(inputPath)
	require.NoError(t, err)
	defer stdin.Close()
	arguments = slices.Clone(arguments)
	for index := range arguments {
		arguments[index] = strings.NewReplacer(ReportPath, reportPath, CheckMarkerPath, reportPath+"-check").Replace(arguments[index])
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, []string{"PATH=" + os.Getenv("PATH"), "LC_ALL=C", "F=.input.gz", "SHELL=bash"}
	command.Stdin, command.Stdout, command.Stderr = stdin, &stdout, &stderr
	command.WaitDelay = time.Minute
	require.NoError(t, command.Start())
	require.NotErrorIs(t, command.Wait(), exec.ErrWaitDelay)
	require.NoError(t, ctx.Err())
	report, _ := os.ReadFile(reportPath)
	return bashResult{stdout.String(), stderr.String(), string(report), command.ProcessState.ExitCode()}
}

func runJudged(t *testing.T, text string, input testInput) (bashResult, *StageFailure) {
	command, err := Parse(text)
	require.NoError(t, err, text)
	result := runBash(t, command.BashArguments(), input)
	return result, command.Judge(result.report, result.status)
}

// requireSameAsBash requires that the command succeeds with the output and status of plain bash.
func requireSameAsBash(t *testing.T, text string, input testInput) {
	actual, failure := runJudged(t, text, input)
	expected := runBash(t, []string{"bash", "-c", text}, input)
	description := fmt.Sprintf("%s input, command:\n%s\nstderr: %s", input.name, text, actual.stderr)
	require.Nil(t, failure, description)
	require.Equal(t, expected.stdout, actual.stdout, description)
	require.Equal(t, expected.status, actual.status, description)
	if expected.stderr == "" {
		require.Empty(t, actual.stderr, description)
	}
}
