package sandbox

import (
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Nearly all the cost of a program on a small input is execve, dynamic linking, page faults and exit. A persistent process
// pays those once: it runs one stage of a command for task after task, each time from a snapshot that was taken after linking
// and before any of the program's code ran. A seccomp filter kills it at the first system call that the snapshot could not
// undo, and the task then runs again in new processes. See journal/persistent-processes.md.

const (
	// controlDescriptor is a persistent process's socket to the runner.
	controlDescriptor = 1023
	// stringsPaddingBytes is the room for arguments and variables to grow from one task to the next.
	stringsPaddingBytes = 8 << 10

	// maxPersistentBytes bounds the memory of a sandbox's idle persistent processes, which is added to the memory limit.
	maxPersistentBytes = 8 << 20
)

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
func (l *stackLayout) encode(buffer []byte, call program) []byte {
	if len(call.arguments) != l.argumentCount || call.substitutionCount != l.substitutionCount || l.argumentCount+1+len(call.environment) != l.pointerCount {
		return nil
	}
	stringsOffset := 8 * l.pointerCount
	buffer = append(buffer[:0], make([]byte, stringsOffset)...)
	addString := func(index int, text string) {
		binary.NativeEndian.PutUint64(buffer[8*index:], l.stringsAddress+uint64(len(buffer)-stringsOffset))
		buffer = append(append(buffer, text...), 0)
	}
	for index, argument := range call.arguments {
		addString(index, argument)
	}
	for index, entry := range call.environment[:len(call.environment)-1] {
		addString(l.argumentCount+1+index, viewCString(entry))
	}
	if len(buffer)-stringsOffset > l.stringsSize {
		return nil
	}
	return buffer
}

// viewCString returns a C string's text without copying it.
func viewCString(start *byte) string {
	length := 0
	for *(*byte)(unsafe.Add(unsafe.Pointer(start), length)) != 0 {
		length++
	}
	return unsafe.String(start, length)
}

// persistentStage is the history of one stage of a command, and its persistent process if it has one.
type persistentStage struct {
	// pid is 0 without a process.
	pid, socket  int
	path         string
	layout       stackLayout
	allowsGetpid bool
	fastPathPolicy
}

// persistentPool holds the stages that have a process.
type persistentPool struct {
	stages  []*persistentStage
	message []byte
}

// prepareStage creates the stage's process if one is due. No task may be running.
func (p *persistentPool) prepareStage(s *persistentStage, call program) {
	if !supportsPersistence || s.pid != 0 || !s.isDue() {
		return
	}
	if !canPersist(call) || slices.ContainsFunc(call.arguments, namesProcFile) || p.createProcess(s, call) != nil || p.getMemoryBytes() > maxPersistentBytes {
		p.killProcess(s)
		s.backOff()
	}
}

// persistentPrograms take no random seed from an address. A new process has new addresses and a persistent one
// repeats them, which no filter can see: Lua, for one, would draw the same numbers in every task of a second.
var persistentPrograms = strings.Fields(`b2sum base32 base64 basename cat cksum comm cut date dirname echo expand expr fmt fold head join
	md5sum nl numfmt od paste printenv printf readlink seq sha1sum sha224sum sha256sum sha384sum sha512sum shuf sort stat sum tac tail tee tr
	unexpand uniq wc cmp column diff rev xxd grep sed gawk mawk perl jq gzip bzip2 bunzip2 bzcat xz zstd tabix samtools bcftools`)

// getProgramName returns the name of the node's file that path leads to, or "".
func getProgramName(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil && isNodePath(resolved) {
		return filepath.Base(resolved)
	}
	return ""
}

// canPersist reports whether the program is one of persistentPrograms, and only the node's own files take part in linking it.
func canPersist(call program) bool {
	return slices.Contains(persistentPrograms, getProgramName(call.path)) &&
		!slices.ContainsFunc(call.environment, func(entry *byte) bool {
			return entry != nil && (strings.HasPrefix(viewCString(entry), "LD_") || strings.HasPrefix(viewCString(entry), "GLIBC_"))
		})
}

// namesProcFile reports whether an argument names the files in which a process sees its own history.
func namesProcFile(argument string) bool { return strings.Contains(argument, "/proc/") }

// mayExposePID reports whether an argument of gawk lets its result depend on the process ID. Programs seed random
// numbers with that ID, which a persistent process repeats. gawk reads it at every start, and shows it in PROCINFO alone.
func mayExposePID(argument string) bool {
	// Every other option, and @, can load code that is not among the arguments.
	isOtherOption := strings.HasPrefix(argument, "-") && !strings.HasPrefix(argument, "-F") && !strings.HasPrefix(argument, "-v")
	return isOtherOption || slices.ContainsFunc([]string{"PROCINFO", "SYMTAB", "include", "load"}, func(word string) bool { return strings.Contains(argument, word) })
}

// acceptsCall reports whether the stage's process may run call. Arguments can change from task to task.
func (s *persistentStage) acceptsCall(call program) bool {
	return s.pid != 0 && s.path == call.path && !slices.ContainsFunc(call.arguments, namesProcFile) &&
		(!s.allowsGetpid || !slices.ContainsFunc(call.arguments, mayExposePID))
}

func (p *persistentPool) createProcess(s *persistentStage, call program) error {
	pair, err := newSocketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return err
	}
	last := len(call.environment) - 2
	call.environment = append(appendStrings(slices.Clone(call.environment[:last]), viewCString(call.environment[last])+strings.Repeat(" ", stringsPaddingBytes)), nil)
	// A warning of the dynamic linker, which every task would have to repeat, arrives in place of the first status.
	child, err := spawnProcess(call, []int{pair[1], pair[1], pair[1]}, spawnOptions{isTraced: true})
	closeAll(pair[1])
	if err != nil {
		closeAll(pair[0])
		return err
	}
	s.pid, s.socket, s.path = child.pid, pair[0], call.path
	p.stages = append(p.stages, s)
	s.allowsGetpid = getProgramName(call.path) == "gawk" && !slices.ContainsFunc(call.arguments, mayExposePID)
	if s.layout, err = installStub(child.pid, call.substitutionCount, s.allowsGetpid); err != nil {
		return err
	}
	if status, isAlive := s.receiveStatus(0); !isAlive || status != 0 || child.request.errno != 0 {
		return errors.New("the stub did not start")
	}
	return nil
}

// startStage reports whether the stage's process has taken the call.
func (p *persistentPool) startStage(s *persistentStage, call program, descriptors []int) bool {
	if !s.acceptsCall(call) {
		return false
	}
	message := s.layout.encode(p.message, call)
	if message == nil {
		return false
	}
	p.message = message
	if sendAll(s.socket, message, descriptors) != nil {
		p.killProcess(s)
		return false
	}
	s.useCount++
	return true
}

// receiveStatus returns the exit status of the program, or -1 if it has not exited and flags is MSG_DONTWAIT.
func (s *persistentStage) receiveStatus(flags int) (status int, isAlive bool) {
	var message [2]byte
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.socket), uintptr(unsafe.Pointer(&message)), uintptr(len(message)), uintptr(flags), 0, 0)
	if errno == unix.EAGAIN {
		return -1, true
	}
	return int(message[0]), errno == 0 && count == 1
}

// killProcess reaps the stage's process, if it has one. A process that was already ending keeps its own status.
func (p *persistentPool) killProcess(s *persistentStage) (status unix.WaitStatus) {
	if s.pid != 0 {
		_ = unix.Kill(s.pid, unix.SIGKILL)
		// A tracee first reports a stop that has not been consumed.
		for pid := s.pid; pid == s.pid && (status == 0 || status.Stopped()); {
			pid, _ = unix.Wait4(s.pid, &status, unix.WALL, nil)
		}
		p.forgetProcess(s.pid)
	}
	return status
}

// forgetProcess is called with each child that has been reaped.
func (p *persistentPool) forgetProcess(pid int) {
	if index := slices.IndexFunc(p.stages, func(s *persistentStage) bool { return s.pid == pid }); index >= 0 {
		closeAll(p.stages[index].socket)
		p.stages[index].pid = 0
		p.stages = slices.Delete(p.stages, index, index+1)
	}
}

func (p *persistentPool) killProcesses() {
	for len(p.stages) > 0 {
		p.stages[0].backOff()
		p.killProcess(p.stages[0])
	}
}

func (p *persistentPool) getMemoryBytes() (totalBytes int64) {
	for _, s := range p.stages {
		totalBytes += s.layout.memoryBytes
	}
	return totalBytes
}

// getCPUTime returns what the processes have used since their creation.
func (p *persistentPool) getCPUTime() (total time.Duration) {
	const schedulerClock = 2
	for _, s := range p.stages {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^s.pid<<3|schedulerClock), &used) // The encoding is that of clock_getcpuclockid.
		total += time.Duration(used.Nano())
	}
	return total
}

// waitForRequest returns when the runner's next request has arrived. A status is only a process's own claim
// that its program has ended, so the processes are stopped while no watchdog runs for more than a moment.
func (p *persistentPool) waitForRequest() {
	request := []unix.PollFd{{Fd: requestSocket, Events: unix.POLLIN}}
	if len(p.stages) == 0 {
		return
	}
	if count, _ := unix.Poll(request, int(maxCheckInterval.Milliseconds())); count == 0 {
		signalAll(unix.SIGSTOP)
		_, _ = unix.Poll(request, -1)
		signalAll(unix.SIGCONT)
	}
}
