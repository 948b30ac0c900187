package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
)

// pipeListener accepts in-memory connections, on which the clock of synctest advances.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// newSimulatedClient returns the client of a gateway that refuses connections until startDelay has passed.
func newSimulatedClient(t *testing.T, startDelay time.Duration, serve http.HandlerFunc) *client.Client {
	listener, server, startTime := make(pipeListener), &http.Server{Handler: serve}, time.Now().Add(startDelay)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { synctest.Wait(); server.Close() })
	return newClient(t, client.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
		if time.Now().Before(startTime) {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		local, remote := net.Pipe()
		listener <- remote
		return local, nil
	}}, "http://127.0.0.1:1")
}

// delayReply reads the request, and returns after delay or when its client has left.
func delayReply(request *http.Request, delay time.Duration) {
	_, _ = io.Copy(io.Discard, request.Body)
	select {
	case <-time.After(delay):
	case <-request.Context().Done():
	}
}

func TestFirstCallOutlastsAGatewayRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedClient(t, 15*time.Second, func(http.ResponseWriter, *http.Request) {})
		require.NoError(t, c.DeleteObject(t.Context(), "runs", "key"))
	})
}

func TestLongCallEndsWhenItsGatewayIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedClient(t, 0, func(_ http.ResponseWriter, request *http.Request) { delayReply(request, time.Hour) })
		start := time.Now()
		require.True(t, client.IsTransient(c.CopyObject(t.Context(), "runs", "a", "runs", "b")))
		require.Less(t, time.Since(start), 45*time.Second)
	})
}

func TestSmallUploadsThatShareASlowLinkSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSimulatedClient(t, 0, func(_ http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut {
				delayReply(request, 30*time.Second)
			}
		})
		var uploads sync.WaitGroup
		for range 100 {
			uploads.Go(func() {
				_, err := c.PutObject(t.Context(), "runs", "key", make([]byte, 60_000), client.PutOptions{})
				assert.NoError(t, err)
			})
		}
		uploads.Wait()
	})
}
