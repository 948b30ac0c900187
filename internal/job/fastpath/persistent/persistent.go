// Package persistent runs a program for task after task in one process.
//
// Nearly all the cost of a program on a small input is execve, dynamic linking, page faults and exit. A persistent process
// pays those once: it runs one stage of a command for task after task, each time from a snapshot that was taken after linking
// and before any of the program's code ran. A seccomp filter kills it at the first system call that the snapshot could not
// undo, and the task then runs again in new processes. See journal/persistent-processes.md.
package persistent

import (
	"encoding/binary"
	"os"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/sandbox"
)

var pageBytes = int64(os.Getpagesize())

const (
	// controlDescriptor is a persistent process's socket to the runner.
	controlDescriptor = 1023
	// stringsPaddingBytes is the room for arguments and variables to grow from one task to the next.
	stringsPaddingBytes = 8 << 10
)

type stubOptions struct {
	substitutionCount         int
	allowsGetpid, isDelegated bool
}

// stackLayout says where a persistent process expects its arguments and environment.
type stackLayout struct {
	// pointerCount is the length of argv and envp together, with their terminators.
	argumentCount, pointerCount int
	substitutionCount           int
	stringsAddress              uint64
	stringsSize                 int
	// memoryBytes is what the process occupies while it is idle.
	memoryBytes int64
}

// encode returns argv, envp and their strings, or nil if they do not fit the layout. It reuses buffer.
func (l *stackLayout) encode(buffer []byte, call sandbox.Program) []byte {
	if len(call.Arguments) != l.argumentCount || call.SubstitutionCount != l.substitutionCount || l.argumentCount+1+len(call.Environment) != l.pointerCount {
		return nil
	}
	stringsOffset := 8 * l.pointerCount
	buffer = append(buffer[:0], make([]byte, stringsOffset)...)
	addString := func(index int, text string) {
		binary.NativeEndian.PutUint64(buffer[8*index:], l.stringsAddress+uint64(len(buffer)-stringsOffset))
		buffer = append(append(buffer, text...), 0)
	}
	for index, argument := range call.Arguments {
		addString(index, argument)
	}
	for index, entry := range call.Environment[:len(call.Environment)-1] {
		addString(l.argumentCount+1+index, sandbox.ViewCString(entry))
	}
	if len(buffer)-stringsOffset > l.stringsSize {
		return nil
	}
	return buffer
}

// Process is the persistent process of one stage. Its zero value has none.
type Process struct {
	// IsDelegated is set if it serves the children of a real bash. Each call then brings its working directory.
	IsDelegated bool

	resident     *sandbox.Resident
	path         string
	layout       stackLayout
	allowsGetpid bool
	message      []byte
}

// IsAlive reports whether Create has succeeded, and the process has not ended since.
func (p *Process) IsAlive() bool { return p.resident.IsAlive() }

// Programs take no random seed from an address. A new process has new addresses and a persistent one
// repeats them, which no filter can see: Lua, for one, would draw the same numbers in every task of a second.
var Programs = strings.Fields(`b2sum base32 base64 basename cat cksum comm cut date dirname echo expand expr fmt fold head join
	md5sum nl numfmt od paste printenv printf readlink seq sha1sum sha224sum sha256sum sha384sum sha512sum shuf sort stat sum tac tail tee tr
	unexpand uniq wc cmp column diff rev xxd grep sed gawk mawk perl jq gzip bzip2 bunzip2 bzcat xz zstd tabix samtools bcftools`)

// CanPersist reports whether the program at path is one of Programs.
func CanPersist(path string) bool { return slices.Contains(Programs, sandbox.GetProgramName(path)) }

// changesLinking reports whether other files than the node's own may take part in linking the program.
func changesLinking(call sandbox.Program) bool {
	return slices.ContainsFunc(call.Environment[:len(call.Environment)-1], func(entry *byte) bool {
		text := sandbox.ViewCString(entry)
		return strings.HasPrefix(text, "LD_") || strings.HasPrefix(text, "GLIBC_")
	})
}

// NamesProcFile reports whether an argument names the files in which a process sees its own history.
func NamesProcFile(argument string) bool { return strings.Contains(argument, "/proc/") }

// mayExposePID reports whether an argument of gawk lets its result depend on the process ID. Programs seed random
// numbers with that ID, which a persistent process repeats. gawk reads it at every start, and shows it in PROCINFO alone.
func mayExposePID(argument string) bool {
	// Every other option, and @, can load code that is not among the arguments.
	isOtherOption := strings.HasPrefix(argument, "-") && !strings.HasPrefix(argument, "-F") && !strings.HasPrefix(argument, "-v")
	return isOtherOption || slices.ContainsFunc([]string{"PROCINFO", "SYMTAB", "include", "load"}, func(word string) bool { return strings.Contains(argument, word) })
}

// Accepts reports whether the process may run call. Arguments can change from task to task.
func (p *Process) Accepts(call sandbox.Program) bool {
	return p.IsAlive() && p.path == call.Path && !slices.ContainsFunc(call.Arguments, NamesProcFile) &&
		(!p.allowsGetpid || !slices.ContainsFunc(call.Arguments, mayExposePID))
}

// Create reports whether it has started a process for calls like this one. It takes the arguments of sandbox.Runner.CreateResident.
func (p *Process) Create(runner *sandbox.Runner, call sandbox.Program, handleLoss func()) bool {
	if !isSupported || !CanPersist(call.Path) || changesLinking(call) {
		return false
	}
	last := len(call.Environment) - 2
	if last < 0 || slices.ContainsFunc(call.Arguments, NamesProcFile) {
		return false
	}
	padded := sandbox.ViewCString(call.Environment[last]) + strings.Repeat(" ", stringsPaddingBytes)
	call.Environment = append(sandbox.AppendStrings(slices.Clone(call.Environment[:last]), padded), nil)
	p.path, p.allowsGetpid = call.Path, sandbox.GetProgramName(call.Path) == "gawk" && !slices.ContainsFunc(call.Arguments, mayExposePID)
	var err error
	p.resident, err = runner.CreateResident(call, func(pid int, ptraceKey uint64) (_ int64, err error) {
		p.layout, err = installStub(pid, ptraceKey, stubOptions{call.SubstitutionCount, p.allowsGetpid, p.IsDelegated})
		return p.layout.memoryBytes, err
	}, handleLoss)
	return err == nil
}

// Start reports whether the process has taken the call.
func (p *Process) Start(e *sandbox.Execution, stage sandbox.Stage, call sandbox.Program, descriptors []int) bool {
	resident, message := p.PrepareCall(call)
	return resident != nil && e.StartResident(resident, stage, message, descriptors)
}

// PrepareCall returns the resident and its message for call, or nil if it cannot run that.
func (p *Process) PrepareCall(call sandbox.Program) (*sandbox.Resident, []byte) {
	if !p.Accepts(call) || p.IsDelegated && changesLinking(call) {
		return nil, nil
	}
	message := p.layout.encode(p.message, call)
	if message == nil {
		return nil, nil
	}
	p.message = message
	return p.resident, message
}

// IsBusy reports whether the process runs a call for a child of bash.
func (p *Process) IsBusy() bool { return p.IsAlive() && p.resident.IsBusy() }
