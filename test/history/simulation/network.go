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
	clientDelay   = 15 * time.Millisecond
	spikeInterval = 100
)

// host is one incarnation of a node, or the clients. Nothing leaves it once ctx has ended.
type host struct {
	ctx context.Context
	link.Endpoint
	isControlPlane bool
}

// network carries connections in memory, with a random delay for each chunk.
type network struct {
	// links holds the partitions, and pauses a cut between each paused node and all sites.
	links, pauses link.Emulator
	listeners     sync.Map // address -> *listener
	maxDelaySpike time.Duration
	trap          trap
	// observeRequest, unless nil, sees each request before its handler.
	observeRequest func(request any)
	// computeExtraDelay, unless nil, delays each chunk further.
	computeExtraDelay func(from, to *host, size int) time.Duration
}

type listener struct {
	host        *host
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

func (l *listener) Addr() net.Addr { return newAddress(l.address) }

func newAddress(name string) net.Addr { return &net.UnixAddr{Net: "simulation", Name: name} }

func (n *network) listen(owner *host, address string) net.Listener {
	l := &listener{host: owner, address: address, connections: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(owner.ctx)
	n.listeners.Store(address, l)
	return l
}

func (n *network) drawDelay(from, to *host) time.Duration {
	switch {
	case n.maxDelaySpike > 0 && rand.N(spikeInterval) == 0:
		return siteDelay + rand.N(n.maxDelaySpike)
	case from.Site == clientSite || to.Site == clientSite:
		return rand.N(2 * clientDelay)
	case from.Site == to.Site:
		return localDelay + rand.N(localDelay)
	}
	return siteDelay + rand.N(siteDelay/4)
}

// getCut returns nil if traffic flows, and otherwise a channel that is closed when it may do so again.
func (n *network) getCut(from, to *host) <-chan struct{} {
	if cut := n.links.GetCut(from.Endpoint, to.Endpoint); cut != nil {
		return cut
	}
	return n.pauses.GetCut(from.Endpoint, to.Endpoint)
}

func (n *network) dial(ctx context.Context, from *host, address string) (net.Conn, error) {
	refusal := &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	value, exists := n.listeners.Load(address)
	if !exists {
		return nil, refusal
	}
	target := value.(*listener)
	for _, leg := range [][2]*host{{from, target.host}, {target.host, from}} {
		time.Sleep(n.drawDelay(leg[0], leg[1]))
		// The kernel of a paused node still accepts connections.
		if err := n.links.WaitUntilOpen(ctx, leg[0].Endpoint, leg[1].Endpoint); err != nil {
			return nil, &net.OpError{Op: "dial", Err: err}
		}
	}
	if from.ctx.Err() != nil || target.ctx.Err() != nil {
		return nil, refusal
	}
	client, server := n.connectHosts(from, target.host)
	select {
	case target.connections <- server:
		return client, nil
	case <-target.ctx.Done():
		return nil, refusal
	}
}
