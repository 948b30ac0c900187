package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
)

func TestMemoryLimit(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{MemoryBytes: 64 << 20}, Init: "echo kept >file"})
		for _, command := range []string{
			"tail /dev/zero | cat; true",
			"(tail /dev/zero | cat) || true",
			"sh -c 'tail /dev/zero &'",
			"head -c 100M /dev/zero >/dev/shm/file; sleep 100",
			"for i in {1..40}; do head -c 3M /dev/zero | tail | sleep 100 & done",
		} {
			s.requireFailure(command, api.MemoryLimitExceeded, "memory limit of 64 MiB")
			s.requireOutput("cat file", "kept\n")
		}
	})
}

func TestInputAndOutputDoNotCountAsMemoryOrDisk(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		const size = 64 << 20
		s := f.newSandbox(Spec{Limits: Limits{MemoryBytes: 16 << 20, DiskBytes: 1 << 20}})
		stdout, failure := s.runTask(Task{Command: "cat; sleep 0.1", Input: &File{Name: "large", Path: f.writeBlob(make([]byte, size))}})
		require.Nil(f, failure)
		require.Equal(f, size, len(stdout))
	})
}

func TestForkedMemoryCountsOnce(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{MemoryBytes: 64 << 20}})
		s.requirePrograms("perl")
		s.requireOutput(`perl -e '$data = "x"; $data x= 20e6; fork for 1..3; select undef, undef, undef, 0.3'`, "")
	})
}

func TestSortSpillsToDisk(t *testing.T) {
	reads := generateReads(1, 800_000)
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{MemoryBytes: 32 << 20}})
		s.requireTaskOutput(Task{Command: "sort | wc -l", Input: &File{Name: "reads", Path: f.writeBlob(reads)}}, "800000\n")
		s.requireTaskOutput(Task{Command: "sort | uniq -c | sort -n | wc -l", Stdin: bytes.NewReader(reads)}, "800000\n")
	})
}

func TestDiskLimit(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{DiskBytes: 4 << 20}})
		for _, command := range []string{
			"cat /dev/zero >file || true",
			"head -c 3M /dev/zero | tee a >/tmp/b",
			"exec 3>file; rm file; head -c 5M /dev/zero >&3; sleep 100",
			"mkdir hidden; exec 3>hidden/file; chmod 0 hidden; head -c 5M /dev/zero >&3; sleep 100",
			"seq 2000 | xargs touch",
		} {
			s.requireFailure(command, api.DiskLimitExceeded, "disk limit of 4.0 MiB")
			s.requireOutput("head -c 3M /dev/zero >a; ln a b; truncate -s 100M sparse; sleep 0.05", "")
		}
	})
}

func TestScratchLeavesTheReserve(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{ReserveBytes: getFreeBytes(t) * 3 / 2})
	f.newSandbox(Spec{}).requireOutput("echo small >file; sleep 0.05", "")
	// The shortage is the node's, so the attempt has no result.
	for _, command := range []string{"head -c 2M /dev/zero >f; sleep 100", "ln -s $MOBULA_INPUT_FILE /output/link"} {
		_, err := f.newSandbox(Spec{}).RunTask(t.Context(), f.newDiskTask(command, make([]byte, 2<<20)))
		require.ErrorIs(t, err, unix.ENOSPC, command)
	}
}

// A check can meet the descriptors that the runner has sent to a persistent process.
func TestPersistentProcessesRunBelowTheReserve(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{ReserveBytes: getFreeBytes(t) * 3 / 2}).newSandbox(Spec{})
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		s.requireTaskOutput(newTask("sed s/chr// | awk '{print $1}'", []byte("chr1\n")), "1\n")
	}
}

// formatMappingCommand maps fileCount files of fileBytes each, closes and deletes them, and then fills the mappedBytes of each.
func formatMappingCommand(fileCount, fileBytes, mappedBytes int) string {
	return fmt.Sprintf(`perl -e 'for (1..%d) {
		open $file, "+>", "file"; truncate $file, %d;
		$address = syscall %d, 0, %[4]d, 3, 1, fileno $file, 0;
		close $file; unlink "file";
		open $zeros, "<", "/dev/zero"; syscall(%[5]d, fileno $zeros, $address, %[4]d) > 0 or die $!;
	} sleep 5'`, fileCount, fileBytes, unix.SYS_MMAP, mappedBytes, unix.SYS_READ)
}

func TestDeletedMappedFilesCountAsDisk(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{DiskBytes: 4 << 20}})
		s.requirePrograms("perl")
		s.requireFailure(formatMappingCommand(3, 2<<20, 2<<20), api.DiskLimitExceeded, "disk limit of 4.0 MiB")
	})
}

// A mapping of one page keeps all of its file's blocks.
func TestDeletedMappedFilesLeaveTheReserve(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{ReserveBytes: getFreeBytes(t) * 3 / 2}).newSandbox(Spec{})
	s.requirePrograms("perl")
	_, err := s.RunTask(t.Context(), newTask(formatMappingCommand(1, 8<<20, 4096), nil))
	require.ErrorIs(t, err, unix.ENOSPC)
}

// The node reads that socket only after the runner's exit, so a traceback that fills it must not block.
func TestRunnerStderrIsNonblocking(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	connection, err := s.runner.process.SyscallConn()
	require.NoError(t, err)
	var pid int64
	require.NoError(t, connection.Control(func(pidfd uintptr) {
		pid = parseField(new(procBuffer).read(fmt.Sprint("/proc/self/fdinfo/", pidfd)), "\nPid:")
	}))
	var position, flags int
	_, err = fmt.Sscanf(string(new(procBuffer).read(fmt.Sprintf("/proc/%d/fdinfo/2", pid))), "pos: %d\nflags: %o", &position, &flags)
	require.NoError(t, err)
	require.NotZero(t, flags&unix.O_NONBLOCK)
}

func TestTimeLimit(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{Timeout: 200 * time.Millisecond}})
		for _, command := range []string{"sleep 1000", "setsid -f sleep 1000", "trap '' TERM; while :; do :; done", "kill -STOP $$"} {
			s.requireFailure(command, api.Timeout, "time limit of 200ms")
		}
	})
}

func TestThreadLimit(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{CPU: 4, MemoryBytes: 4 << 30}})
		s.requirePrograms("perl")
		s.requireFailure("perl -e 'for (1..1100) { fork or last } sleep 100'", api.NonZeroExit, "1024 processes")
		s.requireOutput("echo alive", "alive\n")
	})
}

// TestCPULimit checks an upper bound on CPU time, which a slow machine can only help to meet.
func TestCPULimit(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Limits: Limits{CPU: 0.1}})
		stdout, failure := s.runTask(newTask("TIMEFORMAT='%R %U %S'; { time timeout 2 sh -c 'while :; do :; done' || :; } 2>&1", nil))
		require.Nil(f, failure)
		var elapsed, user, system float64
		_, err := fmt.Sscan(stdout, &elapsed, &user, &system)
		require.NoError(f, err)
		require.Less(f, user+system, 0.1*elapsed+0.4)
	})
}

func TestTasksHaveTheLowestPriority(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{})
		s.requirePrograms("ionice", "chrt")
		s.requireOutput("ionice", "idle\n")
		s.requireOutput("nice", "19\n")
		if f.manager.UsesCgroups() {
			s.requireOutput("grep -qc "+cgroupTreePrefix+" /proc/self/cgroup && echo member", "member\n")
			return
		}
		s.requireOutput("chrt -p $$ | grep -o SCHED_IDLE", "SCHED_IDLE\n")
		s.requireFailure("chrt --other 0 true", api.NonZeroExit, "chrt")
	})
}

func TestDiskLimitCountsFilesInTransit(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Limits: Limits{DiskBytes: 4 << 20}})
	s.requirePrograms("python3")
	if kind, _ := s.runTask(newTask("stat -f -c %T /tmp", nil)); kind == "tmpfs\n" {
		t.Skip("the kernel counts no writes to tmpfs")
	}
	s.requireFailure(`python3 -c 'import socket, tempfile, time
sender, receiver = socket.socketpair()
for _ in range(200):
    with tempfile.TemporaryFile() as file:
        file.write(bytes(1 << 20))
        socket.send_fds(sender, [b"x"], [file.fileno()])
    time.sleep(0.1)'`, api.DiskLimitExceeded, "disk limit")
}

func TestNewSessionGetsTheLowestWeight(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/proc/self/autogroup"); err != nil {
		t.Skip("the kernel has no automatic scheduler groups")
	}
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{})
	s.requireOutput(`setsid -w sh -c 'until grep -q "nice 19" /proc/$$/autogroup; do sleep 0.05; done'`, "")
}
