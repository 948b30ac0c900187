package reads

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// fileID identifies a file whatever has become of its path. A pipe has only its name in /proc.
type fileID struct {
	device, inode uint64
	pipeName      string
}

type observedFile struct {
	// paths has several entries if those are hard links.
	paths   []string
	cursors []*cursor
	// isOpen is set if a descriptor has been seen since the start of the last InspectProcesses.
	isOpen bool
	// mapping is nil until the file is mapped.
	mapping *mapping
}

// openFile is a descriptor of an observed file in a stopped thread.
type openFile struct {
	*observedFile
	pid, threadID, descriptor int
	offset, size              int64
}

// ListPaths returns the argument of NewObserver or SetPaths.
func (o *Observer) ListPaths() []string { return o.paths }

// ListOpenPaths returns those of the files that InspectProcesses has found open.
func (o *Observer) ListOpenPaths() (paths []string) {
	for _, file := range o.files {
		if file.isOpen {
			paths = append(paths, file.paths...)
		}
	}
	return paths
}

// SetPaths replaces the observed paths while the processes run on. The files must exist. Those of ListOpenPaths stay
// observed too. SetPaths reports whether the processes' filter suffices for the new files.
func (o *Observer) SetPaths(paths []string) bool {
	o.paths, o.isBlind = paths, false
	for _, process := range o.processes {
		maps.DeleteFunc(process.files, func(file *observedFile, _ bool) bool { return len(file.cursors) == 0 })
	}
	return o.identifyFiles() == o.filter || o.filter == getEveryReadFilter()
}

// identifyFiles makes o.files match o.paths, and returns the filter that they need.
func (o *Observer) identifyFiles() *unix.SockFprog {
	previous, filter := o.files, getOffsetFilter()
	o.files = make(map[fileID]*observedFile, len(o.paths))
	for _, path := range o.paths {
		id, stat := fileID{pipeName: path}, unix.Stat_t{}
		if strings.HasPrefix(path, "/") {
			if unix.Stat(path, &stat) != nil {
				o.record(Read{Path: path, End: math.MaxInt64})
				continue
			}
			id = fileID{device: stat.Dev, inode: stat.Ino}
		}
		if o.files[id] == nil {
			if o.files[id] = previous[id]; o.files[id] == nil {
				o.files[id] = &observedFile{}
			}
			o.files[id].paths = nil
		}
		if o.files[id].paths = append(o.files[id].paths, path); stat.Size == 0 {
			filter = getEveryReadFilter()
		}
	}
	maps.DeleteFunc(previous, func(_ fileID, file *observedFile) bool { return !file.isOpen })
	maps.Copy(o.files, previous)
	return filter
}

// InspectProcesses records what running processes have read through the descriptors that they still have.
func (o *Observer) InspectProcesses(pids []int) {
	for _, file := range o.files {
		file.isOpen = false
	}
	for _, pid := range pids {
		// A leader that has ended before its other threads has no descriptors.
		threadID := pid
		if _, err := os.Readlink(getProcPath(pid, "cwd")); errors.Is(err, fs.ErrNotExist) {
			for _, id := range listThreads(pid) {
				if id != pid {
					threadID = id
				}
			}
		}
		for _, file := range o.listFiles(pid, threadID) {
			o.recordProgress(file, pid)
		}
	}
}

func getProcPath(threadID int, name string) string {
	return "/proc/" + strconv.Itoa(threadID) + "/" + name
}

func listThreads(pid int) (threadIDs []int) {
	entries, _ := os.ReadDir(getProcPath(pid, "task"))
	for _, entry := range entries {
		threadID, _ := strconv.Atoi(entry.Name())
		threadIDs = append(threadIDs, threadID)
	}
	return threadIDs
}

func (o *Observer) listFiles(pid, threadID int) (files []*openFile) {
	entries, err := os.ReadDir(getProcPath(threadID, "fd"))
	if errors.Is(err, fs.ErrPermission) && o.isUndumpable(pid, threadID) {
		o.recordEverything()
	}
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		if file := o.findFile(pid, threadID, descriptor); file != nil {
			files = append(files, file)
		}
	}
	return files
}

// isUndumpable takes a thread whose descriptors /proc refuses to show. It does so too for a zombie, and for the
// runner's new child until its execve, which has read nothing. An orphan is the runner's child too, but has another name.
func (o *Observer) isUndumpable(pid, threadID int) bool {
	status, _ := os.ReadFile(getProcPath(threadID, "status"))
	runnerName, _ := os.ReadFile("/proc/self/comm")
	isNewChild := !o.getProcess(pid).hasExecuted && strings.Contains(string(status), "\nPPid:\t1\n") &&
		strings.HasPrefix(string(status), "Name:\t"+string(runnerName))
	return !isNewChild && strings.Contains(string(status), "\nVmSize:")
}

// findFile returns nil unless the descriptor is one of an observed file.
func (o *Observer) findFile(pid, threadID, descriptor int) *openFile {
	var stat unix.Stat_t
	link := getProcPath(threadID, "fd/"+strconv.Itoa(descriptor))
	if err := unix.Stat(link, &stat); err != nil {
		if errors.Is(err, fs.ErrPermission) && o.isUndumpable(pid, threadID) {
			o.recordEverything()
		}
		return nil
	}
	id := fileID{device: stat.Dev, inode: stat.Ino}
	if stat.Mode&unix.S_IFMT == unix.S_IFIFO {
		name, _ := os.Readlink(link)
		id = fileID{pipeName: name}
	}
	file := o.files[id]
	if file == nil {
		return nil
	}
	details, err := os.ReadFile(getProcPath(threadID, "fdinfo/"+strconv.Itoa(descriptor)))
	if err != nil {
		return nil // Another thread has closed it, and has stopped before that.
	}
	position, _, _ := strings.Cut(strings.TrimPrefix(string(details), "pos:\t"), "\n")
	offset, _ := strconv.ParseInt(position, 10, 64)
	file.isOpen = true
	return &openFile{observedFile: file, pid: pid, threadID: threadID, descriptor: descriptor, offset: offset, size: stat.Size}
}

// findCursors returns the descriptor's own cursor, and the others that share its offset. Without kcmp there are none.
func (f *openFile) findCursors() (own *cursor, shared []*cursor) {
	for _, c := range f.cursors {
		if c.pid == f.pid && c.descriptor == f.descriptor {
			own = c
			continue
		}
		order, _, errno := unix.RawSyscall6(unix.SYS_KCMP,
			uintptr(f.threadID), uintptr(c.pid), kcmpFile, uintptr(f.descriptor), uintptr(c.descriptor), 0)
		if order == 0 && errno == 0 {
			shared = append(shared, c)
		}
	}
	return own, shared
}

func (f *observedFile) removeCursors(isRemoved func(*cursor) bool) {
	f.cursors = slices.DeleteFunc(f.cursors, isRemoved)
}
