package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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

// delayedConnection delays its first write, as a link does that many handshakes share.
type delayedConnection struct {
	net.Conn
	delay time.Duration
	once  sync.Once
}

func (c *delayedConnection) Write(data []byte) (int, error) {
	c.once.Do(func() { time.Sleep(c.delay) })
	return c.Conn.Write(data)
}

func TestHandshakeOnASlowLinkSucceeds(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	require.NoError(t, server.Listener.Close())
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipeListener)
		server.Listener = listener
		server.StartTLS()
		t.Cleanup(func() { synctest.Wait(); server.Config.Close() })
		c := newClient(t, client.Config{
			TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
			Dial: func(context.Context, string, string) (net.Conn, error) {
				local, remote := net.Pipe()
				listener <- remote
				return &delayedConnection{Conn: local, delay: 15 * time.Second}, nil
			},
		}, "https://127.0.0.1:1")
		require.NoError(t, c.DeleteObject(t.Context(), "runs", "key"))
	})
}

// lossyTransport loses the reply to the first attempt. It waits for bodyDelay before it reads that attempt's body, and for replyDelay after.
type lossyTransport struct {
	bodyDelay, replyDelay time.Duration
	attemptCount          int
	// errorCode, if set, is the code of a 400 that replaces the lost reply.
	errorCode string
}

func (l *lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if l.attemptCount++; l.attemptCount > 1 {
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {`"0"`}, "Content-Length": {"0"}}, Body: http.NoBody}, nil
	}
	time.Sleep(l.bodyDelay)
	if request.Body != nil {
		_, _ = io.Copy(io.Discard, request.Body)
	}
	time.Sleep(l.replyDelay)
	if l.errorCode != "" {
		return &http.Response{StatusCode: http.StatusBadRequest, Body: io.NopCloser(bytes.NewBufferString("<Error><Code>" + l.errorCode + "</Code></Error>"))}, nil
	}
	return nil, io.ErrUnexpectedEOF
}

func TestWriteIsNotResentAfterItsFenceMayHaveExpired(t *testing.T) {
	data := make([]byte, 1<<20)
	deleteObject := func(ctx context.Context, c *client.Client) error { return c.DeleteObject(ctx, "runs", "key") }
	uploadObject := func(ctx context.Context, c *client.Client) error {
		_, err := c.Upload(ctx, "runs", "key", bytes.NewReader(data), int64(len(data)), client.UploadOptions{})
		return err
	}
	uploadPart := func(ctx context.Context, c *client.Client) error {
		_, err := c.UploadPart(ctx, client.MultipartUpload{Bucket: "runs", Key: "key", ID: "id"}, 1, data)
		return err
	}
	headObject := func(ctx context.Context, c *client.Client) error {
		_, err := c.HeadObject(ctx, "runs", "key")
		return err
	}
	for name, test := range map[string]struct {
		call      func(context.Context, *client.Client) error
		transport lossyTransport
		isResent  bool
	}{
		"old deletion":    {deleteObject, lossyTransport{replyDelay: time.Hour}, false},
		"recent deletion": {deleteObject, lossyTransport{replyDelay: 29 * time.Minute}, true},
		"old upload":      {uploadObject, lossyTransport{replyDelay: time.Hour}, false},
		"slow upload":     {uploadObject, lossyTransport{bodyDelay: time.Hour}, true},
		"old part":        {uploadPart, lossyTransport{replyDelay: time.Hour}, true},
		"old read":        {headObject, lossyTransport{replyDelay: time.Hour}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newClient(t, client.Config{WrapTransport: func(http.RoundTripper) http.RoundTripper { return &test.transport }}, "http://127.0.0.1:1")
			err := test.call(t.Context(), c)
			assert.Equal(t, test.isResent, err == nil, "%s: %v", name, err)
			assert.Equal(t, test.isResent, test.transport.attemptCount > 1, name)
			assert.False(t, client.IsRejected(err), name)
		})
	}
}

// A gateway answers RequestTimeout to a client that was suspended within a body. That attempt was not applied, so its age does not matter.
func TestUploadIsResentAfterRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &lossyTransport{replyDelay: time.Hour, errorCode: "RequestTimeout"}
		c := newClient(t, client.Config{WrapTransport: func(http.RoundTripper) http.RoundTripper { return transport }}, "http://127.0.0.1:1")
		_, err := c.PutObject(t.Context(), "runs", "key", []byte("data"), client.PutOptions{})
		require.NoError(t, err)
	})
}
