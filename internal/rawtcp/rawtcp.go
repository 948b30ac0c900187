// Package rawtcp reads and writes TCP connections without the Go scheduler's bookkeeping for blocking system calls.
//
// The sockets are non-blocking, so that bookkeeping protects nothing. But it wakes the runtime's monitor thread, which
// then polls every 20 µs, and takes the processor from a write that is still delivering its packet. A node that
// alternates between idle and busy a thousand times a second spends a tenth of its CPU on that. See journal/runtime-wakeups.md.
package rawtcp

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// connection leaves deadlines, waiting and closing to the runtime's poller.
type connection struct {
	*net.TCPConn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer holds the arguments and results of one direction's callback, so that a call allocates no closure.
type transfer struct {
	mutex    sync.Mutex
	callback func(descriptor uintptr) (isDone bool)
	buffer   []byte
	count    int
	errno    syscall.Errno
	// mayWait is false if a write ends when the socket is full.
	mayWait bool
}

// run passes callback to poll, which is a method of syscall.RawConn.
func (t *transfer) run(poll func(func(uintptr) bool) error, buffer []byte, mayWait bool) (count int, errno syscall.Errno, pollErr error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer, t.count, t.errno, t.mayWait = buffer, 0, 0, mayWait
	pollErr = poll(t.callback)
	t.buffer = nil
	return t.count, t.errno, pollErr
}

func (t *transfer) readBytes(descriptor uintptr) (isDone bool) {
	t.count, t.errno = transferBytes(syscall.SYS_READ, descriptor, t.buffer)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) writeBytes(descriptor uintptr) (isDone bool) {
	for t.errno = 0; t.count < len(t.buffer) && t.errno == 0; {
		var count int
		count, t.errno = transferBytes(syscall.SYS_WRITE, descriptor, t.buffer[t.count:])
		t.count += count
	}
	return t.errno != syscall.EAGAIN || !t.mayWait
}

// Wrap returns any connection but a TCP one unchanged.
func Wrap(plain net.Conn) net.Conn {
	if tcp, isTCP := plain.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			c := &connection{TCPConn: tcp, raw: raw}
			c.reading.callback, c.writing.callback = c.reading.readBytes, c.writing.writeBytes
			return c
		}
	}
	return plain
}

type listener struct{ net.Listener }

// WrapListener applies Wrap to each accepted connection.
func WrapListener(plain net.Listener) net.Listener { return listener{plain} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	return Wrap(accepted), err
}

// transferBytes calls read(2) or write(2) on a buffer that is not empty.
func transferBytes(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return c.TCPConn.Read(buffer)
	}
	count, errno, pollErr := c.reading.run(c.raw.Read, buffer, true)
	err := c.describeError("read", pollErr, errno)
	if err == nil && count == 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	count, errno, pollErr := c.writing.run(c.raw.Write, buffer, true)
	return count, c.describeError("write", pollErr, errno)
}

// TryWrite writes as much of buffer as the socket takes at once. The next Write reports an error.
func (c *connection) TryWrite(buffer []byte) (count int) {
	count, _, _ = c.writing.run(c.raw.Write, buffer, false)
	return count
}

// describeError returns the error that net.TCPConn would, since net/http inspects it.
func (c *connection) describeError(operation string, pollErr error, errno syscall.Errno) error {
	var cause error
	switch {
	case pollErr != nil:
		cause = errors.Unwrap(pollErr) // RawConn returns a *net.OpError.
	case errno != 0:
		cause = os.NewSyscallError(operation, errno)
	default:
		return nil
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// GetInfo returns the kernel's state of a socket. It fails with an Errno if that is not TCP, and otherwise only if it is closed.
func GetInfo(socket syscall.RawConn) (info unix.TCPInfo, err error) {
	var errno syscall.Errno
	err = socket.Control(func(descriptor uintptr) {
		size := uint32(unix.SizeofTCPInfo)
		_, _, errno = syscall.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if errno != 0 {
		err = errno
	}
	return info, err
}
