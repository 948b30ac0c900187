package sandbox

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

const (
	callerPageBytes = 4 << 10
	// maxCallBytes bounds the strings and pointers of a call that a resident may take.
	maxCallBytes     = 64 << 10
	maxCallPageCount = 48
)

var errUnusualCall = errors.New("the call is too large, or has unusual descriptors")

// caller reads the state of a process that is stopped before an execve. After its first error the results are void.
type caller struct {
	pid, directory, memory int
	pages                  map[uint64][]byte
	readBytes              int
	buffer                 *[]byte
	// opened are closed with the caller.
	opened []int
	err    error
}

// openCaller allocates from buffer, whose earlier content is lost.
func openCaller(pid int, buffer *[]byte) *caller {
	*buffer = (*buffer)[:0]
	c := &caller{buffer: buffer, pid: pid, directory: unix.AT_FDCWD, pages: map[uint64][]byte{}}
	c.directory = c.openFile("/proc/"+strconv.Itoa(pid), unix.O_PATH)
	c.memory = c.openFile("mem", unix.O_RDONLY)
	return c
}

func (c *caller) close() { closeAll(c.opened...) }

func (c *caller) allocatePage() []byte {
	start := len(*c.buffer)
	*c.buffer = slices.Grow(*c.buffer, callerPageBytes)[:start+callerPageBytes]
	return (*c.buffer)[start:]
}

func (c *caller) addDescriptor(descriptor int, err error) int {
	if c.err = cmp.Or(c.err, err); err != nil {
		return -1
	}
	c.opened = append(c.opened, descriptor)
	return descriptor
}

func (c *caller) openFile(name string, flags int) int {
	return c.addDescriptor(unix.Openat(c.directory, name, flags|unix.O_CLOEXEC, 0))
}

// readFields returns a function that looks up a line of a file such as status.
func (c *caller) readFields(name string) func(field string) string {
	data := c.allocatePage()
	count, err := unix.Read(c.openFile(name, unix.O_RDONLY), data)
	c.err, data = cmp.Or(c.err, err), data[:max(count, 0)]
	return func(field string) string {
		_, rest, _ := bytes.Cut(data, []byte("\n"+field+":\t"))
		value, _, _ := bytes.Cut(rest, []byte("\n"))
		return string(value)
	}
}

// readPage returns the memory from address to the end of its page, or zeros after an error.
func (c *caller) readPage(address uint64) []byte {
	start := address &^ (callerPageBytes - 1)
	if c.readBytes > maxCallBytes || len(c.pages) > maxCallPageCount {
		c.err = errUnusualCall
	}
	if c.pages[start] == nil && c.err == nil {
		c.pages[start] = c.allocatePage()
		_, c.err = unix.Pread(c.memory, c.pages[start], int64(start))
	}
	if c.err != nil {
		return make([]byte, 8)
	}
	return c.pages[start][address-start:]
}

func (c *caller) readString(address uint64) (text string) {
	for {
		part, _, isComplete := bytes.Cut(c.readPage(address+uint64(len(text))), []byte{0})
		if text, c.readBytes = text+string(part), c.readBytes+len(part); isComplete {
			return text
		}
	}
}

// readStrings takes the address of a vector such as argv.
func (c *caller) readStrings(address uint64) (texts []string) {
	if address%8 != 0 {
		c.err = errUnusualCall
	}
	for ; ; address, c.readBytes = address+8, c.readBytes+8 {
		pointer := binary.NativeEndian.Uint64(c.readPage(address))
		if pointer == 0 {
			return texts
		}
		texts = append(texts, c.readString(pointer))
	}
}

func (c *caller) runsProgram(path string) bool {
	var running, expected unix.Stat_t
	err := cmp.Or(unix.Fstatat(c.directory, "exe", &running, 0), unix.Stat(path, &expected))
	return err == nil && running.Dev == expected.Dev && running.Ino == expected.Ino
}

// hasDefaultSignals reports whether a program would start with no signal ignored, blocked or pending.
func (c *caller) hasDefaultSignals() bool {
	getField := c.readFields("status")
	return !slices.ContainsFunc([]string{"SigIgn", "SigBlk", "SigPnd", "ShdPnd"}, func(set string) bool {
		return getField(set) != "0000000000000000"
	})
}

// countSubstitutions fails unless those are all descriptors above 2 that a program would inherit.
func (c *caller) countSubstitutions() int {
	names, err := listDirectory(c.openFile("fd", unix.O_RDONLY|unix.O_DIRECTORY))
	c.err = cmp.Or(c.err, err)
	var inherited []int
	for _, name := range names {
		if descriptor, _ := strconv.Atoi(name); descriptor > 2 {
			flags, _ := strconv.ParseUint(c.readFields("fdinfo/"+name)("flags"), 8, 64)
			if flags&unix.O_CLOEXEC == 0 {
				inherited = append(inherited, descriptor)
			}
		}
	}
	for index := range inherited {
		if !slices.Contains(inherited, taskenv.FirstSubstitutionDescriptor-index) {
			c.err = errUnusualCall
		}
	}
	return len(inherited)
}

// copyDescriptors returns the three standard descriptors, those of the substitutions, and the working directory.
func (c *caller) copyDescriptors(substitutionCount int) (copies []int) {
	process, numbers := c.addDescriptor(unix.PidfdOpen(c.pid, 0)), []int{0, 1, 2}
	for index := range substitutionCount {
		numbers = append(numbers, taskenv.FirstSubstitutionDescriptor-index)
	}
	for _, number := range numbers {
		copied, _, errno := unix.RawSyscall6(unix.SYS_PIDFD_GETFD, uintptr(process), uintptr(number), 0, 0, uintptr(ptraceKey), 0)
		if errno != 0 {
			c.err = os.NewSyscallError("pidfd_getfd", errno)
			return nil
		}
		copies = append(copies, c.addDescriptor(int(copied), nil))
	}
	return append(copies, c.openFile("cwd", unix.O_PATH))
}
