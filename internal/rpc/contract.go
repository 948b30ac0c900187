// Package rpc carries calls between nodes over mutual TLS.
package rpc

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
)

// NodeID identifies a node. It is a hash of the node's name, and never zero.
type NodeID uint32

// ComputeNodeID returns the ID of the node with this name.
func ComputeNodeID(name string) NodeID { panic("unimplemented") }

// Peer is a node's identity and address.
type Peer struct {
	ID      NodeID
	Name    string
	Site    string
	Address string
}

// Config configures a Transport.
type Config struct {
	Self Peer
	// TLS is the result of LoadTLS.
	TLS *tls.Config
	// Dial opens a TCP connection to a peer. The default dials peer.Address.
	Dial   func(ctx context.Context, peer Peer) (net.Conn, error)
	Logger *slog.Logger
}

// Transport is a node's server and its pool of client connections.
type Transport struct{}

func NewTransport(config Config) *Transport            { panic("unimplemented") }
func (t *Transport) Serve(listener net.Listener) error { panic("unimplemented") }
func (t *Transport) Close()                            { panic("unimplemented") }
func (t *Transport) Self() Peer                        { panic("unimplemented") }
func (t *Transport) SetPeer(peer Peer)                 { panic("unimplemented") }
func (t *Transport) GetPeer(id NodeID) (Peer, bool)    { panic("unimplemented") }

// IsSuspect reports whether the last dial to id failed, or id has left a ping unanswered for 150 ms.
func (t *Transport) IsSuspect(id NodeID) bool { panic("unimplemented") }

// Connect opens the connection of this class in the background, if it is not open.
func (t *Transport) Connect(id NodeID, class Class) { panic("unimplemented") }

// WriteCertificates creates a cluster's CA and node certificate in directory.
func WriteCertificates(directory string) error { panic("unimplemented") }

// LoadTLS reads the files of WriteCertificates; it does not need the CA's key.
func LoadTLS(directory string) (*tls.Config, error) { panic("unimplemented") }

// Class selects a connection, so that large transfers never delay small messages.
type Class uint8

const (
	// Control carries Raft, metadata and scheduling messages.
	Control Class = iota
	// Data carries small blobs and scan pages.
	Data
	// Bulk carries chunks, in no particular order, over several connections.
	Bulk
)

// MaxMessageSize bounds an encoded request or response.
const MaxMessageSize = 64 << 20

// Empty is a message without fields.
type Empty struct{}

// Method is a typed remote procedure over vtprotobuf messages. The strings and
// bytes of a decoded message alias one buffer that belongs to the receiver.
// Concurrent calls to one peer share TLS records and system calls. A call to
// the transport's own ID bypasses the network.
type Method[Request, Response any] struct{}

func NewMethod[Request, Response any](name string, class Class) *Method[Request, Response] {
	panic("unimplemented")
}

// Call sends request and waits. It fails with Unreachable if ctx ends or the
// connection breaks or stays silent for 3 s. A slow handler does not break it.
func (m *Method[Request, Response]) Call(ctx context.Context, t *Transport, node NodeID, request *Request) (*Response, error) {
	panic("unimplemented")
}

// Start encodes and queues request without blocking. done runs exactly once and
// must not block. There is no timeout other than the failure of the connection.
func (m *Method[Request, Response]) Start(t *Transport, node NodeID, request *Request, done func(*Response, error)) {
	panic("unimplemented")
}

// Send queues a one-way message without blocking. The message may be lost.
func (m *Method[Request, Response]) Send(t *Transport, node NodeID, request *Request) error {
	panic("unimplemented")
}

// Handle runs handler concurrently for each request. ctx ends with the caller's deadline or the connection.
func (m *Method[Request, Response]) Handle(t *Transport, handler func(ctx context.Context, from NodeID, request *Request) (*Response, error)) {
	panic("unimplemented")
}

// HandleInline runs handler on the connection's reader, in arrival order. It must not block.
// It calls reply once, at any time and from any goroutine; for a one-way message reply does nothing.
func (m *Method[Request, Response]) HandleInline(t *Transport, handler func(from NodeID, request *Request, reply func(*Response, error))) {
	panic("unimplemented")
}
