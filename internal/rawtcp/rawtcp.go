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
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// connection leaves deadlines, waiting and closing to the runtime's poller.
type connection struct {
	*net.TCPConn
	raw syscall.RawConn
}

// Wrap returns any connection but a TCP one unchanged.
func Wrap(plain net.Conn) net.Conn {
	if tcp, isTCP := plain.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &connection{tcp, raw}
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
	var count int
	var errno syscall.Errno
	pollErr := c.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	err := c.describeError("read", pollErr, errno)
	if err == nil && count == 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	var total int
	var errno syscall.Errno
	pollErr := c.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; total < len(buffer) && errno == 0; {
			var count int
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, buffer[total:])
			total += count
		}
		return errno != syscall.EAGAIN
	})
	return total, c.describeError("write", pollErr, errno)
}

// TryWrite writes as much of buffer as the socket takes at once. After an error that is nothing, and the next Write reports it.
func (c *connection) TryWrite(buffer []byte) (count int) {
	_ = c.raw.Write(func(descriptor uintptr) bool {
		count, _ = transferBytes(syscall.SYS_WRITE, descriptor, buffer)
		return true
	})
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
