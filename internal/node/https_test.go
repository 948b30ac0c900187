package node

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/pki"
)

// addressListener has an address and no socket.
type addressListener struct {
	net.Listener
	address string
}

func (l addressListener) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(l.address), Port: 9000} }

func TestGatewayRequiresTLSBeyondLoopback(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.WriteCertificates(directory))
	selectTLS := func(address string, plaintext bool) (bool, error) {
		listener := addressListener{address: address}
		n := &Node{logger: slog.Default(), config: Config{ConfigDirectory: directory, HTTPListener: listener, HTTPPlaintext: plaintext}}
		err := n.secureHTTPListener()
		return n.config.HTTPListener != listener, err
	}
	_, err := selectTLS("::", false)
	require.ErrorContains(t, err, "--http-plaintext")

	require.NoError(t, pki.IssueGateway(directory, []string{"s3.example.org"}))
	for _, test := range []struct {
		address             string
		plaintext, expected bool
	}{{"::", false, true}, {"192.0.2.1", false, true}, {"192.0.2.1", true, false}, {"127.0.0.1", false, false}, {"::1", false, false}} {
		usesTLS, err := selectTLS(test.address, test.plaintext)
		require.NoError(t, err)
		require.Equal(t, test.expected, usesTLS, test)
	}
}
