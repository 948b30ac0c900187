package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

// A limit on the cgroup around all sandboxes stands for the machine's memory.
func TestKillBelowTheTasksLimitDiscardsTheAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	if !f.manager.UsesCgroups() {
		t.Skip("this user cannot create cgroups")
	}
	for _, setting := range getCgroupSettings(f.manager.cgroups.isUnified, Limits{MemoryBytes: 96 << 20}) {
		if setting.controller == "memory" {
			err := writeCgroupFile(f.manager.cgroups.directories["memory"], setting.file, setting.value)
			require.True(t, err == nil || setting.isOptional, err)
		}
	}
	small := f.newSandbox(Spec{Limits: Limits{MemoryBytes: 32 << 20}})
	for _, command := range []string{"tail /dev/zero", "tail /dev/zero || echo 0"} {
		_, err := f.newSandbox(Spec{}).RunTask(t.Context(), newTask(command, nil))
		require.ErrorIs(t, err, errMachineOutOfMemory, command)
		small.requireFailure(command, api.MemoryLimitExceeded, "memory limit of 32 MiB")
	}
}

func TestKillWithoutCgroupsIsDiscardedIfTheMachineKilled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	kills := &f.manager.machineKills
	kills.path = filepath.Join(f.directory, "vmstat")
	killCount := kills.getCount(0)
	// The kill is counted while the task's output is delivered, and so after its start.
	countKill := writerFunc(func(data []byte) (int, error) {
		killCount++
		return len(data), os.WriteFile(kills.path, fmt.Appendf(nil, "pgfault 7\noom_kill %d\n", killCount), 0o644)
	})
	for _, command := range []string{"echo; sh -c 'kill -9 $$'", "sh -c 'kill -9 $$' || echo 0"} {
		_, err := f.newSandbox(Spec{}).RunTask(t.Context(), Task{Command: command, Stdout: countKill})
		require.ErrorIs(t, err, errMachineOutOfMemory, command)
	}
	s := f.newSandbox(Spec{})
	s.requireFailure("sh -c 'kill -9 $$'", api.NonZeroExit, "killed")
	failure, err := s.RunTask(t.Context(), Task{Command: "echo unaffected", Stdout: countKill})
	require.NoError(t, err)
	require.Nil(t, failure)
}

func TestHiddenKillInTheNodesCgroupDiscardsTheAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	kills := &f.manager.nodeKills
	kills.path = filepath.Join(f.directory, "memory.events.local")
	require.Zero(t, kills.getCount(0))
	countKill := writerFunc(func(data []byte) (int, error) {
		return len(data), os.WriteFile(kills.path, []byte("oom 0\noom_kill 1\n"), 0o644)
	})
	_, err := f.newSandbox(Spec{}).RunTask(t.Context(), Task{Command: `sh -c 'sh -c "kill -9 \$\$" | wc -l' 2>/dev/null`, Stdout: countKill})
	require.ErrorIs(t, err, errMachineOutOfMemory)
	f.newSandbox(Spec{}).requireOutput("echo later", "later\n")
}

func TestKnownBugHiddenKillPassesWithoutAMemoryCgroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	kills := &f.manager.machineKills
	kills.path, f.manager.nodeKills.path = filepath.Join(f.directory, "vmstat"), ""
	require.Zero(t, kills.getCount(0))
	countKill := writerFunc(func(data []byte) (int, error) {
		return len(data), os.WriteFile(kills.path, []byte("pgfault 7\noom_kill 1\n"), 0o644)
	})
	var violation error
	if failure, err := f.newSandbox(Spec{}).RunTask(t.Context(), Task{Command: `sh -c 'sh -c "kill -9 \$\$" | wc -l' 2>/dev/null`, Stdout: countKill}); failure == nil && err == nil {
		violation = errors.New("the task succeeded although one of its processes was killed")
	}
	testenv.ExpectBug(t, "K22", violation)
}
