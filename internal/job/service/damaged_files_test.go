package service_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// runWithDamage runs spec with a last map that waits for the gate. Meanwhile it damages the nodes' regular files whose names start with namePrefix.
func (f gatedFixture) runWithDamage(spec api.JobSpec, command, namePrefix string) (id string) {
	spec.Phases = append(spec.Phases, mapPhase("echo started >&2; "+f.gateCommand+"; "+command))
	f.cordonWest()
	id = f.submitJob(spec)
	f.waitForLog(id, "started")
	f.damageNodeFiles(namePrefix)
	f.openGate()
	f.waitForEnd(id, api.JobSucceeded)
	return id
}

func (f *fixture) damageNodeFiles(namePrefix string) {
	damagedCount := 0
	for _, name := range []string{"east-storage-1", "west-storage-1"} {
		// An ended job's sandboxes are being deleted, so the walk ignores errors.
		_ = filepath.WalkDir(f.cluster.GetConfig(name).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && strings.HasPrefix(entry.Name(), namePrefix) {
				require.NoError(f, os.Chmod(path, 0o755))
				require.NoError(f, os.WriteFile(path, []byte("CATTACA"), 0))
				damagedCount++
			}
			return nil
		})
	}
	require.Positive(f, damagedCount)
}

func TestDamagedInitFileGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	spec := f.newSpec()
	spec.Init = "mkdir index; printf GATTACA >index/motif"
	require.Equal(t, "GATTACA", f.readOutputs(f.runWithDamage(spec, "cat index/motif", "motif")))
}

func TestDamagedNamedFileIsNotPublished(t *testing.T) {
	t.Parallel()
	f := newGatedFixture(t)
	f.putNumbers(1)
	// A smaller file would stay in the node's memory.
	spec := f.newPublishingSpec(mapPhase(`yes GATTACA | head -n 50000 >"$MOBULA_OUTPUT_DIR/motif"`))
	f.runWithDamage(spec, `: >"$MOBULA_OUTPUT_DIR/empty"`, "sandbox-")
	require.Equal(t, strings.Repeat("GATTACA\n", 50000), f.readObject(f.getURL("published/motif")))
	require.Empty(t, f.readObject(f.getURL("published/empty")))
}
