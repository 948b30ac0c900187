package simulation

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/internal/link"
)

const (
	siteDelay  = 10 * time.Millisecond
	localDelay = 200 * time.Microsecond
	// clientDelay bounds the rate of the closed-loop clients, and so the CPU time of a simulated second.
	clientDelay       = 15 * time.Millisecond
	maxChunksInFlight = 1 << 12
)

// host is one incarnation of a node, or the clients. Nothing leaves it once ctx has ended.
type host struct {
	ctx context.Context
	link.Endpoint
}

// network carries connections in memory, with a random delay for each chunk.
type network struct {
	// links holds the partitions, and pauses a cut between each paused node and all sites.
	links, pauses link.Emulator
	listeners     sync.Map // address -> *listener
}

type listener struct {
	host        host
	address     string
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error { l.cancel(); return nil }

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "simulation", Name: l.address} }

func (n *network) listen(owner host, address string) net.Listener {
	l := &listener{host: owner, address: address, connections: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(owner.ctx)
	n.listeners.Store(address, l)
	return l
}

func drawDelay(from, to host) time.Duration {
	switch {
	case from.Site == clientSite || to.Site == clientSite:
		return rand.N(2 * clientDelay)
	case from.Site == to.Site:
		return localDelay + rand.N(localDelay)
	}
	return siteDelay + rand.N(siteDelay/4)
}

func (n *network) waitUntilOpen(ctx context.Context, from, to host) error {
	if err := n.links.WaitUntilOpen(ctx, from.Endpoint, to.Endpoint); err != nil {
		return err
	}
	return n.pauses.WaitUntilOpen(ctx, from.Endpoint, to.Endpoint)
}

func (n *network) dial(ctx context.Context, from host, address string) (net.Conn, error) {
	refusal := &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	value, exists := n.listeners.Load(address)
	if !exists {
		return nil, refusal
	}
	target := value.(*listener)
	for _, leg := range [][2]host{{from, target.host}, {target.host, from}} {
		time.Sleep(drawDelay(leg[0], leg[1]))
		// The kernel of a paused node still accepts connections.
		if err := n.links.WaitUntilOpen(ctx, leg[0].Endpoint, leg[1].Endpoint); err != nil {
			return nil, &net.OpError{Op: "dial", Err: err}
		}
	}
	if from.ctx.Err() != nil || target.ctx.Err() != nil {
		return nil, refusal
	}
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	select {
	case target.connections <- server:
	case <-target.ctx.Done():
		return nil, refusal
	}
	go n.relay(clientRelay, serverRelay, from, target.host)
	go n.relay(serverRelay, clientRelay, target.host, from)
	return client, nil
}

// relay delivers what was sent before the source closed or its host died, and then closes destination.
func (n *network) relay(source, destination net.Conn, from, to host) {
	type chunk struct {
		data    []byte
		arrival time.Time
	}
	chunks := make(chan chunk, maxChunksInFlight)
	go func() {
		defer close(chunks)
		defer context.AfterFunc(from.ctx, func() { _ = source.Close() })()
		for buffer := make([]byte, 32<<10); ; {
			count, err := source.Read(buffer)
			if err != nil || from.ctx.Err() != nil {
				return
			}
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now().Add(drawDelay(from, to))}
		}
	}()
	var err error
	for next := range chunks {
		if time.Sleep(time.Until(next.arrival)); err == nil {
			err = n.waitUntilOpen(to.ctx, from, to)
		}
		if err == nil {
			_, err = destination.Write(next.data)
		}
		if err != nil {
			_ = destination.Close()
		}
	}
	_ = n.waitUntilOpen(to.ctx, from, to) // A cut also holds the end of the stream.
	_ = destination.Close()
}
