package trace

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tracee accesses one thread. While that is stopped, a ptrace request fails only if SIGKILL has resumed it.
type tracee struct {
	threadID int
	// key is the fifth argument of each ptrace call.
	key uint64
}

func (t tracee) sendRequest(request int, data uintptr) unix.Errno {
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.threadID), 0, data, uintptr(t.key), 0)
	return errno
}

func (t tracee) accessData(request int, address uintptr, data unsafe.Pointer) (isDone bool) {
	_, _, errno := unix.RawSyscall6(unix.SYS_PTRACE,
		uintptr(request), uintptr(t.threadID), address, uintptr(data), uintptr(t.key), 0)
	return errno == 0
}

// getEventMessage returns 0 after SIGKILL.
func (t tracee) getEventMessage() int {
	var message uint64
	t.accessData(unix.PTRACE_GETEVENTMSG, 0, unsafe.Pointer(&message))
	return int(message)
}

// syscallInfo is the kernel's struct ptrace_syscall_info.
type syscallInfo struct {
	operation      uint8
	_              [2]uint64
	numberOrResult uint64
	arguments      [6]uint64
}

func (t tracee) getSyscallInfo() (info syscallInfo, isRead bool) {
	isRead = t.accessData(unix.PTRACE_GET_SYSCALL_INFO, unsafe.Sizeof(info), unsafe.Pointer(&info))
	return info, isRead
}

func (t tracee) accessRegisterSet(request int, set uintptr, data unsafe.Pointer, size int) (isDone bool) {
	return t.accessData(request, set, unsafe.Pointer(&unix.Iovec{Base: (*byte)(data), Len: uint64(size)}))
}

func (t tracee) getRegisters() (r registers, isRead bool) {
	isRead = t.accessRegisterSet(unix.PTRACE_GETREGSET, unix.NT_PRSTATUS, unsafe.Pointer(&r), int(unsafe.Sizeof(r)))
	return r, isRead
}

func (t tracee) setRegisters(r registers) {
	t.accessRegisterSet(unix.PTRACE_SETREGSET, unix.NT_PRSTATUS, unsafe.Pointer(&r), int(unsafe.Sizeof(r)))
}

func (t tracee) readWords(address uint64, count int) (_ []uint64, isReadable bool) {
	words := make([]uint64, count)
	for index := range words {
		if !t.accessData(unix.PTRACE_PEEKDATA, uintptr(address)+uintptr(8*index), unsafe.Pointer(&words[index])) {
			return nil, false
		}
	}
	return words, true
}

// readExecutedPath follows an execve. It returns the value of AT_EXECFN, or "" if the process is undumpable.
func (t tracee) readExecutedPath() string {
	const executedPathType, entryBytes = 31, 16
	var address uint64
	for entry := []byte(t.readProcFile("auxv")); len(entry) >= entryBytes; entry = entry[entryBytes:] {
		if binary.NativeEndian.Uint64(entry) == executedPathType {
			address = binary.NativeEndian.Uint64(entry[entryBytes/2:])
		}
	}
	return t.readPath(address)
}

// readPath returns "" if the string at address is unreadable or too long. An aligned word never reaches into the next page.
func (t tracee) readPath(address uint64) string {
	var text []byte
	for skipped := address % 8; len(text) < unix.PathMax; skipped = 0 {
		words, isReadable := t.readWords(address+uint64(len(text))-skipped, 1)
		if !isReadable {
			break
		}
		part, _, isComplete := bytes.Cut(binary.NativeEndian.AppendUint64(nil, words[0])[skipped:], []byte{0})
		if text = append(text, part...); isComplete {
			return string(text)
		}
	}
	return ""
}

func (t tracee) getProcPath(name string) string {
	return "/proc/" + strconv.Itoa(t.threadID) + "/" + name
}

// readProcFile returns nothing if the thread has been reaped.
func (t tracee) readProcFile(name string) string {
	text, _ := os.ReadFile(t.getProcPath(name))
	return string(text)
}

func (t tracee) hasSignalHandler(signal unix.Signal) bool {
	return signal != 0 && t.isSignalInSet(signal, "SigCgt")
}

// isSignalInSet takes the name of a field of /proc/PID/status.
func (t tracee) isSignalInSet(signal unix.Signal, set string) bool {
	mask, _ := strconv.ParseUint(getProcField(t.readProcFile("status"), set), 16, 64)
	return mask>>(signal-1)&1 != 0
}

func formatDescriptor(descriptor uint64) string { return strconv.Itoa(int(int32(descriptor))) }

func (t tracee) hasDescriptorType(descriptor uint64, fileType fs.FileMode) bool {
	info, err := os.Stat(t.getProcPath("fd/" + formatDescriptor(descriptor)))
	return err == nil && info.Mode()&fileType != 0
}

func (t tracee) isNonblocking(descriptor uint64) bool {
	flags, _ := strconv.ParseUint(getProcField(t.readProcFile("fdinfo/"+formatDescriptor(descriptor)), "flags"), 8, 64)
	return flags&unix.O_NONBLOCK != 0
}

// isStreamSocket is false for a Unix socket before Linux 5.15, which gives all of them one name.
func (t tracee) isStreamSocket(descriptor uint64) bool {
	var name [32]byte
	_, _ = unix.Getxattr(t.getProcPath("fd/"+formatDescriptor(descriptor)), "system.sockprotoname", name[:])
	return strings.Contains(string(name[:]), "TCP") || strings.Contains(string(name[:]), "STREAM")
}

func getProcField(text, name string) string {
	_, rest, _ := strings.Cut(text, "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func parseProcField(text, name string) int {
	value, _ := strconv.Atoi(getProcField(text, name))
	return value
}
