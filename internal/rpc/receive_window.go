package rpc

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// receiveBufferBytes holds the largest small blob behind a batch of others.
const receiveBufferBytes = 2 << 20

// widenReceiveWindow raises the receive buffer with which socket, or each connection that it accepts, starts. The kernel's default
// admits about 80 KB in a round trip and grows only with traffic, so on a rarely used connection a message of 1 MiB takes four.
// The buffer is a limit and reserves no memory. net.core.rmem_max caps it. See journal/copy-batching.md.
func widenReceiveWindow(_, _ string, socket syscall.RawConn) error {
	// A failed option leaves a working socket with the default window.
	return socket.Control(func(descriptor uintptr) {
		// Setting the size disables its automatic growth, which only Linux 5.15 and later can enable again.
		if locks, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BUF_LOCK); err == nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes)
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_BUF_LOCK, locks)
		}
	})
}

// Listen returns a listener for Serve.
func Listen(address string) (net.Listener, error) {
	return (&net.ListenConfig{Control: widenReceiveWindow}).Listen(context.Background(), "tcp", address)
}
