package trace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Process is a tracee that is stopped at its start or its exit. What cannot be read of it is empty.
type Process struct {
	// The group's leader may have ended before the stopped thread, and then has only its name left.
	leaderDirectory, threadDirectory string
	// name, unless empty, replaces the kernel's.
	name string
}

func newProcess(pid, threadID int) Process {
	return Process{leaderDirectory: "/proc/" + strconv.Itoa(pid), threadDirectory: fmt.Sprintf("/proc/%d/task/%d", pid, threadID)}
}

// ReadName returns the first 15 bytes of the base name by which the program or script was executed.
func (p Process) ReadName() string {
	if p.name != "" {
		return p.name
	}
	name, _ := os.ReadFile(p.leaderDirectory + "/comm")
	return strings.TrimSuffix(string(name), "\n")
}

// ReadExecutableName returns the base name of the binary, which for a script is its interpreter.
func (p Process) ReadExecutableName() string {
	target, _ := os.Readlink(p.GetExecutablePath())
	return path.Base(target)
}

// GetExecutablePath returns the path at which the tracer finds that binary.
func (p Process) GetExecutablePath() string { return p.threadDirectory + "/exe" }

// ReadDirectory returns the working directory.
func (p Process) ReadDirectory() string {
	target, _ := os.Readlink(p.threadDirectory + "/cwd")
	return target
}

func (p Process) readDescriptorTarget(descriptor int) string {
	target, _ := os.Readlink(p.GetDescriptorPath(descriptor))
	return target
}

// ReadFirstArgument returns argv[0].
func (p Process) ReadFirstArgument() string {
	text, _ := os.ReadFile(p.threadDirectory + "/cmdline")
	return unix.ByteSliceToString(text)
}

// ReadArguments returns the arguments after argv[0].
func (p Process) ReadArguments() []string {
	text, _ := os.ReadFile(p.threadDirectory + "/cmdline")
	return strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")[1:]
}

// ResolvePath returns the path at which the tracer finds what the process calls name.
func (p Process) ResolvePath(name string) string {
	if name == "/dev/stdin" {
		return p.GetDescriptorPath(0)
	}
	for _, prefix := range []string{"/dev/fd/", "/proc/self/fd/"} {
		if descriptor, isDescriptor := strings.CutPrefix(name, prefix); isDescriptor {
			return p.threadDirectory + "/fd/" + descriptor
		}
	}
	if path.IsAbs(name) {
		return name
	}
	return p.threadDirectory + "/cwd/" + name
}

// GetDescriptorPath returns the path at which the tracer finds the file of descriptor.
func (p Process) GetDescriptorPath(descriptor int) string {
	return p.threadDirectory + "/fd/" + strconv.Itoa(descriptor)
}

// GetDescriptorType returns the type bits of descriptor's file, or fs.ModeIrregular if it is closed.
func (p Process) GetDescriptorType(descriptor int) fs.FileMode {
	info, err := os.Stat(p.GetDescriptorPath(descriptor))
	if err != nil {
		return fs.ModeIrregular
	}
	return info.Mode().Type()
}

// DiscardsStdout reports whether stdout is a device such as /dev/null.
func (p Process) DiscardsStdout() bool { return p.GetDescriptorType(1)&fs.ModeCharDevice != 0 }

// OpenOutput returns the process's stdout, or its stderr if it discards stdout. The caller must close it.
func (p Process) OpenOutput() *Output {
	descriptor := 1
	if p.DiscardsStdout() {
		descriptor = 2
	}
	if p.GetDescriptorType(descriptor) != fs.ModeNamedPipe {
		return &Output{pipe: -1}
	}
	pipe, err := unix.Open(p.GetDescriptorPath(descriptor), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	return &Output{pipe: pipe, isBroken: errors.Is(err, unix.ENXIO)}
}

// Output is another write end of a process's output, if that is a pipe. No reader sees the end of its input while this is open.
type Output struct {
	// pipe is -1 for any other file, and after Close.
	pipe     int
	isBroken bool
}

// IsBroken reports whether the pipe has lost its last reader before Close.
func (o *Output) IsBroken() bool {
	if !o.isBroken && o.pipe >= 0 {
		descriptors := []unix.PollFd{{Fd: int32(o.pipe)}}
		_, _ = unix.Poll(descriptors, 0)
		o.isBroken = descriptors[0].Revents&unix.POLLERR != 0
	}
	return o.isBroken
}

// Close returns the final result of IsBroken. It may be called more than once.
func (o *Output) Close() (isBroken bool) {
	if isBroken = o.IsBroken(); o.pipe >= 0 {
		_ = unix.Close(o.pipe)
		o.pipe = -1
	}
	return isBroken
}
