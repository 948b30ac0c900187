package sandbox

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

const ordinaryUserID = 4242

func TestMain(m *testing.M) {
	RunChildIfRequested()
	if directory := os.Getenv(nodeDirectoryVariable); directory != "" {
		runNodeProcess(directory)
	}
	os.Exit(m.Run())
}

// TestAsOrdinaryUser repeats the package's tests without root.
func TestAsOrdinaryUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the tests already run as an ordinary user")
	}
	t.Parallel()
	var timeout time.Duration
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		timeout = time.Until(deadline) * 9 / 10 // The child reports a hang before this process ends.
	}
	command := exec.Command(ownExecutable, "-test.timeout="+timeout.String(), "-test.parallel="+flag.Lookup("test.parallel").Value.String())
	command.Dir = "/"
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: ordinaryUserID, Gid: ordinaryUserID}}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

var defaultLimits = Limits{CPU: 1, MemoryBytes: 1 << 30, DiskBytes: 1 << 30, Timeout: 2 * time.Minute}

// fixture is a Manager, and a directory that stands for the node's data.
type fixture struct {
	testing.TB
	manager   *Manager
	directory string
}

func newFixture(t testing.TB, config Config) *fixture {
	f := &fixture{TB: t, directory: t.TempDir()}
	config.Directory, config.Logger = cmp.Or(config.Directory, filepath.Join(f.directory, "sandboxes")), slog.New(slog.DiscardHandler)
	if config.ReserveBytes == 0 {
		config.ReserveBytes = 1
	}
	var err error
	f.manager, err = NewManager(config)
	require.NoError(t, err)
	t.Cleanup(f.manager.Close)
	return f
}

// runInBothModes runs a test with cgroups, where there are any, and with the watchdog alone.
func runInBothModes(t *testing.T, test func(f *fixture)) {
	t.Parallel()
	for name, disableCgroups := range map[string]bool{"cgroups": false, "watchdog": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, Config{DisableCgroups: disableCgroups})
			if !disableCgroups && !f.manager.UsesCgroups() {
				t.Skip("this user cannot create cgroups")
			}
			test(f)
		})
	}
}

// writeBlob creates a file that only the node's user can read.
func (f *fixture) writeBlob(data []byte) string {
	file, err := os.CreateTemp(f.directory, "blob")
	require.NoError(f, err)
	defer file.Close()
	_, err = file.Write(data)
	require.NoError(f, err)
	return file.Name()
}

type testSandbox struct {
	*fixture
	*Sandbox
}

// newSandbox fills the spec's zero limits with defaults.
func (f *fixture) newSandbox(spec Spec) testSandbox {
	spec.JobID = "job-1"
	limits := &spec.Limits
	limits.CPU = cmp.Or(limits.CPU, defaultLimits.CPU)
	limits.MemoryBytes = cmp.Or(limits.MemoryBytes, defaultLimits.MemoryBytes)
	limits.DiskBytes = cmp.Or(limits.DiskBytes, defaultLimits.DiskBytes)
	limits.Timeout = cmp.Or(limits.Timeout, defaultLimits.Timeout)
	sandbox, err := f.manager.NewSandbox(f.Context(), spec)
	require.NoError(f, err)
	return testSandbox{f, sandbox}
}

func newTask(command string, input []byte) Task {
	return Task{Command: command, Input: &File{Name: "sample.txt", Data: input}, InputURL: "s3://runs/sample.txt"}
}

func (s testSandbox) runTask(task Task) (string, *api.TaskError) {
	s.Helper()
	var stdout bytes.Buffer
	task.Stdout = &stdout
	failure, err := s.RunTask(s.Context(), task)
	if errors.Is(err, ErrStreamDeclined) && !task.DeclinesStreams && task.Stdin == nil {
		task.DeclinesStreams = true
		return s.runTask(task)
	}
	require.NoError(s, err, task.Command)
	return stdout.String(), failure
}

func (s testSandbox) requireTaskOutput(task Task, expected string) {
	s.Helper()
	stdout, failure := s.runTask(task)
	require.Nil(s, failure, task.Command)
	require.Equal(s, expected, stdout, task.Command)
}

func (s testSandbox) requireOutput(command, expected string) {
	s.Helper()
	s.requireTaskOutput(newTask(command, nil), expected)
}

func (s testSandbox) requireFailure(command string, code api.TaskErrorCode, message string) *api.TaskError {
	s.Helper()
	_, failure := s.runTask(newTask(command, nil))
	require.NotNil(s, failure, command)
	require.Equal(s, code, failure.Code, "%s: %+v", command, failure)
	require.Contains(s, failure.Message, message, command)
	return failure
}

func (s testSandbox) requirePrograms(names ...string) {
	for _, name := range names {
		if findProgram(systemPathValue, name) == "" {
			testenv.SkipUnlessRequired(s, "%s is not installed", name)
		}
	}
}

// generateReads returns lines of 60 random bases.
func generateReads(seed uint64, lineCount int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	reads := make([]byte, 0, 61*lineCount)
	for range lineCount {
		for range 60 {
			reads = append(reads, "ACGT"[random.IntN(4)])
		}
		reads = append(reads, '\n')
	}
	return reads
}

func compressBytes(data []byte) []byte {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = writer.Write(data)
	writer.Close()
	return compressed.Bytes()
}

func formatLine(value any) string { return fmt.Sprintln(value) }
