package soak

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
	directory := t.TempDir()
	config := Config{Binary: filepath.Join(directory, "mobula"), Faults: faults}
	require.NoError(t, mutation.BuildBinary(config.Binary))
	if slices.Contains(faults, UpgradeFault) {
		config.NextBinary = filepath.Join(directory, "mobula-next")
		require.NoError(t, mutation.BuildBinary(config.NextBinary, mutation.NextVersionEdits...))
	}
	RequirePromises(t, config)
}
