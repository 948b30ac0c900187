package rpc

// TCP answers a one-way message with a packet of its own, unless data travels back on the same connection. So two control-plane nodes
// exchange the messages of a duplex method over the Control connection that the one with the lower ID has dialed. Only its dialer
// pings and redials it, so the other node uses its own connection whenever that one is silent. A change of connection can reorder messages.

import (
	"context"
	"time"
)

// duplexTimeout is the silence of an inbound connection after which it carries no more one-way messages.
const duplexTimeout = time.Second

// Duplex returns the method for one-way messages that flow steadily in both directions.
func (m *Method[Request, Response]) Duplex() *Method[Request, Response] {
	duplex := *m
	duplex.isDuplex = true
	return &duplex
}

// recordDuplexMessage makes c the route to its dialer, which has just sent a message of a duplex method.
func (t *Transport) recordDuplexMessage(c *inboundConnection) {
	// Anyone can claim an ID, so only the certificate shows that the receiver may see these messages.
	if c.queue != nil && c.from < t.config.Self.ID && IsControlPlaneCaller(c.ctx) {
		if peer := t.getPeerState(c.from); peer != nil {
			peer.duplexRoute.Store(&duplexRoute{c, time.Now()})
		}
	}
}

type duplexRoute struct {
	connection  *inboundConnection
	receiveTime time.Time
}

// getDuplexQueue returns nil unless messages to id can use its connection.
func (t *Transport) getDuplexQueue(id NodeID) *sendQueue {
	if peer := t.getPeerState(id); peer != nil {
		if route := peer.duplexRoute.Load(); route != nil && route.connection.ctx.Err() == nil && time.Since(route.receiveTime) < duplexTimeout {
			return route.connection.queue
		}
	}
	return nil
}

// newReverseConnection describes the peer of c to the handlers of the one-way messages that it sends over stream. It has no queue.
func (c *outboundConnection) newReverseConnection(stream *stream) *inboundConnection {
	return &inboundConnection{ctx: context.WithValue(c.ctx, controlPlaneKey{}, stream.isControlPlane()), from: c.peer.identity.Load().ID, simulated: stream.simulated}
}
