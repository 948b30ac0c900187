package sandbox

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A program that moves 4 KiB at a time, as stdio and awk do, would wake the node for each. That costs both more than
// the copy. So after a small transfer the node sleeps, and the pipe buffers meanwhile. See journal/sparse-shuffle.md.

const (
	minPipeDelay, maxPipeDelay = time.Millisecond, 4 * time.Millisecond
	// minPacedPipeBytes is the capacity below which a sleep would hold up the program.
	minPacedPipeBytes = 256 << 10
)

// pacedPipe is the node's end of a task's stdin or stdout. Close may be called during Read or Write.
type pacedPipe struct {
	// file is not known to the runtime's poller, which would wake for each event even while nothing waits.
	file *os.File
	// poller is an epoll instance that reports one event of file each time it is armed.
	poller   *os.File
	capacity int
	// transferredSize counts the bytes since the last wait.
	transferredSize int
	delay           time.Duration
}

// newPacedPipe takes over a blocking descriptor, also after an error. It may be a regular file, which never waits.
func newPacedPipe(descriptor int) (*pacedPipe, error) {
	p := &pacedPipe{file: os.NewFile(uintptr(descriptor), "sandbox"), delay: minPipeDelay}
	p.capacity, _ = unix.FcntlInt(uintptr(descriptor), unix.F_GETPIPE_SZ, 0)
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		p.poller, err = newPolledFile(poller), unix.SetNonblock(descriptor, true)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *pacedPipe) Read(buffer []byte) (int, error) {
	for {
		count, err := p.file.Read(buffer)
		if p.transferredSize += count; !errors.Is(err, unix.EAGAIN) {
			return count, err
		}
		if err := p.waitForEvent(unix.EPOLLIN); err != nil {
			return 0, err
		}
	}
}

func (p *pacedPipe) Write(data []byte) (size int, _ error) {
	for {
		count, err := p.file.Write(data[size:])
		if size, p.transferredSize = size+count, p.transferredSize+count; !errors.Is(err, unix.EAGAIN) {
			return size, err
		}
		if err := p.waitForEvent(unix.EPOLLOUT); err != nil {
			return size, err
		}
	}
}

// waitForEvent follows EAGAIN. It may return without the event.
func (p *pacedPipe) waitForEvent(event uint32) error {
	size := p.transferredSize
	if p.transferredSize = 0; size == 0 || size >= p.capacity/8 || p.capacity < minPacedPipeBytes {
		p.delay = minPipeDelay
		return p.pollOnce(event)
	}
	time.Sleep(p.delay)
	p.delay = min(2*p.delay, maxPipeDelay)
	return nil
}

func (p *pacedPipe) pollOnce(event uint32) error {
	poller, err := p.poller.SyscallConn()
	if err != nil {
		return err
	}
	waitErr := poller.Read(func(epoll uintptr) (isDone bool) {
		err = p.armEvent(int(epoll), event)
		count, _ := unix.EpollWait(int(epoll), make([]unix.EpollEvent, 1), 0)
		return err != nil || count != 0
	})
	return errors.Join(waitErr, err)
}

func (p *pacedPipe) armEvent(epoll int, event uint32) error {
	file, err := p.file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := file.Control(func(descriptor uintptr) {
		armed := &unix.EpollEvent{Events: event | unix.EPOLLONESHOT}
		if err = unix.EpollCtl(epoll, unix.EPOLL_CTL_MOD, int(descriptor), armed); errors.Is(err, unix.ENOENT) {
			err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, int(descriptor), armed)
		}
	})
	return errors.Join(controlErr, err)
}

func (p *pacedPipe) Close() { _ = errors.Join(p.file.Close(), p.poller.Close()) }
