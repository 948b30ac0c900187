// Package model checks the Promela models of the protocols with Spin.
package model

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/test/harness"
)

var bugPattern = regexp.MustCompile(`\bBUG_[A-Z_]+\b`)

// verifierSlots leaves half the cores to other packages' tests, whose tasks run only on an idle core.
var verifierSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// runVerifier searches the model's states for a failed assertion, and returns the report.
func runVerifier(t *testing.T, source []byte, optimization string, spinOptions ...string) string {
	verifierSlots <- struct{}{}
	defer func() { <-verifierSlots }()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "model.pml"), source, 0o600))
	var output []byte
	for _, arguments := range [][]string{
		slices.Concat([]string{"spin"}, spinOptions, []string{"-a", "model.pml"}),
		{"gcc", optimization, "-w", "-DSAFETY", "-DNOFAIR", "-o", "pan", "pan.c"},
		// -E: a process that blocks for ever has crashed, which is no error.
		{"./pan", "-E", "-n", "-w24", "-m100000"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	return string(output)
}

func TestModels(t *testing.T) {
	harness.RequireTool(t, "spin")
	harness.RequireTool(t, "gcc")
	paths, err := filepath.Glob("*.pml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			checkModel(t, path)
		})
	}
}

// checkModel requires that the model holds, and that it fails with each of its BUG_ macros.
// SHORT_SEARCH lets a model leave out histories, which can only hide a failure that the test expects.
func checkModel(t *testing.T, path string) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	t.Run("correct", func(t *testing.T) {
		t.Parallel()
		report := runVerifier(t, source, "-O2")
		t.Log(report)
		require.Contains(t, report, "errors: 0")
		require.NotRegexp(t, "Search not completed|max search depth too small", report)
	})
	bugs := slices.Compact(slices.Sorted(slices.Values(bugPattern.FindAllString(string(source), -1))))
	require.NotEmpty(t, bugs)
	for _, bug := range bugs {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, source, "-O0", "-DSHORT_SEARCH", "-D"+bug), "assertion violated")
		})
	}
}
