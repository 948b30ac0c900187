package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/internal/wait"

	"github.com/mobula-store/mobula/internal/job/agent"
)

// TaskMemoryVariable is the environment variable with the default of a node's --task-memory.
const TaskMemoryVariable = "MOBULA_TASK_MEMORY"

const (
	pollInterval = 10 * time.Millisecond
	logTailSize  = 2 << 10
)

// readStartTime returns the start time of a running process, or "". With the ID it identifies
// the process, so that a stale PID file never directs a signal at another program.
func readStartTime(pid int) string {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return ""
	}
	// See proc_pid_stat(5). The command name, which can hold spaces, ends with the last parenthesis.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	const state, threadCount, startTime = 0, 17, 19
	// The main thread is a zombie while the other threads still hold the process's files.
	// While it is being reaped, its state is X and its thread count can be 0.
	if len(fields) <= startTime || fields[state] == "X" || fields[state] == "Z" && (fields[threadCount] == "1" || fields[threadCount] == "0") {
		return ""
	}
	return fields[startTime]
}

func (c *Cluster) getPIDPath(name string) string {
	return filepath.Join(c.directory, "run", name+".pid")
}

// GetLogPath returns the file that receives a process's output.
func (c *Cluster) GetLogPath(name string) string {
	return filepath.Join(c.directory, "logs", name+".log")
}

// getPID returns 0 for a stopped process.
func (c *Cluster) getPID(name string) (pid int) {
	text, _ := os.ReadFile(c.getPIDPath(name)) // A process without a readable file is stopped.
	var startTime string
	if _, err := fmt.Sscan(string(text), &pid, &startTime); err != nil || readStartTime(pid) != startTime {
		return 0
	}
	return pid
}

func (c *Cluster) startProcess(name string, arguments ...string) error {
	// Without the lock, two commands start the process twice, and the PID file may name the one that exits.
	lock, err := os.OpenFile(filepath.Join(c.directory, "run", "start.lock"), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	if c.getPID(name) != 0 {
		return nil
	}
	log, err := os.OpenFile(c.GetLogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(c.binary, arguments...)
	command.Stdout, command.Stderr, command.Dir = log, log, c.directory
	// A share for each of many nodes would fit no ordinary task, so each offers all the memory that one node would.
	resources, err := agent.DetectResources(c.directory)
	if err != nil {
		return err
	}
	command.Env = append([]string{fmt.Sprint(TaskMemoryVariable, "=", resources.MemoryBytes)}, os.Environ()...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.attached {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	identity := fmt.Sprintln(command.Process.Pid, readStartTime(command.Process.Pid))
	go func() { _ = command.Wait() }() // The log has the reason for an exit.
	return os.WriteFile(c.getPIDPath(name), []byte(identity), 0o644)
}

func (c *Cluster) signalProcesses(signal syscall.Signal, names ...string) error {
	for _, name := range names {
		if pid := c.getPID(name); pid != 0 {
			if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("signal %s: %w", name, err)
			}
		}
	}
	return nil
}

func (c *Cluster) waitForExit(ctx context.Context, names ...string) error {
	return waitUntil(ctx, func() error {
		for _, name := range names {
			if c.getPID(name) != 0 {
				return fmt.Errorf("%s is still running", name)
			}
		}
		return nil
	})
}

// exitedError ends a wait early.
type exitedError struct{ name, logTail string }

func (e *exitedError) Error() string {
	return fmt.Sprintf("%s has exited; its log ends with:\n%s", e.name, e.logTail)
}

func (c *Cluster) checkRunning(name string) error {
	if c.getPID(name) != 0 {
		return nil
	}
	log, _ := os.ReadFile(c.GetLogPath(name)) // The error stands without the log.
	return &exitedError{name, string(log[max(len(log)-logTailSize, 0):])}
}

// isRemoved reports whether a node has exited because "mobula admin node remove" has removed it.
func (c *Cluster) isRemoved(name string) bool {
	exited, ok := errors.AsType[*exitedError](c.checkRunning(name))
	return ok && strings.Contains(exited.logTail, fmt.Sprintf("node %q has been removed", name))
}

// waitUntil polls check until it returns nil or an exitedError, or ctx ends. It returns check's last result.
func waitUntil(ctx context.Context, check func() error) error {
	for {
		err := check()
		if _, exited := errors.AsType[*exitedError](err); err == nil || exited {
			return err
		}
		if wait.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
