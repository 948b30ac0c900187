// Package link emulates the wide-area links between sites: it relays TCP
// connections with a delay and a limited rate, and silently holds their traffic during a cut.
//
// Holding is what TCP shows an application when packets are dropped: nothing
// arrives and nothing fails, and if the cut heals before either end gives up,
// the retransmitted bytes arrive late and in order.
package link

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"
)

const (
	chunkSize = 256 << 10
	// maxBytesInFlight bounds each direction of a connection, as a TCP window does.
	maxBytesInFlight = 8 << 20
	// abandonTimeout is how long bytes stay held before the connection is reset, as by TCP's retransmission limit.
	abandonTimeout = 2 * time.Minute
)

// Direction is the traffic from one endpoint to another. An endpoint is a site or a node.
type Direction struct{ From, To string }

// ParseDirections returns both directions of "A:B", or the one of "A>B".
func ParseDirections(name string) []Direction {
	if from, to, isSymmetric := strings.Cut(name, ":"); isSymmetric {
		return []Direction{{from, to}, {to, from}}
	}
	from, to, _ := strings.Cut(name, ">")
	return []Direction{{from, to}}
}

// Endpoint is one end of a connection.
type Endpoint struct{ Node, Site string }

// Emulator holds the conditions of all links. The zero value has no delay and no cut.
type Emulator struct {
	mutex sync.Mutex
	delay time.Duration
	cuts  map[Direction]bool
	// bytesPerSecond is 0 without a limit. idleTimes has the time at which each link will have carried its bytes.
	bytesPerSecond int
	idleTimes      map[Direction]time.Time
	// changed is closed when cuts is replaced.
	changed chan struct{}
}

// SetRoundTrip sets the round-trip time between any two different sites.
func (e *Emulator) SetRoundTrip(roundTrip time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.delay = roundTrip / 2
}

// SetBandwidth sets the rate that all connections from one site to another share. Zero removes the limit.
func (e *Emulator) SetBandwidth(bytesPerSecond int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.bytesPerSecond, e.idleTimes = bytesPerSecond, map[Direction]time.Time{}
}

// packetSize is the turn of one connection on a link with a limited rate.
const packetSize = 16 << 10

// WaitForBandwidth waits until the link has carried byteCount bytes. Connections take turns, as those of TCP share a bottleneck.
func (e *Emulator) WaitForBandwidth(ctx context.Context, from, to Endpoint, byteCount int) {
	for direction := (Direction{from.Site, to.Site}); byteCount > 0 && from.Site != to.Site && ctx.Err() == nil; byteCount -= packetSize {
		e.mutex.Lock()
		if e.bytesPerSecond == 0 {
			e.mutex.Unlock()
			return
		}
		delay := max(time.Until(e.idleTimes[direction]), 0) + time.Duration(min(byteCount, packetSize))*time.Second/time.Duration(e.bytesPerSecond)
		e.idleTimes[direction] = time.Now().Add(delay)
		e.mutex.Unlock()
		time.Sleep(delay)
	}
}

// SetCuts replaces the set of directions that carry no traffic.
func (e *Emulator) SetCuts(directions ...Direction) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.cuts = map[Direction]bool{}
	for _, direction := range directions {
		e.cuts[direction] = true
	}
	if e.changed != nil {
		close(e.changed)
	}
	e.changed = make(chan struct{})
}

func (e *Emulator) getDelay(from, to Endpoint) time.Duration {
	if from.Site == to.Site {
		return 0
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.delay
}

// GetCut returns nil if traffic flows, and otherwise a channel that is closed at the next change.
func (e *Emulator) GetCut(from, to Endpoint) <-chan struct{} {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.cuts) > 0 && (e.cuts[Direction{from.Site, to.Site}] || e.cuts[Direction{from.Node, to.Node}] ||
		e.cuts[Direction{from.Site, to.Node}] || e.cuts[Direction{from.Node, to.Site}]) {
		return e.changed
	}
	return nil
}

// WaitUntilOpen waits until the direction carries traffic. It fails once TCP would have given up.
func (e *Emulator) WaitUntilOpen(ctx context.Context, from, to Endpoint) error {
	changed := e.GetCut(from, to)
	if changed == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, abandonTimeout)
	defer cancel()
	for ; changed != nil; changed = e.GetCut(from, to) {
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Dial connects to address after the round trip of a TCP handshake, which needs both directions.
func (e *Emulator) Dial(ctx context.Context, from, to Endpoint, address string) (net.Conn, error) {
	for _, leg := range [][2]Endpoint{{from, to}, {to, from}} {
		time.Sleep(e.getDelay(from, to))
		if err := e.WaitUntilOpen(ctx, leg[0], leg[1]); err != nil {
			return nil, err
		}
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Relay copies both directions until either connection or ctx ends, and closes both connections.
func (e *Emulator) Relay(ctx context.Context, client, server net.Conn, from, to Endpoint) {
	ctx, cancel := context.WithCancel(ctx)
	go func() { e.relayDirection(ctx, client, server, from, to); cancel() }()
	go func() { e.relayDirection(ctx, server, client, to, from); cancel() }()
	<-ctx.Done()
	_ = client.Close()
	_ = server.Close()
}
