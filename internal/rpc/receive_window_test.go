package rpc

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func readSocketOption(t *testing.T, listener net.Listener, option int) (value int, err error) {
	socket, rawErr := listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, rawErr)
	require.NoError(t, socket.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, option) }))
	return value, err
}

func TestListenerHasALargerReceiveBufferThatStillGrows(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	widened, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer widened.Close()

	locks, err := readSocketOption(t, widened, unix.SO_BUF_LOCK)
	if err != nil {
		t.Skipf("the kernel lacks SO_BUF_LOCK: %v", err)
	}
	require.Zero(t, locks)
	defaultBytes, err := readSocketOption(t, plain, unix.SO_RCVBUF)
	require.NoError(t, err)
	widenedBytes, err := readSocketOption(t, widened, unix.SO_RCVBUF)
	require.NoError(t, err)
	require.Greater(t, widenedBytes, defaultBytes)
}
