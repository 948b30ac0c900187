package sandbox

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A process of the lowest weight that waits for the mount lock stalls every mount of a busy machine.
func TestRunnerGetsTheLowestWeightAfterItsMounts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{SpareCount: 1})
	if !f.manager.UsesCgroups() || f.manager.cgroups.isUnified {
		t.Skip("the test needs cgroup v1")
	}
	spare := <-f.manager.spares.runners
	f.manager.spares.runners <- spare
	listThreads := func(runner *runnerHandle) []byte {
		threads, err := os.ReadFile(filepath.Join(f.manager.cgroups.directories["cpu"], runner.cgroup.name, "tasks"))
		require.NoError(t, err)
		return threads
	}
	require.Empty(t, listThreads(spare.runner))
	s := f.newSandbox(Spec{})
	require.NotEmpty(t, listThreads(s.runner))
	s.requireOutput(`! grep -sv "nice 0$" /proc/1/autogroup`, "")
}
