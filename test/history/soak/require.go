package soak

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/test/history"
)

// RequirePromises runs the binaries and faults of config with a fixed seed. It keeps the files of a run that breaks a promise.
func RequirePromises(t *testing.T, config Config) {
	directory, err := os.MkdirTemp("", "mobula-soak-")
	require.NoError(t, err)
	config.Directory, config.Seed, config.GroupCount, config.Log = filepath.Join(directory, "cluster"), 1, 2, t.Output()
	h, err := Run(t.Context(), config)
	require.NoError(t, err)
	violations := h.FindViolations(history.Options{WithJobs: true})
	h.WriteSummary(t.Output(), violations)
	if len(violations) > 0 {
		require.NoError(t, h.WriteFile(filepath.Join(directory, "history.json.gz")))
		t.Fatalf("%d violations; the history and the logs are in %s", len(violations), directory)
	}
	require.Len(t, h.Faults, len(config.Faults))
	require.NoError(t, os.RemoveAll(directory))
}
