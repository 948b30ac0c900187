package invocation

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type connectionKey struct{}

// RecordConnection is an http.Server's ConnContext. It lets attempts inspect their TCP socket.
func RecordConnection(ctx context.Context, connection net.Conn) context.Context {
	switch connection := connection.(type) {
	case interface{ NetConn() net.Conn }:
		return RecordConnection(ctx, connection.NetConn())
	case syscall.Conn:
		if raw, err := connection.SyscallConn(); err == nil {
			return context.WithValue(ctx, connectionKey{}, raw)
		}
	}
	return ctx
}

// inspectConnection returns whether the peer has not closed connection, and the time since its last byte. It asks the kernel,
// which keeps receiving while the process is paused. net/http notices a close only after the handler has begun its work.
func inspectConnection(connection syscall.RawConn) (isOpen bool, silence time.Duration) {
	if connection == nil {
		return true, 0
	}
	var info *unix.TCPInfo
	var infoErr error
	if err := connection.Control(func(descriptor uintptr) {
		info, infoErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	}); err != nil {
		return false, 0
	}
	if infoErr != nil { // The socket is not TCP.
		return true, 0
	}
	return info.State == unix.BPF_TCP_ESTABLISHED, time.Duration(info.Last_data_recv) * time.Millisecond
}
