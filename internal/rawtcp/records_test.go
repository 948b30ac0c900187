package rawtcp

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWriteDuringFlushKeepsOrderWithoutBlocking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		connection := &RecordConn{Conn: near}
		writeText := func(text string) {
			_, err := io.WriteString(connection, text)
			require.NoError(t, err)
		}
		connection.SwapRecords(make([]byte, 0, 2))
		writeText("a")
		writeText("b")
		flushed := make(chan error)
		go func() { flushed <- connection.FlushRecords() }()
		synctest.Wait()
		writeText("c")
		for _, expected := range []string{"ab", "c"} {
			received := make([]byte, 10)
			count, err := far.Read(received)
			require.NoError(t, err)
			require.Equal(t, expected, string(received[:count]))
		}
		require.NoError(t, <-flushed)

		require.NoError(t, far.Close())
		connection.SwapRecords([]byte("d"))
		require.ErrorIs(t, connection.FlushRecords(), io.ErrClosedPipe)
		_, err := io.WriteString(connection, "e")
		require.ErrorIs(t, err, io.ErrClosedPipe, "a failed flush ends the collecting")
	})
}
