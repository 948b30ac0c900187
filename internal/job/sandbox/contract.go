// Package sandbox runs users' commands in warm, isolated namespaces under resource limits.
package sandbox

import (
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/mobula-store/mobula/api"
)

// RunChildIfRequested takes over the process if it was started as one of this package's
// child processes. main, and TestMain of tests that build sandboxes, call it first.
func RunChildIfRequested() {}

// Config configures a Manager.
type Config struct {
	// Directory is the manager's own. It is on the file system of every File.Path.
	Directory      string
	DisableCgroups bool
	// ToolDirectories are mounted read-only, and their bin directories lead PATH.
	ToolDirectories []string
	Logger          *slog.Logger
}

// Manager creates a node's sandboxes. They all die with the node's process.
type Manager struct{}

// NewManager builds a trial sandbox. If that fails, the error says what to enable.
func NewManager(config Config) (*Manager, error) { panic("unimplemented") }
func (m *Manager) Close()                        { panic("unimplemented") }

// File is a read-only file of a task: Data, or the node's file at Path if that is set.
type File struct {
	// Name is a base name.
	Name string
	Data []byte
	Path string
}

// Limits apply to each task. All are positive.
type Limits struct {
	CPU         float64
	MemoryBytes int64
	DiskBytes   int64
	Timeout     time.Duration
}

// Spec is what all tasks of one sandbox share.
type Spec struct {
	JobID  string
	Limits Limits
	// Assets are in each task's working directory, read-only and executable.
	Assets []File
	// Init runs before the first task. Each task sees the files that it leaves in the working directory.
	Init string
}

// Sandbox runs the tasks of one job, one at a time.
type Sandbox struct{}

func (m *Manager) NewSandbox(ctx context.Context, spec Spec) (*Sandbox, error) {
	panic("unimplemented")
}

// Task is one run of a command.
type Task struct {
	Command string
	// Input is standard input and $MOBULA_INPUT_FILE. If it is nil, Stdin is piped to the task.
	Input    *File
	Stdin    io.Reader
	Sidecars []File
	// InputURL is $MOBULA_INPUT.
	InputURL string
	// Stdout receives the output as it is produced.
	Stdout io.Writer
}

// RunTask returns when all of the task's processes have ended. failure is the user's failure, including
// one of Init. err is the system's (ctx, Stdin, Stdout, a broken sandbox): the caller discards the attempt and closes the sandbox.
func (s *Sandbox) RunTask(ctx context.Context, task Task) (failure *api.TaskError, err error) {
	panic("unimplemented")
}
func (s *Sandbox) Close() { panic("unimplemented") }
