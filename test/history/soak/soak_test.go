package soak

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/mutation"
)

// The run waits for states instead of times, and leaves out the timing checks, so it passes on a slow machine.
func TestPromisesHoldUnderFaults(t *testing.T) {
	requirePromises(t, "pause-metadata", "cut-metadata", "gateway-burst", "isolate-site", "roll-back-metadata", "flip-storage", "kill-all")
}

func TestPromisesHoldDuringMaintenanceAndARollingUpgrade(t *testing.T) {
	requirePromises(t, "maintenance", UpgradeFault)
}

func TestPromisesHoldWithBadSectorsAndWithoutASite(t *testing.T) {
	requirePromises(t, "bad-sectors", "preview-without-site")
}

func requirePromises(t *testing.T, faults ...string) {
	directory, err := os.MkdirTemp("", "mobula-soak-")
	require.NoError(t, err)
	config := Config{
		Directory: filepath.Join(directory, "cluster"), Binary: filepath.Join(directory, "mobula"), Seed: 1, GroupCount: 2, Log: t.Output(),
		Faults: faults,
	}
	require.NoError(t, mutation.BuildBinary(config.Binary))
	if slices.Contains(faults, UpgradeFault) {
		config.NextBinary = filepath.Join(directory, "mobula-next")
		require.NoError(t, mutation.BuildBinary(config.NextBinary, mutation.NextVersionEdits...))
	}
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
