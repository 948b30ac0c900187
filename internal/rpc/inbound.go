package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"
)

// acceptRetryInterval follows an error such as a full file descriptor table.
const acceptRetryInterval = 50 * time.Millisecond

// refusalWarningInterval separates the warnings about refused peers, which redial several times a second.
const refusalWarningInterval = 10 * time.Second

// handler decodes and serves one request. It runs on the connection's reader.
type handler func(connection *inboundConnection, header frameHeader, payload []byte)

// inboundConnection carries one peer's calls to this node.
type inboundConnection struct {
	ctx   context.Context
	from  NodeID
	queue *sendQueue
	// simulated is nil outside a simulation.
	simulated SimulatedConn
}

// Serve accepts connections until the transport or the listener is closed.
func (t *Transport) Serve(listener net.Listener) error {
	defer context.AfterFunc(t.ctx, func() { _ = listener.Close() })()
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			go t.serveConnection(connection)
		case t.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			t.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryInterval)
		}
	}
}

func (t *Transport) serveConnection(connection net.Conn) {
	stream := t.newStream(connection)
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	period := t.history.Load()
	received, err := stream.performHandshake(ctx, t.secureStream(stream, tls.Server), t.buildGreeting(Control, period.History))
	cancel()
	if err == nil {
		err = stream.checkPeerName(received.Peer)
	}
	if err != nil {
		t.logHandshakeFailure(connection, err)
		_ = connection.Close()
		return
	}
	if t.identity.Load().IsWaiting {
		_ = connection.Close()
		return
	}
	t.recordGreeting(received)
	defer t.closeWithPeriod(period, stream, received.Peer)()
	// A peer that dials this node is running, so the next call or probe may dial it at once.
	peer := t.addPeer(received.Peer)
	if failure := peer.failure.Load(); failure != nil {
		peer.failure.CompareAndSwap(failure, &connectionFailure{err: failure.err, class: failure.class})
	}
	t.serveStream(stream, received.Peer.ID)
}

// logHandshakeFailure warns of a refusal, which only an operator can end. Other failures are routine.
func (t *Transport) logHandshakeFailure(connection net.Conn, err error) {
	level := slog.LevelDebug
	refusals := []error{errOtherVersion, errOtherCluster, errDiverged, errNotControlPlane, errOtherNode}
	if slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		t.refusalWarnings.Do(func() { level = slog.LevelWarn })
	}
	t.config.Logger.Log(t.ctx, level, "handshake failed", "remote_address", connection.RemoteAddr(), "error", err)
}

func (t *Transport) serveStream(stream *stream, from NodeID) {
	ctx, cancel := context.WithCancel(context.WithValue(t.ctx, controlPlaneKey{}, stream.isControlPlane()))
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stream.socket.Close() })
	t.closeWhenRevoked(ctx, stream)
	connection := &inboundConnection{ctx: ctx, from: from, queue: t.newSendQueue(), simulated: stream.simulated}
	go func() {
		_ = connection.queue.writeFrames(ctx, stream) // The caller sees the failure as a closed connection.
		cancel()
	}()
	for {
		header, payload, err := stream.frames.readFrame()
		if err != nil || ctx.Err() != nil {
			return
		}
		if header.kind == pingFrame {
			_ = connection.queue.enqueueFrame(frameHeader{kind: pongFrame}, &Empty{}) // exempt from the queue's bound
		} else {
			t.dispatchRequest(connection, header, payload)
		}
	}
}

func (t *Transport) dispatchRequest(connection *inboundConnection, header frameHeader, payload []byte) {
	if registered, ok := t.handlers.Load(header.method); ok {
		registered.(handler)(connection, header, payload)
	} else {
		connection.sendResponse(header, nil, Errorf(NotReady, "node %s does not serve method %08x", t.config.Self.Name, header.method))
	}
}

func (c *inboundConnection) sendResponse(request frameHeader, response encodable, err error) {
	if request.kind == oneWayFrame || c.ctx.Err() != nil {
		return
	}
	header := frameHeader{kind: responseFrame, callID: request.callID}
	if err == nil {
		err = c.queue.enqueueFrame(header, response)
	}
	if err != nil {
		header.code = GetCode(err)
		_ = c.queue.enqueueFrame(header, errorText(err.Error())) // exempt from the queue's bound
	}
}
