// Package reads tells which bytes of some files each traced process has read.
//
// A process does not stop at read, unless a file is empty. It stops before it moves or gives up a descriptor's offset,
// which then shows how far it has read, and at the calls that read without that offset. Whatever is uncertain counts as
// read. See journal/damaged-inputs.md.
package reads

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"strconv"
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
	// cursors has an entry for each observed path.
	cursors map[string][]*cursor
	// pathsByPID has the paths for which a process may have a cursor.
	pathsByPID map[int][]string
	record     func(Read)
	// isBlind is set once everything has been recorded as read.
	isBlind bool
	filter  *unix.SockFprog
}

// cursor is a descriptor whose offset has been seen. The bytes from start to its current offset have not been
// recorded yet. A descriptor without a cursor has been read from 0.
type cursor struct {
	pid, descriptor int
	start           int64
}

// openFile is a descriptor of an observed file in a stopped thread.
type openFile struct {
	pid, threadID, descriptor int
	path                      string
	offset, size              int64
}

// NewObserver takes paths as /proc shows them. A pipe is observed like an empty file.
func NewObserver(paths []string, record func(Read)) *Observer {
	o := &Observer{cursors: make(map[string][]*cursor, len(paths)), pathsByPID: map[int][]string{}, record: record}
	for _, path := range paths {
		o.cursors[path] = nil
	}
	return o
}

// InspectSyscall precedes a call that the filter has stopped.
func (o *Observer) InspectSyscall(pid, threadID int, number uint32, arguments [6]uint64) {
	findFile := func(index int) *openFile { return o.findFile(pid, threadID, int(int32(arguments[index]))) }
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
		o.recordRange(findFile(4), pid, int64(arguments[5]), arguments[1])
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
		// The runner's new child is unreadable until its execve, and has read nothing.
		files, _ := o.listFiles(pid, threadID)
		for _, file := range files {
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
	files, _ := o.listFiles(pid, pid)
	for _, file := range files {
		start := file.offset
		if _, shared := o.findCursors(file); len(shared) > 0 {
			start = shared[0].start
		}
		o.addCursor(file, start)
	}
}

// InspectExit precedes the end of a thread.
func (o *Observer) InspectExit(pid, threadID int) {
	files, err := o.listFiles(pid, threadID)
	if errors.Is(err, fs.ErrPermission) && o.pathsByPID[pid] != nil {
		o.recordEverything()
	}
	for _, file := range files {
		o.recordProgress(file, pid)
	}
}

// RemoveProcess follows the end of all threads of pid.
func (o *Observer) RemoveProcess(pid int) {
	for _, path := range o.pathsByPID[pid] {
		o.cursors[path] = slices.DeleteFunc(o.cursors[path], func(c *cursor) bool { return c.pid == pid })
	}
	delete(o.pathsByPID, pid)
}

// recordRange accepts a nil file, and the offset -1 with which preadv2 uses the descriptor's.
func (o *Observer) recordRange(file *openFile, pid int, start int64, length uint64) {
	if file == nil || start < 0 || length == 0 {
		return
	}
	start = min(start, max(0, file.size-1))
	o.record(Read{Path: file.path, Start: start, End: start + int64(min(length, uint64(file.size-start))), PID: pid})
}

// recordTransfer accepts a nil file. Without offsetAddress, the call moves the descriptor's offset as read does.
func (o *Observer) recordTransfer(file *openFile, pid int, offsetAddress uint64) {
	if offsetAddress != 0 || file != nil && file.size == 0 {
		o.recordRange(file, pid, 0, math.MaxUint64)
	}
}

func (o *Observer) recordEverything() {
	if !o.isBlind {
		o.isBlind = true
		for path := range o.cursors {
			o.record(Read{Path: path, End: math.MaxInt64})
		}
	}
}

// recordProgress records what has been read since the offset was last seen, and returns the descriptor's cursor.
// A descriptor that a process has merely inherited by fork has none, and leaves that to the process that has one.
func (o *Observer) recordProgress(file *openFile, readerPID int) *cursor {
	own, shared := o.findCursors(file)
	switch {
	case own == nil && len(shared) > 0:
		return nil
	case own == nil:
		own = o.addCursor(file, 0)
	default:
		readerPID = file.pid
	}
	o.recordRange(file, readerPID, own.start, uint64(max(0, file.offset-own.start)))
	for _, c := range append(shared, own) {
		c.start = file.offset
	}
	return own
}

// releaseFile precedes the closing of file, which may be nil.
func (o *Observer) releaseFile(file *openFile, readerPID int) {
	if file != nil {
		own := o.recordProgress(file, readerPID)
		o.cursors[file.path] = slices.DeleteFunc(o.cursors[file.path], func(c *cursor) bool { return c == own })
	}
}

func (o *Observer) seekFile(file *openFile, target int64, whence int32) {
	if own, shared := o.findCursors(file); own == nil && len(shared) > 0 {
		o.addCursor(file, shared[0].start)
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
	if _, shared := o.findCursors(file); target >= 0 {
		for _, c := range append(shared, own) {
			c.start = target
		}
	}
}

func (o *Observer) addCursor(file *openFile, start int64) *cursor {
	added := &cursor{pid: file.pid, descriptor: file.descriptor, start: start}
	o.cursors[file.path] = append(o.cursors[file.path], added)
	if paths := o.pathsByPID[file.pid]; len(paths) == 0 || paths[len(paths)-1] != file.path {
		o.pathsByPID[file.pid] = append(paths, file.path)
	}
	return added
}

// findCursors returns the descriptor's own cursor, and the others that share its offset. Without kcmp there are none.
func (o *Observer) findCursors(file *openFile) (own *cursor, shared []*cursor) {
	for _, c := range o.cursors[file.path] {
		if c.pid == file.pid && c.descriptor == file.descriptor {
			own = c
			continue
		}
		order, _, errno := unix.RawSyscall6(unix.SYS_KCMP,
			uintptr(file.threadID), uintptr(c.pid), kcmpFile, uintptr(file.descriptor), uintptr(c.descriptor), 0)
		if order == 0 && errno == 0 {
			shared = append(shared, c)
		}
	}
	return own, shared
}

func (o *Observer) listFiles(pid, threadID int) (files []*openFile, _ error) {
	entries, err := os.ReadDir("/proc/" + strconv.Itoa(threadID) + "/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		if file := o.findFile(pid, threadID, descriptor); file != nil {
			files = append(files, file)
		}
	}
	return files, err
}

// findFile returns nil unless the descriptor is one of an observed file.
func (o *Observer) findFile(pid, threadID, descriptor int) *openFile {
	directory, name := "/proc/"+strconv.Itoa(threadID), strconv.Itoa(descriptor)
	path, err := os.Readlink(directory + "/fd/" + name)
	if errors.Is(err, fs.ErrPermission) {
		o.recordEverything() // The process has made itself undumpable.
	}
	if _, isObserved := o.cursors[path]; !isObserved {
		return nil
	}
	var stat unix.Stat_t
	details, err := os.ReadFile(directory + "/fdinfo/" + name)
	if err != nil || unix.Stat(directory+"/fd/"+name, &stat) != nil {
		return nil // Another thread has closed it, and has stopped before that.
	}
	position, _, _ := strings.Cut(strings.TrimPrefix(string(details), "pos:\t"), "\n")
	offset, _ := strconv.ParseInt(position, 10, 64)
	return &openFile{pid: pid, threadID: threadID, descriptor: descriptor, path: path, offset: offset, size: stat.Size}
}
