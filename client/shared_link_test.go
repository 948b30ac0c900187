package client_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
)

// sharedLinkConnection writes at 256 kbit/s, together with the other connections that have its semaphore.
type sharedLinkConnection struct {
	net.Conn
	semaphore chan struct{}
}

func (c sharedLinkConnection) Write(data []byte) (int, error) {
	c.semaphore <- struct{}{}
	time.Sleep(time.Duration(len(data)) * time.Second / 32000)
	<-c.semaphore
	return c.Conn.Write(data)
}

func TestConcurrentRequestsSucceedOnASlowLink(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	require.NoError(t, server.Listener.Close())
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	synctest.Test(t, func(t *testing.T) {
		listener, semaphore := make(pipeListener), make(chan struct{}, 1)
		server.Listener = listener
		server.StartTLS()
		t.Cleanup(func() { server.Config.Close(); time.Sleep(time.Hour) })
		c := newClient(t, client.Config{
			TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
			Dial: func(context.Context, string, string) (net.Conn, error) {
				local, remote := net.Pipe()
				listener <- remote
				return sharedLinkConnection{local, semaphore}, nil
			},
		}, "https://127.0.0.1:1")
		var requests errgroup.Group
		for range 512 {
			requests.Go(func() error { return c.DeleteObject(t.Context(), "runs", "key") })
		}
		err := requests.Wait()
		time.Sleep(time.Hour) // The abandoned dials end before the listener closes.
		require.NoError(t, err)
	})
}
