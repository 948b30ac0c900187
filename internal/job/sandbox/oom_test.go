package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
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
	kills := &f.manager.kills
	kills.path = filepath.Join(f.directory, "vmstat")
	killCount := kills.getCount(0)
	// The kill is counted while the task's output is delivered, and so after its start.
	countKill := writerFunc(func(data []byte) (int, error) {
		killCount++
		return len(data), os.WriteFile(kills.path, fmt.Appendf(nil, "pgfault 7\noom_kill %d\n", killCount), 0o644)
	})
	for _, command := range []string{"echo; sh -c 'kill -9 $$'", "sh -c 'kill -9 $$' || echo 0", `sh -c 'sh -c "kill -9 \$\$" | wc -l' 2>/dev/null`} {
		_, err := f.newSandbox(Spec{}).RunTask(t.Context(), Task{Command: command, Stdout: countKill})
		require.ErrorIs(t, err, errMachineOutOfMemory, command)
	}
	s := f.newSandbox(Spec{})
	s.requireFailure("sh -c 'kill -9 $$'", api.NonZeroExit, "killed")
	s.requireOutput("echo later", "later\n")
}

func TestHiddenKillInTheNodesCgroupDiscardsTheAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	kills := &f.manager.kills
	kills.path = filepath.Join(f.directory, "memory.events.local")
	require.Zero(t, kills.getCount(0))
	countKill := writerFunc(func(data []byte) (int, error) {
		return len(data), os.WriteFile(kills.path, []byte("oom 0\noom_kill 1\n"), 0o644)
	})
	_, err := f.newSandbox(Spec{}).RunTask(t.Context(), Task{Command: `sh -c 'sh -c "kill -9 \$\$" | wc -l' 2>/dev/null`, Stdout: countKill})
	require.ErrorIs(t, err, errMachineOutOfMemory)
	f.newSandbox(Spec{}).requireOutput("echo later", "later\n")
}

func TestKillDuringABatchDiscardsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	s, path := f.newSandbox(Spec{}), filepath.Join(f.directory, "vmstat")
	f.manager.kills = killCounter{path: path}
	// The baseline is read from a FIFO, which the next count replaces meanwhile.
	require.NoError(t, errors.Join(unix.Mkfifo(path, 0o600), os.WriteFile(path+".next", []byte("pgfault 7\noom_kill 1\n"), 0o600)))
	replaced := make(chan error, 1)
	go func() {
		fifo, err := os.OpenFile(path, os.O_WRONLY, 0)
		replaced <- errors.Join(err, os.Rename(path+".next", path), fifo.Close())
	}()
	_, _, err := s.RunBatch(t.Context(), "cat", []BatchInput{{Name: "a", Data: []byte("a\n")}})
	require.NoError(t, <-replaced)
	require.ErrorIs(t, err, errMachineOutOfMemory)
}

func TestEveryNodeHasACountOfKills(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for _, name := range []string{
		"v1/memory.oom_control", "v2/cgroup.controllers", "v2/a/cgroup.controllers", "v2/a/memory.events.local", "v2/a/b/cgroup.controllers", "v2/c/cgroup.controllers",
	} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, filepath.Dir(name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), nil, 0o644))
	}
	require.Equal(t, root+"/v1/memory.oom_control", findKillsPath(root+"/v1", root+"/v2/a"))
	for directory, expected := range map[string]string{
		"v2/a": root + "/v2/a/memory.events.local", "v2/a/b": root + "/v2/a/memory.events.local", "v2/c": "/proc/vmstat", "v2": "/proc/vmstat", "absent": "/proc/vmstat",
	} {
		require.Equal(t, expected, findKillsPath(root+"/absent", filepath.Join(root, directory)), directory)
	}
}
