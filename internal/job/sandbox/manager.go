// Package sandbox runs users' commands in warm, isolated namespaces under resource limits.
//
// Three kinds of process run this binary:
//
//	node      owns Manager and Sandbox, the directories and the cgroups
//	launcher  one for each Manager; small, so that cloning it into new namespaces is cheap
//	runner    one for each Sandbox; PID 1 of its namespaces; starts, limits and reaps tasks
//
// The launcher exits when the node's socket closes, the runners die with the launcher, and the
// kernel kills a PID namespace with its PID 1, so nothing outlives the node.
//
// What a command means is left to a Driver, which gets an Execution for each task in the runner.
//
// A small task costs no namespace, mount or cgroup operation: those take kernel-global locks. Instead
// the runner checks after each task that nothing is left, and cleans up only if something is.
//
// A Manager is safe for concurrent use. A Sandbox runs one task at a time.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// Config configures a Manager.
type Config struct {
	// Directory is the manager's own. It is on the file system of every File.Path.
	Directory      string
	DisableCgroups bool
	// ToolDirectories are mounted read-only, and their bin directories lead PATH.
	ToolDirectories []string
	// PrivatePaths, such as the node's data and keys, are hidden
	// even if they lie in a system or tool directory.
	PrivatePaths []string
	// ReserveBytes is the free space below which tasks that use scratch space are killed.
	ReserveBytes int64
	// SpareCount runners are kept prepared, which shortens the next calls of NewSandbox.
	SpareCount int
	// NodesPerMachine is the number of managers that share the kernel's limits. Zero means 1.
	NodesPerMachine int
	Logger          *slog.Logger
	// disableMetacopy selects the behavior of a kernel before Linux 6.16.
	disableMetacopy bool
}

// Manager creates a node's sandboxes. They all die with the node's process.
type Manager struct {
	config Config
	// lock holds an exclusive flock on config.Directory.
	lock *os.File
	// cgroups is nil if the runners enforce all limits themselves.
	cgroups         *cgroupTree
	kills           killCounter
	launcher        launcher
	spares          spareStock
	runnerNumber    atomic.Uint64
	toolRecordMutex sync.Mutex
	// recordedMountSources is the argument of the last updateSystemRecord.
	recordedMountSources atomic.Value
	// pipeBudget has a unit for each running task that may enlarge its pipes.
	pipeBudget *semaphore.Weighted
	// usesMetacopy is set if the trial task could read a file of createMetacopy.
	usesMetacopy bool
	// checkedMountSources joins the results of describeMountSources and describeToolPrograms with which checkToolPrograms last passed.
	checkedMountSources atomic.Value

	mutex sync.Mutex
	// sandboxes is nil after Close.
	sandboxes map[*Sandbox]struct{}
}

// NewManager removes what a killed node has left, and builds a trial sandbox.
// If that fails, the error says what to enable.
func NewManager(config Config) (*Manager, error) {
	if driver.NewExecutor == nil {
		return nil, errNoDriver
	}
	if err := checkToolDirectories(config.ToolDirectories); err != nil {
		return nil, err
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	m := &Manager{config: config, sandboxes: map[*Sandbox]struct{}{}}
	// Tasks see each tool directory at its clean absolute path, so jobs name its files by that.
	m.config.ToolDirectories = nil
	for _, directory := range toAbsolutePaths(config.ToolDirectories) {
		m.config.ToolDirectories = append(m.config.ToolDirectories, string(directory))
	}
	membership, _ := os.ReadFile("/proc/self/cgroup")
	m.kills.path = findKillsPath(findOwnCgroup(string(membership), "memory"), findOwnCgroup(string(membership), ""))
	m.pipeBudget = semaphore.NewWeighted(computePipeBudget(readPipePageLimit(), config.NodesPerMachine))
	m.spares.runners = make(chan spareRunner, config.SpareCount)
	if err := m.prepareDirectory(); err != nil {
		m.Close()
		return nil, fmt.Errorf("prepare sandbox directory %s: %w", config.Directory, err)
	}
	_, _ = m.recordToolDirectories() // FindHostChange reports an error.
	_ = m.recordSystem(true)         // Likewise.
	var cgroupErr error
	if !config.DisableCgroups {
		m.cgroups, cgroupErr = newCgroupTree()
	}
	m.usesMetacopy, m.launcher.hasCgroups = !config.disableMetacopy, m.cgroups != nil
	if err := m.runTrialTask(); err != nil {
		if m.Close(); errors.Is(err, errUnusableTools) {
			return nil, err
		}
		return nil, fmt.Errorf("cannot build a task sandbox: %w; it needs Linux 5.14 or later with overlayfs, bash, and user namespaces "+
			"(sysctl user.max_user_namespaces above 0, kernel.unprivileged_userns_clone=1, "+
			"kernel.apparmor_restrict_unprivileged_userns=0; in a container, no seccomp profile and an unmasked /proc), "+
			"and ptrace (kernel.yama.ptrace_scope below 3; under root, a binary that all users may read)", err)
	}
	if cgroupErr != nil {
		config.Logger.Info("cgroups are unavailable, so a watchdog enforces task limits", "cause", cgroupErr)
	}
	// Closing the trial sandbox has prepared the first spare.
	for index := range config.SpareCount - 1 {
		time.AfterFunc(time.Duration(index)*initialSpareInterval, func() { m.prepareSpare(Root{}) })
	}
	return m, nil
}

func (m *Manager) prepareDirectory() (err error) {
	config := &m.config
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return err
	}
	if m.lock, err = lockDirectory(config.Directory, unix.LOCK_NB); err != nil {
		return fmt.Errorf("another process uses it: %w", err)
	}
	// A runner reaches the shared directory from its own, which is its working directory.
	mode, gid := os.FileMode(0o700), -1
	if os.Geteuid() == 0 {
		mode, gid = 0o710, rootTaskHostID
	}
	return errors.Join(m.emptyDirectory(), createDirectories(config.Directory, sharedDirectory), createDirectories(config.Directory, imageDirectory),
		os.Chown(config.Directory, -1, gid), os.Chmod(config.Directory, mode))
}

// emptyDirectory removes everything but the images and the records of the host's files.
func (m *Manager) emptyDirectory() error {
	return removeExcept(int(m.lock.Fd()), []string{imageDirectory, toolRecordName, systemRecordName, fixedFilesRecordName, remoteFilesRecordName})
}

// lockDirectory takes an exclusive flock, which ends with the file or the process.
func lockDirectory(path string, flags int) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|flags); err != nil {
		directory.Close()
		return nil, err
	}
	return directory, nil
}

var trialSpec = Spec{keepsPriority: true, Limits: Limits{CPU: 1, MemoryBytes: 256 << 20, DiskBytes: 1 << 20, Timeout: time.Hour}}

// runTrialTask uses the normal priority, because the node's start waits for it, also on a machine with no idle CPU.
func (m *Manager) runTrialTask() (err error) {
	if err := m.cgroups.setCPUWeight(defaultCPUWeight); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.cgroups.setCPUWeight(taskCPUWeight)) }()
	ctx := context.Background()
	sandbox, err := m.createSandbox(ctx, trialSpec)
	if err != nil {
		return err
	}
	defer sandbox.Close()
	if err = m.checkLinkedInput(ctx, sandbox); err != nil && m.usesMetacopy {
		m.config.Logger.Info("overlayfs gives tasks no private inodes, which needs Linux 6.16, so the ctime of their inputs can change", "cause", err)
		m.usesMetacopy = false
		// The dataLayer of the first attempt would select the mount options again.
		err = errors.Join(removeContents(filepath.Join(sandbox.directory, inputDirectory)), m.checkLinkedInput(ctx, sandbox))
	}
	if err != nil {
		return err
	}
	return m.checkToolPrograms(ctx, sandbox)
}

// checkChangedTools repeats checkToolPrograms unless that has passed with the present mounts.
func (m *Manager) checkChangedTools(ctx context.Context) error {
	if len(m.config.ToolDirectories) == 0 || m.checkedMountSources.Load() == m.describeMountSources()+m.describeToolPrograms() {
		return nil
	}
	_, _ = m.recordToolDirectories() // FindHostChange reports an error.
	sandbox, err := m.createSandbox(ctx, trialSpec)
	if err != nil {
		return err
	}
	defer sandbox.Close()
	return m.checkToolPrograms(ctx, sandbox)
}

// checkLinkedInput returns nil if a task reads the content of a File.Path.
func (m *Manager) checkLinkedInput(ctx context.Context, sandbox *Sandbox) error {
	const content = "content"
	input := File{Name: "input", Path: filepath.Join(m.config.Directory, "trial-input")}
	defer os.Remove(input.Path)
	if err := os.WriteFile(input.Path, []byte(content), 0o600); err != nil {
		return err
	}
	failure, err := sandbox.RunTask(ctx, Task{Command: `[[ $(<"$MOBULA_INPUT_FILE") == ` + content + ` ]]`, Input: &input, Stdout: io.Discard})
	if failure != nil {
		return fmt.Errorf("trial task: %s: %s", failure.Message, failure.Stderr)
	}
	return err
}

// checkToolPrograms refuses a program that tasks cannot execute, as when its link target or its interpreter is not mounted,
// if their PATH would find another of its name.
func (m *Manager) checkToolPrograms(ctx context.Context, sandbox *Sandbox) (err error) {
	mountSources := sandbox.getMountSources() + m.describeToolPrograms()
	defer func() {
		if err == nil {
			m.checkedMountSources.Store(mountSources)
		}
	}()
	var paths []byte
	isListed := map[string]bool{}
	for _, directory := range toAbsolutePaths(m.config.ToolDirectories) {
		names, _ := listPath(string(directory) + "/bin")
		for _, name := range names {
			if path := string(directory) + "/bin/" + name; !isListed[name] && isExecutable(path) {
				isListed[name] = true
				for _, required := range listExecutedFiles(path) {
					paths = append(paths, path+"\x00"+required+"\x00"...)
				}
			}
		}
	}
	if len(paths) == 0 {
		return nil
	}
	const command = `while IFS= read -rd '' path && IFS= read -rd '' required; do
		if [[ ! -x $required ]] && found=$(type -aP -- "${path##*/}") && [[ ${found//"$path"} == */* ]]; then printf '%s\0%s' "$path" "$required"; break; fi
	done`
	var output strings.Builder
	failure, err := sandbox.RunTask(ctx, Task{Command: command, Input: &File{Name: "paths", Data: paths}, Stdout: &output})
	if failure != nil {
		return fmt.Errorf("check the tool directories: %s: %s", failure.Message, failure.Stderr)
	}
	if path, required, isFound := strings.Cut(output.String(), "\x00"); isFound {
		return fmt.Errorf("%w %s: they cannot execute %s, and would run another program of that name; make %s executable for all users, and give the directories of it and of its link targets as tool directories",
			errUnusableTools, filepath.Dir(filepath.Dir(path)), path, required)
	}
	return err
}

// getMountSources returns "" if the sandbox has no runner.
func (s *Sandbox) getMountSources() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runner == nil {
		return ""
	}
	return s.runner.mountSources
}

// UsesCgroups reports whether cgroups enforce the CPU and memory limits.
func (m *Manager) UsesCgroups() bool { return m.cgroups != nil }

// NewSandbox creates the namespaces for one job's tasks, and runs or awaits Init. A File.Path among
// the assets is linked at once, and may be removed after the call.
func (m *Manager) NewSandbox(ctx context.Context, spec Spec) (*Sandbox, error) {
	if spec.Root.usesHost() {
		if err := m.checkChangedTools(ctx); err != nil {
			return nil, err
		}
	}
	return m.createSandbox(ctx, spec)
}

func (m *Manager) createSandbox(ctx context.Context, spec Spec) (*Sandbox, error) {
	if limits := spec.Limits; !(limits.CPU > 0) || limits.MemoryBytes <= 0 || limits.DiskBytes <= 0 || limits.Timeout <= 0 {
		return nil, fmt.Errorf("task limits must be positive: %+v", limits)
	}
	if spec.JobFiles == nil {
		spec.JobFiles = m.NewJobFiles()
	} else if !spec.JobFiles.retain() {
		return nil, errClosed
	}
	s := &Sandbox{manager: m, spec: spec}
	s.closing, s.cancel = context.WithCancel(context.Background())
	m.mutex.Lock()
	if m.sandboxes == nil {
		m.mutex.Unlock()
		spec.JobFiles.Release()
		return nil, errClosed
	}
	m.sandboxes[s] = struct{}{}
	s.mutex.Lock()
	m.mutex.Unlock()

	err := s.create(ctx)
	s.mutex.Unlock()
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

var errClosed = errors.New("sandbox is closed")

// Close closes every sandbox.
func (m *Manager) Close() {
	m.mutex.Lock()
	sandboxes := m.sandboxes
	m.sandboxes = nil
	m.mutex.Unlock()
	if sandboxes == nil {
		return
	}
	m.closeSpares()
	var group sync.WaitGroup
	for sandbox := range sandboxes {
		group.Go(sandbox.Close)
	}
	group.Wait()
	m.launcher.stop()
	if m.cgroups != nil {
		m.cgroups.remove()
	}
	if m.lock != nil {
		_ = m.emptyDirectory() // The next start does it otherwise.
		m.lock.Close()
	}
}
