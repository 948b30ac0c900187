package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// The kernel drops a descriptor without a control buffer in the same way as at RLIMIT_NOFILE, which other tests share.
func TestFrameThatLostItsDescriptorIsAnError(t *testing.T) {
	t.Parallel()
	pair, err := newSocketPair(unix.SOCK_STREAM)
	require.NoError(t, err)
	defer closeAll(pair[:]...)
	for name, receive := range map[string]func(data, control []byte) (int, int, error){
		"node":   func(data, _ []byte) (int, int, error) { return tryTransfer(unix.SYS_RECVMSG, pair[1], data, nil, 0) },
		"runner": func(data, _ []byte) (int, int, error) { return receiveMessage(pair[1], data, nil) },
	} {
		require.NoError(t, (&frameWriter{socket: pair[0]}).send(&sandboxpb.Reply{Stdout: []byte("start")}, pair[0]))
		_, err := (&frameReader{receive: receive}).read(&sandboxpb.Reply{})
		require.ErrorIs(t, err, errDescriptorsDropped, name)
	}
}
