package sandbox

import (
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// eventWait is a family of system calls that wait for several descriptors.
type eventWait int

const (
	epollWait eventWait = iota + 1
	pollWait
	selectWait
)

// maxAwaitedDescriptors bounds the part of a call's descriptors that is read from the caller's memory.
const maxAwaitedDescriptors = 1024

// listAwaitedDescriptors returns the descriptors for whose input a blocked call waits. arguments are fields of /proc/PID/syscall.
func listAwaitedDescriptors(pid, number int, arguments []string) (descriptors []int) {
	first, _ := strconv.ParseUint(arguments[0], 0, 64)
	second, _ := strconv.ParseUint(arguments[1], 0, 64)
	switch eventWaits[number] {
	case epollWait:
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", pid, int32(first)))
		for line := range strings.Lines(string(text)) {
			var descriptor, events int
			if _, err := fmt.Sscanf(line, "tfd: %d events: %x", &descriptor, &events); err == nil && events&unix.EPOLLIN != 0 {
				descriptors = append(descriptors, descriptor)
			}
		}
	case pollWait:
		entries := make([]unix.PollFd, min(uint32(second), maxAwaitedDescriptors))
		readProcessMemory(pid, first, entries)
		for _, entry := range entries {
			if entry.Events&unix.POLLIN != 0 {
				descriptors = append(descriptors, int(entry.Fd))
			}
		}
	case selectWait:
		count := int(min(uint32(first), maxAwaitedDescriptors))
		words := make([]uint64, (count+63)/64)
		readProcessMemory(pid, second, words)
		for descriptor := range count {
			if words[descriptor/64]>>(descriptor%64)&1 != 0 {
				descriptors = append(descriptors, descriptor)
			}
		}
	}
	return descriptors
}

// readProcessMemory fills a slice of fixed-size values, or leaves it unchanged after an error.
func readProcessMemory(pid int, address uint64, values any) {
	memory, err := unix.Open(fmt.Sprint("/proc/", pid, "/mem"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer closeAll(memory)
	data := make([]byte, binary.Size(values))
	if size, _ := unix.Pread(memory, data, int64(address)); size == len(data) {
		_, _ = binary.Decode(data, binary.NativeEndian, values)
	}
}
