package persistent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	isSupported = true

	// maxSnapshotBytes bounds the writable memory of a program that has just been linked. Each task rewrites all of it.
	maxSnapshotBytes = 2 << 20
	// userAddressLimit is the end of the addresses that mmap chooses.
	userAddressLimit = 1<<47 - 4096

	// The entry point of glibc's dynamic linker is "mov %rsp,%rdi; call _dl_start; mov %rax,%r12". _dl_start loads and
	// relocates every library and returns the program's entry point. The code after it runs the constructors.
	linkerEntryPrefix  = "\x48\x89\xe7\xe8"
	linkerEntrySuffix  = "\x49\x89\xc4"
	linkerResumeOffset = len(linkerEntryPrefix) + 4

	auxiliaryRandom = 25 // AT_RANDOM
)

type addressRange struct{ start, end uint64 }

// snapshotRun is a range of writable memory and its content. data is nil if all bytes are zero.
type snapshotRun struct {
	addressRange
	data []byte
}

// snapshot is the state of a process that has been linked, and has run no constructor.
type snapshot struct {
	// mappings are in ascending order.
	mappings      []addressRange
	runs          []snapshotRun
	writableBytes uint64
	layout        stackLayout
	// The process continues at resumeAddress, with programEntry in rax.
	resumeAddress, programEntry, stackPointer uint64
	programBreak                              uint64
	// randomAddress is that of the 16 random bytes that the kernel gives each program.
	randomAddress uint64
}

// installStub takes a snapshot of a child that was spawned with isTraced and with its control socket as descriptor 0.
// It leaves the child running in the stub. After an error the caller kills and reaps the child.
func installStub(pid int, ptraceKey uint64, options stubOptions) (stackLayout, error) {
	t := attachTracee(pid, ptraceKey)
	defer t.memory.Close()
	entryCode := string(t.readMemory(t.registers.Rip, linkerResumeOffset+len(linkerEntrySuffix)))
	if t.err == nil && (!strings.HasPrefix(entryCode, linkerEntryPrefix) || !strings.HasSuffix(entryCode, linkerEntrySuffix)) {
		t.err = errors.New("the program does not start in glibc's dynamic linker")
	}
	s := &snapshot{resumeAddress: t.registers.Rip + uint64(linkerResumeOffset)}
	originalCode := t.runToBreakpoint(s.resumeAddress)
	s.programEntry, s.stackPointer = t.registers.Rax, t.registers.Rsp
	t.unregisterRseq()
	t.injectSyscall(unix.SYS_DUP3, 0, controlDescriptor, 0)
	s.programBreak = t.injectSyscall(unix.SYS_BRK, 0)
	if t.err == nil && s.programBreak%uint64(pageBytes) != 0 {
		t.err = errors.New("the program's heap is not empty")
	}
	if t.err == nil {
		t.err = s.readMemory(t)
	}
	if t.err != nil {
		return stackLayout{}, t.err
	}

	size := s.getStubSize()
	s.layout.substitutionCount = options.substitutionCount
	s.layout.memoryBytes = int64(size + s.writableBytes + retainedHeapBytes)
	base := t.injectSyscall(unix.SYS_MMAP, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, ^uint64(0), 0)
	stub, err := generateStub(s, addressRange{base, base + size}, options)
	if err != nil {
		return stackLayout{}, err
	}
	t.writeMemory(base, stub.variables)
	t.writeMemory(stub.constantsAddress, stub.constants)
	t.injectSyscall(unix.SYS_MPROTECT, stub.constantsAddress, base+size-stub.constantsAddress, unix.PROT_READ|unix.PROT_EXEC)
	t.writeMemory(s.resumeAddress, originalCode)
	return s.layout, t.detach(stub.startAddress)
}

// readMemory sets mappings, runs, layout and randomAddress.
func (s *snapshot) readMemory(t *tracee) error {
	maps, err := os.ReadFile(fmt.Sprint("/proc/", t.pid, "/maps"))
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(maps)) {
		addresses, permissions, _ := strings.Cut(line, " ")
		startText, endText, _ := strings.Cut(addresses, "-")
		start, startErr := strconv.ParseUint(startText, 16, 64)
		end, endErr := strconv.ParseUint(endText, 16, 64)
		if err := errors.Join(startErr, endErr); err != nil {
			return err
		}
		if start >= userAddressLimit {
			break
		}
		s.mappings = append(s.mappings, addressRange{start, end})
		if permissions[1] != 'w' {
			continue
		}
		if s.writableBytes += end - start; s.writableBytes > maxSnapshotBytes {
			return fmt.Errorf("the program has over %d bytes of writable memory", maxSnapshotBytes)
		}
		data := t.readMemory(start, int(end-start))
		if t.err == nil && start <= s.stackPointer && s.stackPointer < end {
			clear(data[:s.stackPointer-start])
			s.parseStack(data[s.stackPointer-start:])
		}
		s.addRuns(start, data)
	}
	return t.err
}

// parseStack reads the stack that execve built: argc, argv, envp, the auxiliary vector and the strings. It erases the strings.
func (s *snapshot) parseStack(stack []byte) {
	getWord := func(index int) uint64 { return binary.LittleEndian.Uint64(stack[8*index:]) }
	index := 1 + int(getWord(0)) + 1
	for getWord(index) != 0 {
		index++
	}
	s.layout = stackLayout{argumentCount: int(getWord(0)), pointerCount: index, stringsAddress: getWord(1)}
	lastOffset := getWord(index-1) - s.stackPointer
	text := stack[getWord(1)-s.stackPointer : int(lastOffset)+bytes.IndexByte(stack[lastOffset:], 0)+1]
	s.layout.stringsSize = len(text)
	clear(text)
	for index++; getWord(index) != 0; index += 2 {
		if getWord(index) == auxiliaryRandom {
			s.randomAddress = getWord(index + 1)
		}
	}
}

// addRuns splits a mapping into runs of zero pages and of other pages.
func (s *snapshot) addRuns(address uint64, data []byte) {
	pageSize := int(pageBytes)
	isZero := func(offset int) bool { return bytes.Count(data[offset:offset+pageSize], []byte{0}) == pageSize }
	for start, end := 0, 0; start < len(data); start = end {
		isZeroRun := isZero(start)
		for end = start + pageSize; end < len(data) && isZero(end) == isZeroRun; {
			end += pageSize
		}
		run := snapshotRun{addressRange: addressRange{address + uint64(start), address + uint64(end)}}
		if !isZeroRun {
			run.data = data[start:end]
		}
		s.runs = append(s.runs, run)
	}
}
