package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/internal/chunkpool"
)

// completion receives a call's response payload or error. It must not block.
type completion func(payload chunkpool.Slice, err error)

// unmonitoredCallBit marks the ID of a call that causes no pings.
const unmonitoredCallBit = 1 << 63

// outboundConnection carries this node's calls to one peer. Calls queue while it is being dialed.
type outboundConnection struct {
	peer   *peerState
	class  Class
	slot   *atomic.Pointer[outboundConnection]
	queue  *sendQueue
	stream atomic.Pointer[stream]
	ctx    context.Context
	cancel context.CancelCauseFunc

	liveness

	mutex      sync.Mutex
	calls      map[uint64]completion
	lastCallID uint64
	// unmonitoredCount counts the calls whose ID has unmonitoredCallBit.
	unmonitoredCount int
	err              error
}

func newOutboundConnection(peer *peerState, class Class, slot *atomic.Pointer[outboundConnection]) *outboundConnection {
	c := &outboundConnection{peer: peer, class: class, slot: slot, queue: peer.transport.newSendQueue(), calls: map[uint64]completion{}}
	c.ctx, c.cancel = context.WithCancelCause(peer.transport.ctx)
	c.queue.expireCall = c.expireCall
	return c
}

func (c *outboundConnection) run() {
	outbound := &c.peer.transport.outbound
	outbound.Store(c, struct{}{})
	defer outbound.Delete(c)
	c.peer.transport.wakeMonitor()

	stream, err := c.dialPeer()
	c.peer.isDiverged.Store(errors.Is(err, errDiverged))
	if err == nil {
		context.AfterFunc(c.ctx, func() { _ = stream.socket.Close() })
		c.stream.Store(stream)
		c.suspect.Store(false)
		c.peer.failure.Store(nil)
		go func() { c.cancel(c.queue.writeFrames(c.ctx, stream)) }()
		err = c.readResponses(stream)
	}
	c.cancel(err)
	c.failCalls(context.Cause(c.ctx))
}

func (c *outboundConnection) dialPeer() (*stream, error) {
	transport, peer := c.peer.transport, *c.peer.identity.Load()
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	if peer.ID == transport.config.Self.ID {
		clientEnd, serverEnd := net.Pipe()
		go transport.serveStream(transport.newStream(serverEnd), peer.ID)
		return transport.newStream(clientEnd), nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	connection, err := transport.config.Dial(ctx, peer)
	if err != nil {
		return nil, err
	}
	stream := transport.newStream(connection)
	period := transport.history.Load()
	received, err := stream.performHandshake(ctx, transport.secureStream(stream, tls.Client), transport.buildGreeting(c.class, period.History))
	switch {
	case errors.Is(err, errOtherCluster) && received.Peer.ID == peer.ID && received.Identity.HasJoined:
		transport.clusterMismatch.Store(&err)
	case err != nil && ctx.Err() != nil:
		err = fmt.Errorf("no handshake within %s", handshakeTimeout)
	case err == nil && received.Peer.ID != peer.ID:
		err = fmt.Errorf("the address belongs to node %s", received.Peer.Name)
	case err == nil && peer.IsControlPlane && !stream.isControlPlane():
		err = errNotControlPlane
	case err == nil:
		err = stream.checkPeerName(received.Peer)
	}
	if err != nil {
		transport.logHandshakeFailure(connection, err)
		_ = connection.Close()
		return nil, err
	}
	stop := transport.closeWithPeriod(period, stream, peer)
	context.AfterFunc(c.ctx, func() { stop() })
	transport.closeWhenRevoked(c.ctx, stream)
	return stream, nil
}

func (c *outboundConnection) readResponses(stream *stream) error {
	reverse := c.newReverseConnection(stream)
	for {
		header, payload, err := stream.frames.readFrame()
		if err != nil {
			return err
		}
		if header.kind == pongFrame {
			c.suspect.Store(false)
			c.peer.failure.Store(nil)
			continue
		}
		if header.kind == oneWayFrame {
			c.peer.transport.dispatchRequest(reverse, header, payload)
			continue
		}
		complete := c.removeCall(header.callID)
		switch {
		case complete == nil: // The caller's context has ended.
		case header.code == OK:
			complete(chunkpool.Slice{Data: payload, Buffer: header.buffer}, nil)
		default:
			complete(chunkpool.Slice{}, &Error{Code: header.code, err: errors.New(string(payload))})
		}
	}
}

func (c *outboundConnection) failCalls(cause error) {
	peer := c.peer.identity.Load()
	err := Errorf(Unreachable, "node %s at %s is unreachable: %s", peer.Name, peer.Address, cause.Error())
	isRefusal := errors.Is(cause, syscall.ECONNREFUSED) || errors.Is(cause, syscall.ECONNRESET) || errors.Is(cause, io.EOF)
	c.peer.failure.Store(&connectionFailure{err: err, class: c.class, time: time.Now(), isRefusal: isRefusal})
	c.slot.Store(nil)
	c.mutex.Lock()
	calls := c.calls
	c.calls, c.err = nil, err
	c.mutex.Unlock()
	for _, complete := range calls {
		complete(chunkpool.Slice{}, err)
	}
}

// startCall queues a request, whose header.callID has only its flag bits.
// complete runs exactly once unless an error is returned or the call is removed.
func (c *outboundConnection) startCall(header frameHeader, request encodable, complete completion) (uint64, error) {
	c.mutex.Lock()
	if c.err != nil {
		c.mutex.Unlock()
		return 0, c.err
	}
	c.lastCallID++
	header.kind, header.callID = requestFrame, header.callID|c.lastCallID
	if header.callID&unmonitoredCallBit != 0 {
		c.unmonitoredCount++
	}
	c.calls[header.callID] = complete
	c.mutex.Unlock()
	if err := c.sendFrame(header, request); err != nil && c.removeCall(header.callID) != nil {
		return 0, err
	}
	return header.callID, nil
}

func (c *outboundConnection) sendFrame(header frameHeader, payload encodable) error {
	c.noteSend(header.kind == oneWayFrame)
	return c.queue.enqueueFrame(header, payload)
}

func (c *outboundConnection) removeCall(callID uint64) completion {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	complete := c.calls[callID]
	delete(c.calls, callID)
	if complete != nil && callID&unmonitoredCallBit != 0 {
		c.unmonitoredCount--
	}
	return complete
}

func (c *outboundConnection) expireCall(callID uint64, timeout time.Duration) {
	if complete := c.removeCall(callID); complete != nil {
		// The queue's writer holds its mutex, and complete may send.
		go complete(chunkpool.Slice{}, Errorf(Overloaded, "the request to node %s was not sent within its timeout of %v", c.peer.identity.Load().Name, timeout))
	}
}

func (c *outboundConnection) hasMonitoredCalls() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.calls) > c.unmonitoredCount
}
