package node

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rawtcp"
)

type countingListener struct {
	net.Listener
	writeCount atomic.Int64
}

type countingConn struct {
	net.Conn
	writeCount *atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return countingConn{connection, &l.writeCount}, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestRecordsOfADownloadShareWrites(t *testing.T) {
	data := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	server := httptest.NewUnstartedServer(batchRecords(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		for _, piece := range [][]byte{data[:10], data[10 : len(data)-10], data[len(data)-10:]} {
			count, err := response.Write(piece)
			assert.NoError(t, err)
			assert.Len(t, piece, count)
		}
	})))
	listener := &countingListener{Listener: server.Listener}
	server.Listener, server.Config.ConnContext = rawtcp.NewRecordListener(listener), describeConnection
	server.StartTLS()
	defer server.Close()

	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
	require.Less(t, listener.writeCount.Load(), int64(2*len(data)/recordBatchSize))
}
