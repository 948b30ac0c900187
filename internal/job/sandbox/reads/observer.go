// Package reads tells which bytes of some files each traced process has read.
//
// A process does not stop at read, unless a file is empty. It stops before it moves or gives up a descriptor's offset,
// which then shows how far it has read, and at the calls that read without that offset. Whatever is uncertain counts as
// read. See journal/damaged-inputs.md.
package reads

import (
	"math"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// kcmpFile makes kcmp compare two open file descriptions.
const kcmpFile = 0

// Read is a range of a file. A read or a seek beyond the end counts as a read of the last byte, since it shows where the
// file ends. The range is empty only if the file is.
type Read struct {
	Path       string
	Start, End int64
	// PID is 0 if the reader is unknown.
	PID int
}

// Observer is called while the thread in question is stopped.
type Observer struct {
	paths []string
	// files is nil until GetFilter.
	files       map[fileID]*observedFile
	mappedFiles []*observedFile
	processes   map[int]*process
	// seeks has the last call of each thread if that is an lseek of an observed file.
	seeks  map[int]*seek
	record func(Read)
	// isBlind is set once everything has been recorded as read.
	isBlind bool
	filter  *unix.SockFprog
}

type process struct {
	// files are those for which it may have a cursor.
	files       map[*observedFile]bool
	hasExecuted bool
	// hasInspectedExit is set once its descriptors have been seen at the end of a thread.
	hasInspectedExit bool
}

// cursor is a descriptor whose offset has been seen. The bytes from start to its current offset have not been
// recorded yet. A descriptor without a cursor has been read from 0.
type cursor struct {
	pid, descriptor int
	start           int64
	// seek is nil, or the call that is expected to move the offset to start.
	seek *seek
}

// seek is an lseek, whose result no stop shows. It may fail, and other threads may stop before it has run.
type seek struct {
	threadID int
	// origin is the offset before the call.
	origin int64
}

// NewObserver takes absolute paths, and the name of a pipe as /proc shows it. A pipe is observed like an empty file.
func NewObserver(paths []string, record func(Read)) *Observer {
	return &Observer{paths: paths, processes: map[int]*process{}, seeks: map[int]*seek{}, record: record}
}

func (o *Observer) getProcess(pid int) *process {
	if o.processes[pid] == nil {
		o.processes[pid] = &process{files: map[*observedFile]bool{}}
	}
	return o.processes[pid]
}

// InspectSyscall precedes a call that the filter has stopped.
func (o *Observer) InspectSyscall(pid, threadID int, number uint32, arguments [6]uint64) {
	findFile := func(index int) *openFile { return o.findFile(pid, threadID, int(int32(arguments[index]))) }
	delete(o.seeks, threadID)
	switch number {
	case unix.SYS_CLOSE:
		o.releaseFile(findFile(0), pid)
	case unix.SYS_READ, unix.SYS_READV:
		if file := findFile(0); file != nil && file.size == 0 {
			o.recordRange(file, pid, 0, 1)
		}
	case unix.SYS_LSEEK:
		if file := findFile(0); file != nil {
			o.seekFile(file, int64(arguments[1]), int32(arguments[2]))
		}
	case unix.SYS_PREAD64:
		o.recordRange(findFile(0), pid, int64(arguments[3]), arguments[2])
	case unix.SYS_MMAP:
		o.recordMapping(findFile(4), int64(arguments[5]), arguments[1])
	case unix.SYS_MREMAP:
		if arguments[2] > arguments[1] {
			o.recordGrowth(pid, threadID, arguments[0])
		}
	// The other calls keep their length or their offset in the tracee's memory.
	case unix.SYS_PREADV, unix.SYS_PREADV2:
		o.recordRange(findFile(0), pid, int64(arguments[3]), math.MaxUint64)
	case unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		o.recordTransfer(findFile(0), pid, arguments[1])
	case unix.SYS_SENDFILE:
		o.recordTransfer(findFile(1), pid, arguments[2])
	case unix.SYS_IO_SUBMIT:
		o.recordEverything()
	case unix.SYS_CLOSE_RANGE, unix.SYS_EXECVE, unix.SYS_EXECVEAT:
		for _, file := range o.listFiles(pid, threadID) {
			if number != unix.SYS_CLOSE_RANGE || uint32(file.descriptor) >= uint32(arguments[0]) {
				o.releaseFile(file, 0)
			}
		}
	default: // dup2 and dup3
		o.releaseFile(findFile(1), pid)
	}
}

// InspectExec follows a successful execve. What was read before it is not the new program's.
func (o *Observer) InspectExec(pid int) {
	o.getProcess(pid).hasExecuted = true
	for _, file := range o.listFiles(pid, pid) {
		start, pendingSeek := file.offset, (*seek)(nil)
		if _, shared := file.findCursors(); len(shared) > 0 {
			// This is the cursor of the last program that has started with the descriptor, and still has it.
			newest := shared[len(shared)-1]
			o.advanceCursors(file, newest, shared, newest.pid)
			start, pendingSeek = newest.start, newest.seek
		}
		o.addCursor(file, start).seek = pendingSeek
	}
}

// InspectExit precedes the end of a thread.
func (o *Observer) InspectExit(pid, threadID int) {
	delete(o.seeks, threadID)
	for _, file := range o.listFiles(pid, threadID) {
		o.recordProgress(file, pid)
	}
	// SIGKILL ends this stop too. A thread releases its memory before its descriptors.
	if sizes, _ := os.ReadFile(getProcPath(threadID, "statm")); len(sizes) > 0 && !strings.HasPrefix(string(sizes), "0 ") {
		o.getProcess(pid).hasInspectedExit = true
	}
}

// RemoveProcess follows the end of all threads of pid.
func (o *Observer) RemoveProcess(pid int) {
	ended := o.getProcess(pid)
	if !ended.hasInspectedExit {
		o.recordEverything()
	}
	for file := range ended.files {
		file.removeCursors(func(c *cursor) bool { return c.pid == pid })
	}
	delete(o.processes, pid)
}

// recordRange accepts a nil file, and the offset -1 with which preadv2 uses the descriptor's.
func (o *Observer) recordRange(file *openFile, pid int, start int64, length uint64) {
	if file == nil || start < 0 || length == 0 {
		return
	}
	start = min(start, max(0, file.size-1))
	for _, path := range file.paths {
		o.record(Read{Path: path, Start: start, End: start + int64(min(length, uint64(file.size-start))), PID: pid})
	}
}

// recordTransfer accepts a nil file. Without offsetAddress, the call moves the descriptor's offset as read does.
func (o *Observer) recordTransfer(file *openFile, pid int, offsetAddress uint64) {
	if offsetAddress != 0 || file != nil && file.size == 0 {
		o.recordRange(file, pid, 0, math.MaxUint64)
	}
}

// recordEverything takes each file for open too, since its cause may hide descriptors.
func (o *Observer) recordEverything() {
	for _, file := range o.files {
		if file.isOpen = true; !o.isBlind {
			for _, path := range file.paths {
				o.record(Read{Path: path, End: math.MaxInt64})
			}
		}
	}
	o.isBlind = true
}

// recordProgress records what has been read since the offset was last seen, and returns the descriptor's cursor.
// A descriptor that a process has merely inherited by fork has none, and leaves that to the process that has one.
func (o *Observer) recordProgress(file *openFile, readerPID int) *cursor {
	own, shared := file.findCursors()
	switch {
	case own == nil && len(shared) > 0:
		return nil
	case own == nil:
		own = o.addCursor(file, 0)
	default:
		readerPID = file.pid
	}
	o.advanceCursors(file, own, shared, readerPID)
	return own
}

// advanceCursors records the bytes from own to the file's offset, and moves own and shared there.
func (o *Observer) advanceCursors(file *openFile, own *cursor, shared []*cursor, readerPID int) {
	start, isAtOrigin := own.start, own.seek != nil && own.seek.origin == file.offset
	if file.offset < start && !isAtOrigin {
		start = 0 // The offset has not moved as expected, as after a seek that has failed.
	}
	o.recordRange(file, readerPID, start, uint64(max(0, file.offset-start)))
	if mayPrecedeSeek := isAtOrigin && o.seeks[own.seek.threadID] == own.seek; !mayPrecedeSeek {
		for _, c := range append(shared, own) {
			c.start, c.seek = file.offset, nil
		}
	}
}

// releaseFile precedes the closing of file, which may be nil.
func (o *Observer) releaseFile(file *openFile, readerPID int) {
	if file != nil {
		own := o.recordProgress(file, readerPID)
		file.removeCursors(func(c *cursor) bool { return c == own })
	}
}

func (o *Observer) seekFile(file *openFile, target int64, whence int32) {
	if own, shared := file.findCursors(); own == nil && len(shared) > 0 {
		o.addCursor(file, shared[0].start).seek = shared[0].seek
	}
	own := o.recordProgress(file, file.pid)
	switch whence {
	case unix.SEEK_CUR:
		target += file.offset
	case unix.SEEK_END:
		target += file.size
	case unix.SEEK_SET:
	default:
		target = min(target, file.offset) // SEEK_DATA and SEEK_HOLE move to target or beyond it, or fail.
	}
	// A relative seek to the very end only measures or skips the file, as in wc -c.
	isAbsoluteSeekToEnd := whence == unix.SEEK_SET && target == file.size
	if target > file.size || isAbsoluteSeekToEnd && target > 0 {
		o.recordRange(file, file.pid, target, 1)
	}
	if _, shared := file.findCursors(); target >= 0 {
		o.seeks[file.threadID] = &seek{threadID: file.threadID, origin: file.offset}
		for _, c := range append(shared, own) {
			c.start, c.seek = target, o.seeks[file.threadID]
		}
	}
}

func (o *Observer) addCursor(file *openFile, start int64) *cursor {
	added := &cursor{pid: file.pid, descriptor: file.descriptor, start: start}
	file.cursors, o.getProcess(file.pid).files[file.observedFile] = append(file.cursors, added), true
	return added
}
