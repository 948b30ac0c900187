package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// bulkConnectionCount parallel TCP streams fill a long link that one cannot.
	bulkConnectionCount = 4
	// redialInterval is the minimum time between a failure and the next dial for a call.
	redialInterval = 25 * time.Millisecond
	// probeInterval is the same for a dial that IsSuspect starts.
	probeInterval = 250 * time.Millisecond
)

// peerState is the set of outbound connections to one node.
type peerState struct {
	transport   *Transport
	identity    atomic.Pointer[Peer]
	connections [int(Bulk) + bulkConnectionCount]atomic.Pointer[outboundConnection]
	bulkCursor  atomic.Uint32
	// failure is set from the failure of a connection until the next handshake.
	failure   atomic.Pointer[connectionFailure]
	dialMutex sync.Mutex
	// isDiverged describes the last dial.
	isDiverged  atomic.Bool
	duplexRoute atomic.Pointer[duplexRoute]
}

type connectionFailure struct {
	err   error
	class Class
	time  time.Time
	// isRefusal is set if the other end refused or closed the connection, and not for a timeout.
	isRefusal bool
}

func (p *peerState) getConnection(class Class) (*outboundConnection, error) {
	index := uint32(class)
	if class == Bulk {
		index += p.bulkCursor.Add(1) % bulkConnectionCount
	}
	slot := &p.connections[index]
	if connection := slot.Load(); connection != nil {
		return connection, nil
	}
	p.dialMutex.Lock()
	defer p.dialMutex.Unlock()
	if connection := slot.Load(); connection != nil {
		return connection, nil
	}
	if failure := p.failure.Load(); failure != nil && time.Since(failure.time) < redialInterval {
		return nil, failure.err
	}
	connection := newOutboundConnection(p, class, slot)
	slot.Store(connection)
	go connection.run()
	return connection, nil
}

func (p *peerState) isSuspect() bool {
	if failure := p.failure.Load(); failure != nil {
		if time.Since(failure.time) > probeInterval {
			class := min(failure.class, Data)
			if connection, err := p.getConnection(class); err == nil {
				connection.noteSend(true)
			}
		}
		return true
	}
	// A Bulk connection is silent while a chunk crosses a slow link.
	for class := range Bulk {
		if connection := p.connections[class].Load(); connection != nil && connection.suspect.Load() {
			return true
		}
	}
	return false
}
