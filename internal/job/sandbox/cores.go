package sandbox

// Programs size their thread pools by the number of cores, so a task sees as many as its CPU limit. It is pinned to none:
// the node answers sched_getaffinity itself, and the files that list cores are generated. See journal/core-count.md.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// maxCoreCount is the capacity of the C library's cpu_set_t.
	maxCoreCount = 1024
	sysCPUPath   = "/sys/devices/system/cpu"
)

func getCoreCount(cpuLimit float64) int { return int(min(math.Ceil(cpuLimit), maxCoreCount)) }

// readHostCores returns the first processor of /proc/cpuinfo, and the highest ID that one can have.
var readHostCores = sync.OnceValues(func() (description []byte, maxID uint32) {
	text, _ := os.ReadFile("/proc/cpuinfo")
	first, _, _ := strings.Cut(string(text), "\n\n")
	possible, _ := os.ReadFile(sysCPUPath + "/possible")
	_, _ = fmt.Sscan(string(possible[strings.LastIndexAny(string(possible), "-,")+1:]), &maxID)
	return []byte(first), maxID
})

// formatCPUInfo returns the /proc/cpuinfo of one socket with coreCount cores like the described one.
func formatCPUInfo(description string, coreCount int) string {
	var text strings.Builder
	for core := range coreCount {
		values := map[string]int{
			"processor": core, "core id": core, "apicid": core, "initial apicid": core,
			"physical id": 0, "siblings": coreCount, "cpu cores": coreCount,
		}
		for line := range strings.SplitSeq(description, "\n") {
			label, _, _ := strings.Cut(line, ":")
			if value, isReplaced := values[strings.TrimSpace(label)]; isReplaced {
				line = fmt.Sprint(label, ": ", value)
			}
			text.WriteString(line + "\n")
		}
		text.WriteString("\n")
	}
	return text.String()
}

func formatCoreRange(lastID int) string {
	return strings.TrimSuffix(fmt.Sprint("0-", lastID), "-0") + "\n"
}

// formatCoreMask returns a range of IDs as the kernel prints a bitmap: in groups of 32 bits, the highest first.
func formatCoreMask(firstID, lastID int) string {
	groups := make([]string, lastID/32+1)
	for index := range groups {
		lowestID := 32 * index
		bits := uint32(math.MaxUint32) >> max(0, lowestID+31-lastID) & (math.MaxUint32 << max(0, firstID-lowestID))
		groups[len(groups)-1-index] = fmt.Sprintf("%08x", bits)
	}
	return strings.Join(groups, ",") + "\n"
}

// describeTopology returns the files in a core's topology directory, without which hwloc and lscpu find no core.
// They agree with formatCPUInfo.
func describeTopology(core, coreCount int) map[string]string {
	return map[string]string{
		"core_id": fmt.Sprintln(core), "physical_package_id": "0\n",
		"thread_siblings": formatCoreMask(core, core), "thread_siblings_list": fmt.Sprintln(core),
		"core_siblings": formatCoreMask(0, coreCount-1), "core_siblings_list": formatCoreRange(coreCount - 1),
	}
}

// mountCoreFiles follows enterRoot.
func mountCoreFiles(setup *sandboxpb.Setup) error {
	coreCount, b := getCoreCount(setup.CpuLimit), &rootBuilder{}
	b.addFile(generatedPath+"/cpuinfo", formatCPUInfo(string(setup.CoreDescription), coreCount))
	b.addFile(generatedPath+sysCPUPath+"/online", formatCoreRange(coreCount-1))
	b.addFile(generatedPath+sysCPUPath+"/present", formatCoreRange(coreCount-1))
	// Allocators index arrays of this length by the ID of the core that they run on, which is the machine's.
	b.addFile(generatedPath+sysCPUPath+"/possible", formatCoreRange(max(coreCount-1, int(setup.MaxCoreId))))
	for core := range coreCount {
		for name, content := range describeTopology(core, coreCount) {
			b.addFile(fmt.Sprint(generatedPath, sysCPUPath, "/cpu", core, "/topology/", name), content)
		}
	}
	b.addBind(generatedPath+"/cpuinfo", "/proc/cpuinfo", readOnlyAttributes)
	b.addBind(generatedPath+"/sys", "/sys", readOnlyAttributes)
	return b.err
}

// seccompNotification is struct seccomp_notif.
type seccompNotification struct {
	id         uint64
	pid, flags uint32
	_          [2]uint64
	arguments  [6]uint64
}

// seccompResponse is struct seccomp_notif_resp.
type seccompResponse struct {
	id           uint64
	value        int64
	negatedErrno int32
	flags        uint32
}

// serveAffinityCalls answers the sched_getaffinity calls of a sandbox until listener is closed.
func serveAffinityCalls(listener *os.File, coreCount int) {
	var mask []byte
	for remaining := coreCount; remaining > 0; remaining -= 64 {
		mask = binary.NativeEndian.AppendUint64(mask, math.MaxUint64>>max(0, 64-remaining))
	}
	connection, err := listener.SyscallConn()
	if err != nil {
		return
	}
	_ = connection.Read(func(descriptor uintptr) (isDone bool) {
		for {
			// The ioctl that receives a call ignores O_NONBLOCK.
			events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
			if _, err := unix.Poll(events, 0); errors.Is(err, unix.EINTR) {
				continue
			}
			if events[0].Revents&unix.POLLIN == 0 {
				return events[0].Revents&unix.POLLHUP != 0
			}
			answerAffinityCall(descriptor, mask)
		}
	})
}

// answerAffinityCall ignores the errors that mean that the caller has been killed.
func answerAffinityCall(listener uintptr, mask []byte) {
	var call seccompNotification
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
		return
	}
	response := seccompResponse{id: call.id, value: int64(len(mask))}
	if size := uint32(call.arguments[1]); size < uint32(len(mask)) || size%8 != 0 {
		response = seccompResponse{id: call.id, negatedErrno: -int32(unix.EINVAL)}
	} else if writeCallerMemory(listener, &call, mask) != nil {
		// The kernel answers a call with a bad address, and one whose memory the node may not write.
		response = seccompResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	}
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
	}
}

// writeCallerMemory writes data at the call's third argument.
func writeCallerMemory(listener uintptr, call *seccompNotification, data []byte) error {
	memory, err := unix.Open(fmt.Sprint("/proc/", call.pid, "/mem"), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer closeAll(memory)
	// If the call still waits, its process ID had not been reused when the file was opened.
	for errno := unix.EINTR; errno != 0; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, uintptr(unsafe.Pointer(&call.id)))
		if errno != 0 && errno != unix.EINTR {
			return errno
		}
	}
	_, err = unix.Pwrite(memory, data, int64(call.arguments[2]))
	return err
}
