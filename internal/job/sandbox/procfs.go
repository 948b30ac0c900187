package sandbox

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is the unit of CPU time in /proc/PID/stat (USER_HZ).
const clockTick = 10 * time.Millisecond

// Indexes of the fields that follow the command name in /proc/PID/stat.
const (
	statParentField    = 1
	statFirstTimeField = 11
	statLastTimeField  = 14
	statThreadsField   = 17
	statResidentField  = 21
)

// memoryPathPrefixes start the paths in /proc/PID/maps that are not on a disk.
var memoryPathPrefixes = []string{"/dev/", "/memfd:", "/SYSV", "/[", "/anon_hugepage"}

// processUsage sums the resources of a task's live processes.
type processUsage struct {
	directories []string
	threadCount int64
	cpuTime     time.Duration
	// residentBytes includes cached file pages, and counts shared pages once for each process.
	residentBytes int64
	// Files that are open but have no name: on the scratch file system, and in memory.
	unlinkedDiskBytes, unlinkedMemoryBytes int64
	// hasUnlinkedMapping is set if a file on disk is mapped, but neither open nor named. Its size cannot be read.
	hasUnlinkedMapping bool
	// hasDescriptorsInTransit is set if a Unix socket holds descriptors that nobody has received yet.
	hasDescriptorsInTransit bool
	// pipes includes FIFOs.
	pipes []processDescriptor
}

// listProcesses returns the IDs of the sandbox's processes but the runner, zombies included.
func listProcesses() ([]string, error) {
	names, err := listPath("/proc")
	return slices.DeleteFunc(names, func(name string) bool { return name[0] < '0' || name[0] > '9' || name == "1" }), err
}

// measureProcesses reads /proc. A process that ends meanwhile counts as zero.
func measureProcesses(scratchDevice uint64, readsMappings bool) (usage processUsage, err error) {
	names, err := listProcesses()
	if err != nil {
		return usage, err
	}
	type fileID struct{ device, inode uint64 }
	unlinked, openInodes := map[fileID]bool{}, map[uint64]bool{}
	for _, name := range names {
		directory := "/proc/" + name
		usage.addStat(name)
		descriptors, _ := listPath(directory + "/fd")
		for _, descriptor := range descriptors {
			var stat unix.Stat_t
			err := unix.Stat(directory+"/fd/"+descriptor, &stat)
			if stat.Mode&unix.S_IFMT == unix.S_IFSOCK && parseField(new(procBuffer).read(directory+"/fdinfo/"+descriptor), "\nscm_fds:") > 0 {
				usage.hasDescriptorsInTransit = true
			}
			if stat.Mode&unix.S_IFMT == unix.S_IFIFO {
				usage.pipes = append(usage.pipes, processDescriptor{name, descriptor})
			}
			if err != nil || stat.Nlink > 0 || unlinked[fileID{stat.Dev, stat.Ino}] {
				continue
			}
			unlinked[fileID{stat.Dev, stat.Ino}], openInodes[stat.Ino] = true, true
			var fileSystem unix.Statfs_t
			if stat.Dev != scratchDevice && unix.Statfs(directory+"/fd/"+descriptor, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC {
				usage.unlinkedMemoryBytes += stat.Blocks * statBlockBytes
			} else {
				usage.unlinkedDiskBytes += stat.Blocks * statBlockBytes
			}
		}
	}
	if readsMappings {
		usage.addUnlinkedMappings(openInodes)
	}
	return usage, nil
}

// addUnlinkedMappings charges a deleted and closed file with its shared writable mappings, through which it can still grow.
func (u *processUsage) addUnlinkedMappings(openInodes map[uint64]bool) {
	type fileRange struct{ inode, offset, size uint64 }
	charged := map[fileRange]bool{}
	for _, directory := range u.directories {
		descriptor, err := openForReading(directory + "/maps")
		if err != nil {
			continue
		}
		file := os.NewFile(uintptr(descriptor), "maps")
		for reader := bufio.NewReader(file); err == nil; {
			var line, permissions, device, path string
			if line, err = reader.ReadString('\n'); !strings.HasSuffix(line, " (deleted)\n") {
				continue
			}
			var mapped fileRange
			var start, end uint64
			_, _ = fmt.Sscanf(line, "%x-%x %s %x %s %d %s", &start, &end, &permissions, &mapped.offset, &device, &mapped.inode, &path)
			if openInodes[mapped.inode] || slices.ContainsFunc(memoryPathPrefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
				continue
			}
			u.hasUnlinkedMapping, mapped.size = true, end-start
			if strings.Contains(permissions, "w") && strings.HasSuffix(permissions, "s") && !charged[mapped] {
				charged[mapped] = true
				u.unlinkedDiskBytes += int64(mapped.size)
			}
		}
		file.Close()
	}
}

func (u *processUsage) addStat(name string) {
	directory := "/proc/" + name
	var buffer procBuffer
	stat := buffer.read(directory + "/stat")
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= statResidentField {
		return
	}
	getField := func(index int) int64 {
		value, _ := strconv.ParseInt(string(fields[index]), 10, 64)
		return value
	}
	for index := statFirstTimeField; index <= statLastTimeField; index++ {
		u.cpuTime += time.Duration(getField(index)) * clockTick
	}
	u.threadCount += getField(statThreadsField)
	// Until its execve, a child of vfork or of the runner shows its parent's memory as its own.
	if pid, _ := strconv.ParseInt(name, 10, 64); !sharesMemory(pid, getField(statParentField)) {
		u.residentBytes += getField(statResidentField) * pageBytes
		u.directories = append(u.directories, directory)
	}
}

func sharesMemory(pid, otherPID int64) bool {
	const kcmpVM = 1
	order, _, errno := unix.RawSyscall(unix.SYS_KCMP, uintptr(pid), uintptr(otherPID), kcmpVM)
	return errno == 0 && order == 0
}

// exceedsMemory refines a cheap overestimate in two steps, each only if the last was above the limit.
// sharedBytes is the size of the task's named shared memory.
func (u *processUsage) exceedsMemory(limitBytes, sharedBytes int64) bool {
	sharedBytes += u.unlinkedMemoryBytes
	if u.residentBytes+sharedBytes <= limitBytes || u.sumKilobytes("/status", "\nRssAnon:", "\nRssShmem:")+sharedBytes <= limitBytes {
		return false
	}
	// Mapped shared memory may be the same pages as sharedBytes.
	return u.sumKilobytes("/smaps_rollup", "\nPss_Anon:")+max(sharedBytes, u.sumKilobytes("/smaps_rollup", "\nPss_Shmem:")) > limitBytes
}

func (u *processUsage) sumKilobytes(file string, labels ...string) (totalBytes int64) {
	var buffer procBuffer
	for _, directory := range u.directories {
		text := buffer.read(directory + file)
		for _, label := range labels {
			totalBytes += parseField(text, label) << 10
		}
	}
	return totalBytes
}

type procBuffer [2 << 10]byte

// read returns the start of a file, or nothing on an error.
func (b *procBuffer) read(path string) []byte {
	descriptor, err := openForReading(path)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	count, _ := unix.Read(descriptor, b[:])
	return b[:max(count, 0)]
}
