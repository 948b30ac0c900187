package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxHandshakeCount bounds the TLS connections that are being opened to one address. Hundreds at once would share a slow
// link until all of them time out. A request that waits takes the first connection that another one frees.
const maxHandshakeCount = 32

// tlsDialer opens the connections of config.
type tlsDialer struct {
	config *Config
	// slots has a semaphore for each address, so a gateway that does not answer delays no other.
	slots sync.Map
}

func (d *tlsDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	stored, _ := d.slots.LoadOrStore(address, semaphore.NewWeighted(maxHandshakeCount))
	slots := stored.(*semaphore.Weighted)
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	plain, err := d.config.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	config := cmp.Or(d.config.TLS, &tls.Config{}).Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // The transport always adds a port.
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	secured := tls.Client(plain, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return secured, nil
}
