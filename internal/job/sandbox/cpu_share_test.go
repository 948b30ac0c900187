package sandbox

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/testenv"
)

// The test compares two CPU times on one core, so other load on that core changes nothing.
func TestTaskGetsAShareOfABusyCore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	if !f.manager.UsesCgroups() {
		t.Skip("this user cannot create cgroups")
	}
	s := f.newSandbox(Spec{Limits: Limits{Timeout: time.Hour}})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	go func() {
		_, err := s.RunTask(ctx, Task{Command: `sh -c 'echo ready; while :; do :; done'`, Stdout: writer})
		writer.CloseWithError(err)
	}()
	_, err := fmt.Fscanln(reader, new(string))
	require.NoError(t, err)
	trees, _ := filepath.Glob(f.manager.cgroups.directories["cpu"] + "/*/cgroup.procs")
	var pid int
	for _, path := range trees {
		members, _ := os.ReadFile(path)
		for member := range strings.FieldsSeq(string(members)) {
			if string(new(procBuffer).read("/proc/"+member+"/comm")) == "sh\n" {
				pid, _ = strconv.Atoi(member)
			}
		}
	}
	require.NotZero(t, pid)
	getTaskCPUTime := func() time.Duration {
		var usage processUsage
		usage.addStat(strconv.Itoa(pid))
		return usage.cpuTime
	}

	runtime.LockOSThread() // The thread ends with the test.
	var cores unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &cores))
	for core := 0; cores.Count() > 1; core++ {
		cores.Clear(core)
	}
	require.NoError(t, unix.SchedSetaffinity(0, &cores))
	require.NoError(t, unix.SchedSetaffinity(pid, &cores))
	const busyCPUTime = 2 * time.Second
	taskStart, ownStart := getTaskCPUTime(), getCPUTime(unix.RUSAGE_THREAD)
	for getCPUTime(unix.RUSAGE_THREAD)-ownStart < busyCPUTime { //nolint:revive // The loop is the load.
	}
	require.Greater(t, getTaskCPUTime()-taskStart, busyCPUTime/40, "expected about a tenth of the thread's CPU time")
}

func TestTasksSessionKeepsItsShareWithoutCgroups(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/proc/self/autogroup"); err != nil {
		t.Skip("the kernel has no automatic scheduler groups")
	}
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{})
	// The new session shows that the watchdog has made a check.
	s.requireOutput(`setsid -w sh -c 'until grep -q "nice 19" /proc/$$/autogroup; do sleep 0.05; done'
		until grep -q "nice 10" /proc/$$/autogroup; do sleep 0.05; done`, "")
}

// SCHED_IDLE has a weight of 3 against 1,024. Without automatic scheduler groups, no other weight applies.
func TestKnownBugTaskWithoutCgroupsHasIdlePriority(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{})
	var policy strings.Builder
	_, err := s.RunTask(t.Context(), Task{Command: `read -ra fields </proc/$$/stat; echo "${fields[40]}"`, Stdout: &policy})
	require.NoError(t, err)
	testenv.ExpectBugIf(t, "E19", policy.String() == fmt.Sprintln(unix.SCHED_IDLE), "the task's policy is SCHED_IDLE")
}
