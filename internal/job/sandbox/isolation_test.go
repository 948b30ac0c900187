package sandbox

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
)

func TestTaskSeesOnlySystemPrograms(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	for _, path := range []string{f.writeBlob([]byte("secret")), "/etc/shadow", "/root", "/home", "/sys/kernel", "/run", runnerPath + "/scratch", "/proc/1/root/tmp", "/proc/1/fd/1"} {
		s.requireFailure("stat -L "+path, api.NonZeroExit, "stat")
	}
	for _, path := range []string{"/new", "/usr/new", "/etc/passwd", "/dev/new", overridePath + "/new"} {
		require.Contains(t, s.requireFailure("touch "+path, api.NonZeroExit, "touch").Stderr, "Read-only file system")
	}
	s.requireOutput("ls /proc/self/fd | xargs; id -un; uname -n", "0 1 2 3\ntask\nmobula\n")
	s.requireOutput("grep -E '^(Cap(Inh|Prm|Eff|Amb)|NoNewPrivs|Seccomp):' /proc/self/status | cut -f2 | sed 's/00*/0/' | xargs", "0 0 0 0 1 2\n")
	s.requireOutput("awk '$2 == 0' /proc/self/uid_map /proc/self/gid_map", "")
}

func TestTaskCannotReachTheNodesLoopback(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	failure := s.requireFailure(fmt.Sprint("echo >/dev/tcp/127.0.0.1/", listener.Addr().(*net.TCPAddr).Port), api.NonZeroExit, "")
	require.Contains(t, failure.Stderr, "Connection refused")
}

func TestTaskCannotAffectItsRunner(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("prlimit", "renice", "unshare", "ionice")
	s.requireOutput("for signal in {1..64}; do kill -$signal 1; done; echo alive", "alive\n")
	for _, command := range []string{
		"cat /proc/1/environ", "cat /proc/1/maps", "echo >/proc/1/fd/1", "prlimit --pid 1 --nofile=1", "renice -n 19 -p 1",
		"unshare --user true", "unshare --mount true", "ionice -c2 true", "chmod 755 " + runnerPath,
	} {
		require.Regexp(t, "denied|not permitted|Read-only", s.requireFailure(command, api.NonZeroExit, "").Stderr, command)
	}
	s.requireOutput("echo alive", "alive\n")
}

func TestTaskLeavesNothingForTheNext(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("ipcmk")
	for _, command := range []string{
		"touch a .b /tmp/c /dev/shm/d /var/tmp/e; mkfifo f; ln -s /usr g",
		"mkdir -p a/b /tmp/a/b; touch a/b/c; chmod 0 a/b a /tmp/a /tmp /dev/shm .",
		"chmod 500 .",
		"ipcmk -M 4096", "ipcmk -S 1", "ipcmk -Q",
	} {
		_, failure := s.runTask(newTask(command, nil))
		require.Nil(t, failure, command)
		s.requireOutput("find . /tmp /dev/shm -printf '%p %m,'; tail -qn+2 /proc/sysvipc/*", ". 755,/tmp 755,/dev/shm 755,")
	}
	s.requireFailure("mkdir -p $(printf 'd/%.0s' {1..700}); sleep 100", api.DiskLimitExceeded, "nested directories")
	s.requireOutput("ls -A", "")
}

const nodeDirectoryVariable = "MOBULA_TEST_NODE_DIRECTORY"

// runNodeProcess prints its cgroup, then runs an endless task that prints a line.
func runNodeProcess(directory string) {
	manager, err := NewManager(Config{Directory: directory})
	if err != nil {
		log.Fatal(err)
	}
	sandbox, err := manager.NewSandbox(context.Background(), Spec{Limits: defaultLimits})
	if err != nil {
		log.Fatal(err)
	}
	if manager.cgroups != nil {
		fmt.Print(manager.cgroups.directories["memory"])
	}
	fmt.Println()
	log.Fatal(sandbox.RunTask(context.Background(), Task{Command: "exec 9>lock; flock 9; setsid -f sleep 1000; echo started; sleep 1000", Stdout: os.Stdout}))
}

func TestEverythingDiesWithTheNode(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	node := exec.Command(ownExecutable)
	node.Env, node.Stderr = []string{nodeDirectoryVariable + "=" + directory}, os.Stderr
	stdout, err := node.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Process.Kill() })
	lines := bufio.NewScanner(stdout)
	require.True(t, lines.Scan())
	cgroupDirectory := lines.Text()
	require.True(t, lines.Scan())

	_, err = NewManager(Config{Directory: directory})
	require.ErrorContains(t, err, "another process uses it")
	// Each of the task's processes holds the lock.
	locks, _ := filepath.Glob(directory + "/*/scratch/task/lock")
	require.Len(t, locks, 1)
	_, err = lockDirectory(locks[0], unix.LOCK_NB)
	require.ErrorIs(t, err, unix.EWOULDBLOCK)

	require.NoError(t, node.Process.Kill())
	require.Error(t, node.Wait())
	lock, err := lockDirectory(locks[0], 0)
	require.NoError(t, err)
	lock.Close()

	require.Eventually(t, func() bool {
		manager, err := NewManager(Config{Directory: directory})
		if err != nil {
			return false
		}
		manager.Close()
		return unix.Access(cgroupDirectory, unix.F_OK) != nil
	}, time.Minute, 10*time.Millisecond)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 3, "only the images and the records of the tool directories and of the system image stay")
}

func TestLauncherIsRestarted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	launcher := f.manager.launcher.command.Process
	require.NoError(t, launcher.Kill())
	require.NoError(t, unix.Waitid(unix.P_PID, launcher.Pid, &unix.Siginfo{}, unix.WEXITED|unix.WNOWAIT, nil))
	_, err := s.RunTask(t.Context(), Task{Command: "sleep 1000"})
	require.ErrorIs(t, err, errRunnerLost)
	f.newSandbox(Spec{}).requireOutput("echo alive", "alive\n")
}

func TestSpareRunnerIsUsedOrReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{SpareCount: 1})
	for _, isKilled := range []bool{false, true} {
		waiting := <-f.manager.spares.runners
		f.manager.spares.runners <- waiting
		spare := waiting.runner
		if isKilled {
			spare.kill()
		}
		s := f.newSandbox(Spec{Assets: []File{{Name: "asset", Data: []byte("content")}}})
		require.Equal(t, !isKilled, s.runner == spare)
		s.requireOutput("cat asset", "content")
		s.Close()
	}
	f.manager.Close()
	entries, err := os.ReadDir(f.manager.config.Directory)
	require.NoError(t, err)
	require.Len(t, entries, 3, "only the images and the records of the tool directories and of the system image stay")
}
