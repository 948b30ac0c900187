package rpc

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/counter"
)

// Message is a pointer to a vtprotobuf message.
type Message[T any] interface {
	*T
	encodable
	decodable
}

type decodable interface{ UnmarshalVT([]byte) error }

// aliasingDecodable is a message that can be decoded without copying. scripts/generate lists the files that have them.
type aliasingDecodable interface{ UnmarshalVTUnsafe([]byte) error }

// methodNames detects two methods with the same ID during package initialization.
var methodNames sync.Map

// Method is a typed remote procedure over vtprotobuf messages. The strings and
// bytes of a decoded message may alias one buffer that belongs to the receiver.
// A call to the transport's own ID bypasses the network.
type Method[Request, Response any] struct {
	id    uint32
	name  string
	class Class
	// callBits are set in the ID of each call.
	callBits uint64
	// queueTimeout is set by WithQueueTimeout.
	queueTimeout time.Duration
	// audience and authorize are set in authorization.go.
	audience  audience
	authorize func(from NodeID, request *Request) error
	// isDuplex is set by Duplex.
	isDuplex bool
}

// NewMethod declares a method that only the control plane may call. Its name identifies it on the wire.
func NewMethod[Request, Response any, _ Message[Request], _ Message[Response]](name string, class Class) *Method[Request, Response] {
	id := crc32.ChecksumIEEE([]byte(name))
	if other, taken := methodNames.LoadOrStore(id, name); taken && other != name {
		panic(fmt.Sprintf("rpc methods %s and %s have the same ID", name, other))
	}
	return &Method[Request, Response]{id: id, name: name, class: class}
}

// WithoutPings returns the method for a long poll whose caller detects a dead peer by other means.
// A pending call does not make the transport ping the peer, so a silent one fails it only after the keep-alive interval.
func (m *Method[Request, Response]) WithoutPings() *Method[Request, Response] {
	unmonitored := *m
	unmonitored.callBits |= unmonitoredCallBit
	return &unmonitored
}

// WithClass returns the method whose calls use a connection of class. They reach the same handler.
func (m *Method[Request, Response]) WithClass(class Class) *Method[Request, Response] {
	moved := *m
	moved.class = class
	return &moved
}

// WithQueueTimeout returns the method for which Start fails with Overloaded if the request has waited that long to be sent.
// An inline handler ignores the timeout; the context of any other ends after it.
func (m *Method[Request, Response]) WithQueueTimeout(timeout time.Duration) *Method[Request, Response] {
	limited := *m
	limited.queueTimeout = timeout
	return &limited
}

func decodeMessage[T any](payload []byte, methodName string) (*T, error) {
	decoded := new(T)
	var err error
	if aliasing, ok := any(decoded).(aliasingDecodable); ok {
		err = aliasing.UnmarshalVTUnsafe(payload)
	} else {
		err = any(decoded).(decodable).UnmarshalVT(payload)
	}
	if err != nil {
		return nil, Errorf(Internal, "decode message of %s: %w", methodName, err)
	}
	return decoded, nil
}

// Call sends request and waits. It fails with Unreachable if ctx ends or the
// connection breaks or stays silent for 3 s (Bulk: 6 s). A slow handler does not break it.
func (m *Method[Request, Response]) Call(ctx context.Context, t *Transport, node NodeID, request *Request) (*Response, error) {
	header := frameHeader{method: m.id, callID: m.callBits}
	if deadline, ok := ctx.Deadline(); ok {
		// Rounded up, so that the handler's deadline never precedes the caller's.
		header.timeout = max(time.Until(deadline), 0) + time.Millisecond
	}
	connection, err := t.getConnection(node, m.class)
	if err != nil {
		return nil, err
	}
	if ctx.Err() == nil {
		type outcome struct {
			payload []byte
			err     error
		}
		outcomes := make(chan outcome, 1)
		callID, err := connection.startCall(header, any(request).(encodable), func(payload chunkpool.Slice, err error) {
			outcomes <- outcome{payload.Data, err}
		})
		if err != nil {
			return nil, err
		}
		select {
		case received := <-outcomes:
			return m.decodeResponse(received.payload, received.err)
		case <-ctx.Done():
			connection.removeCall(callID)
		}
	}
	return nil, Errorf(Unreachable, "%s on node %s: %w", m.name, connection.peer.identity.Load().Name, ctx.Err())
}

// Start encodes and queues request without blocking. done runs exactly once, never on the caller's
// goroutine, and must not block. There is no timeout other than the failure of the connection, and that of WithQueueTimeout.
func (m *Method[Request, Response]) Start(t *Transport, node NodeID, request *Request, done func(*Response, error)) {
	err := m.startCall(t, node, 0, any(request).(encodable), func(payload chunkpool.Slice, err error) {
		done(m.decodeResponse(payload.Data, err))
	})
	if err != nil {
		go done(nil, err)
	}
}

func (m *Method[Request, Response]) startCall(
	t *Transport, node NodeID, callBits uint64, request encodable, complete completion,
) error {
	connection, err := t.getConnection(node, m.class)
	if err == nil {
		_, err = connection.startCall(frameHeader{method: m.id, callID: m.callBits | callBits, timeout: m.queueTimeout}, request, complete)
	}
	return err
}

func (m *Method[Request, Response]) decodeResponse(payload []byte, callErr error) (*Response, error) {
	if callErr != nil {
		return nil, callErr
	}
	return decodeMessage[Response](payload, m.name)
}

// Send queues a one-way message without blocking. The message may be lost.
func (m *Method[Request, Response]) Send(t *Transport, node NodeID, request *Request) error {
	header := frameHeader{kind: oneWayFrame, method: m.id}
	if m.isDuplex {
		if queue := t.getDuplexQueue(node); queue != nil {
			return queue.enqueueFrame(header, any(request).(encodable))
		}
	}
	connection, err := t.getConnection(node, m.class)
	if err != nil {
		return err
	}
	return connection.sendFrame(header, any(request).(encodable))
}

// Handle runs serve concurrently for each request. ctx ends with the caller's deadline or the connection.
func (m *Method[Request, Response]) Handle(t *Transport, serve func(ctx context.Context, from NodeID, request *Request) (*Response, error)) {
	m.registerHandler(t, func(connection *inboundConnection, header frameHeader, request *Request) {
		t.runConcurrently(func() {
			ctx := connection.ctx
			if header.timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, header.timeout)
				defer cancel()
			}
			response, err := serve(ctx, connection.from, request)
			connection.sendResponse(header, any(response).(encodable), err)
		})
	})
}

// HandleInline runs serve on the connection's reader, in arrival order. It must not block.
// It calls reply once, at any time and from any goroutine; for a one-way message reply does nothing.
func (m *Method[Request, Response]) HandleInline(t *Transport, serve func(from NodeID, request *Request, reply func(*Response, error))) {
	m.registerHandler(t, func(connection *inboundConnection, header frameHeader, request *Request) {
		serve(connection.from, request, func(response *Response, err error) {
			connection.sendResponse(header, any(response).(encodable), err)
		})
	})
}

func (m *Method[Request, Response]) registerHandler(t *Transport, serve func(*inboundConnection, frameHeader, *Request)) {
	servedCount := counter.Get("served." + m.name)
	t.handlers.Store(m.id, handler(func(connection *inboundConnection, header frameHeader, payload []byte) {
		servedCount.Add(1)
		request, err := decodeMessage[Request](payload, m.name)
		if err == nil && !IsControlPlaneCaller(connection.ctx) {
			err = m.authorizeStorageCall(t, connection.from, request)
		}
		if err != nil {
			connection.sendResponse(header, nil, err)
			return
		}
		if connection.simulated != nil {
			connection.simulated.ObserveRequest(request)
		}
		if m.isDuplex {
			t.recordDuplexMessage(connection)
		}
		serve(connection, header, request)
	}))
}
