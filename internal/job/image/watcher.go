package image

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	changeEvents = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ATTRIB | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE |
		unix.IN_DELETE_SELF | unix.IN_MOVE_SELF
	// noOpens is an event number that is never reached.
	noOpens = math.MaxUint64
	// readInterval batches events. The kernel queues 16,384 by default.
	readInterval = 10 * time.Millisecond
)

// treeWatch is what the events have said of one tree. The watcher's mutex guards it.
type treeWatch struct {
	descriptors []int32
	// positions maps the path of each regular file to its index entry.
	positions map[string]int32
	// lastOpens has the number of each opened file's latest event, by position.
	lastOpens map[int32]uint64
	// change is the first modification.
	change error
	// firstComplete is the number from which no event was lost, and lastVerified that of the latest full verification.
	firstComplete, lastVerified uint64
}

type watchedDirectory struct {
	watch *treeWatch
	path  string
}

// watcher observes all trees of a cache with one inotify instance, which it creates at the first use.
type watcher struct {
	mutex    sync.Mutex
	isClosed bool
	// file is nil without an instance. descriptor is its own.
	file        *os.File
	descriptor  int
	directories map[int32]watchedDirectory
	nextNumber  uint64
	buffer      []byte
}

func (w *watcher) open() (err error) {
	if w.isClosed {
		return os.ErrClosed
	}
	if w.file != nil {
		return nil
	}
	if w.descriptor, err = unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK); err != nil {
		return fmt.Errorf("create an inotify instance: %w", err)
	}
	w.file = os.NewFile(uintptr(w.descriptor), "inotify")
	w.directories, w.buffer = map[int32]watchedDirectory{}, make([]byte, 64<<10)
	connection, err := w.file.SyscallConn()
	go func() {
		for err == nil && connection.Read(func(uintptr) bool { return w.drainEvents() }) == nil {
			time.Sleep(readInterval)
		}
	}()
	return err
}

func (w *watcher) close() {
	w.mutex.Lock()
	w.isClosed = true
	file := w.file
	w.mutex.Unlock()
	_ = file.Close() // It accepts a nil file.
}

// watchTree returns nil with an error.
func (w *watcher) watchTree(root string, x *index) (*treeWatch, error) {
	watch := &treeWatch{positions: map[string]int32{}, lastOpens: map[int32]uint64{}}
	for position, entry := range x.Entries {
		if entry.hasType(unix.S_IFREG) {
			watch.positions[entry.Path] = int32(position)
		}
	}
	for _, entry := range x.Entries {
		if !entry.hasType(unix.S_IFDIR) {
			continue
		}
		if err := w.watchDirectory(watch, root, entry.Path); err != nil {
			w.unwatchTree(watch)
			return nil, err
		}
	}
	return watch, nil
}

func (w *watcher) watchDirectory(watch *treeWatch, root, name string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.open(); err != nil {
		return err
	}
	descriptor, err := unix.InotifyAddWatch(w.descriptor, root+"/"+name, changeEvents|unix.IN_OPEN|unix.IN_ONLYDIR|unix.IN_DONT_FOLLOW)
	if err != nil {
		return fmt.Errorf("watch /%s: %w", name, err)
	}
	watch.descriptors = append(watch.descriptors, int32(descriptor))
	w.directories[int32(descriptor)] = watchedDirectory{watch, name}
	return nil
}

// unwatchTree accepts nil.
func (w *watcher) unwatchTree(watch *treeWatch) {
	if watch == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, descriptor := range watch.descriptors {
		if delete(w.directories, descriptor); !w.isClosed {
			_, _ = unix.InotifyRmWatch(w.descriptor, uint32(descriptor)) // A deleted directory has lost its watch.
			w.readEvents()                                               // Each removal queues an event.
		}
	}
}

// drainEvents empties the queue, and reports whether it had any event.
func (w *watcher) drainEvents() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.file != nil && w.readEvents()
}

// readEvents is drainEvents for a caller that holds the mutex.
func (w *watcher) readEvents() (hasRead bool) {
	for !w.isClosed {
		count, err := unix.Read(w.descriptor, w.buffer)
		if errors.Is(err, unix.EAGAIN) {
			break
		}
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			w.recordEvent(-1, unix.IN_Q_OVERFLOW, "")
			break
		}
		hasRead = true
		// Each is a struct inotify_event and a padded name.
		for data := w.buffer[:count]; len(data) > 0; {
			end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(data[12:])
			name := unix.ByteSliceToString(data[unix.SizeofInotifyEvent:end])
			w.recordEvent(int32(binary.NativeEndian.Uint32(data)), binary.NativeEndian.Uint32(data[4:]), name)
			data = data[end:]
		}
		if count < len(w.buffer)/2 {
			break // The read has emptied the queue. Running tasks could refill it without end.
		}
	}
	return hasRead
}

func (w *watcher) recordEvent(descriptor int32, mask uint32, name string) {
	number := w.nextNumber
	w.nextNumber++
	if mask&unix.IN_Q_OVERFLOW != 0 {
		for _, directory := range w.directories {
			directory.watch.firstComplete = w.nextNumber
		}
	}
	directory, isWatched := w.directories[descriptor]
	if !isWatched {
		return
	}
	watch, name := directory.watch, path.Join(directory.path, name)
	if mask&^(unix.IN_OPEN|unix.IN_ISDIR) != 0 && watch.change == nil {
		watch.change = fmt.Errorf("%w: /%s has been changed (inotify mask %#x)", ErrDamaged, name, mask)
	}
	if position, isFile := watch.positions[name]; isFile {
		watch.lastOpens[position] = number
	}
}

// treeEvents summarizes a tree's events before nextNumber.
type treeEvents struct {
	nextNumber uint64
	change     error
	// opened has the positions of the files that were opened.
	opened []int32
	// areIncomplete is set if events have been lost since the last full verification.
	areIncomplete bool
}

// collectEvents covers everything that happened before the call. It lists the opens from firstNumber on.
func (w *watcher) collectEvents(watch *treeWatch, firstNumber uint64) treeEvents {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.readEvents()
	events := treeEvents{nextNumber: w.nextNumber, change: watch.change}
	events.areIncomplete = w.isClosed || watch.firstComplete > watch.lastVerified
	for position, number := range watch.lastOpens {
		if number >= firstNumber {
			events.opened = append(events.opened, position)
		}
	}
	return events
}

// markVerified records a full verification that began after the events before number.
func (w *watcher) markVerified(watch *treeWatch, number uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	watch.lastVerified = max(watch.lastVerified, number)
}
