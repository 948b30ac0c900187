package invocation

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/rawtcp"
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
	info, err := rawtcp.GetInfo(connection)
	if err != nil {
		_, isOtherProtocol := errors.AsType[syscall.Errno](err)
		return isOtherProtocol, 0
	}
	return info.State == unix.BPF_TCP_ESTABLISHED, time.Duration(info.Last_data_recv) * time.Millisecond
}
