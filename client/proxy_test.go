package client_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"log"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
)

// newClient returns the administrator's client of endpoints.
func newClient(t *testing.T, config client.Config, endpoints ...string) *client.Client {
	config.Endpoints, config.AccessKey, config.SecretKey = endpoints, testCluster.AccessKey, testCluster.SecretKey
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// newBucket returns a client without faults and an empty bucket.
func newBucket(t *testing.T) (*client.Client, string) {
	c, bucket := newClient(t, client.Config{}, testCluster.EastURL), strings.ToLower(rand.Text())
	require.NoError(t, c.CreateBucket(t.Context(), bucket))
	return c, bucket
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = mathrand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func startServer(t *testing.T, serve http.HandlerFunc) string {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return server.URL
}

// startProxy returns an endpoint that forwards to the east gateway and lets modify change each reply.
func startProxy(t *testing.T, modify func(*http.Response)) string {
	target, err := url.Parse(testCluster.EastURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		modify(response)
		return nil
	}
	return startServer(t, proxy.ServeHTTP)
}

// takeBody reads the whole body of a reply that the caller then replaces.
func takeBody(response *http.Response) []byte {
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

// cutBody breaks the connection after byteCount bytes, if the body is longer.
func cutBody(response *http.Response, byteCount int) {
	body := takeBody(response)
	response.Body = io.NopCloser(bytes.NewReader(body))
	if len(body) > byteCount {
		response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:byteCount]), iotest.ErrReader(io.ErrClosedPipe)))
	}
}

// flipBit damages the first byte of the body.
func flipBit(response *http.Response) {
	body := takeBody(response)
	body[0] ^= 1
	response.Body = io.NopCloser(bytes.NewReader(body))
}
