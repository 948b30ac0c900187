package rawtcp

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

func connectPair() (client, server net.Conn, stop func(), err error) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, nil, err
	}
	defer plain.Close()
	if client, err = net.Dial("tcp", plain.Addr().String()); err != nil {
		return nil, nil, nil, err
	}
	server, err = WrapListener(plain).Accept()
	return Wrap(client), server, func() { _, _ = client.Close(), server.Close() }, err
}

func TestConnectionMeetsTheContractOfNetConn(t *testing.T) { nettest.TestConn(t, connectPair) }

func TestErrorsMatchThoseOfTCPConn(t *testing.T) {
	client, server, stop, err := connectPair()
	require.NoError(t, err)
	defer stop()
	require.NoError(t, server.(*connection).SetLinger(0))
	require.NoError(t, server.Close())

	_, err = client.Read(make([]byte, 1))
	var operationErr *net.OpError
	require.ErrorAs(t, err, &operationErr)
	require.Equal(t, "read", operationErr.Op)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = client.Write([]byte("x"))
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
