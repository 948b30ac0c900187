// Package rpc carries calls between nodes over mutual TLS.
//
// A Transport keeps one outbound connection for each peer and Class (several
// for Bulk). Calls are multiplexed as frames; whatever has queued while one
// write was in progress goes out in the next, so concurrent calls share TLS
// records and system calls.
//
// There are no streams. Large transfers are pipelined calls with a window that
// the caller bounds, which leaves flow control with the code that owns the memory.
//
// Liveness is determined by pings, which the peer's reader answers ahead of its
// handlers, so a slow handler is never mistaken for a dead node.
package rpc

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// NodeID identifies a node. It is a hash of the node's name, and never zero.
type NodeID uint32

// ComputeNodeID returns the ID of the node with this name.
func ComputeNodeID(name string) NodeID {
	digest := sha256.Sum256([]byte(name))
	return NodeID(max(binary.BigEndian.Uint32(digest[:]), 1))
}

// ConvertIDs converts node or group IDs between their own type and the integers of protobuf and Raft.
func ConvertIDs[To, From ~uint32 | ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

// Peer is a node's identity and address.
type Peer struct {
	ID      NodeID
	Name    string
	Site    string
	Address string
	// IsControlPlane makes calls to the peer require the control plane's certificate. A greeting never sets it.
	IsControlPlane bool `json:"-"`
	// IsRemoved makes the peer's storage certificate permit only the methods of ForJoiningNodes. A greeting never sets it.
	IsRemoved bool `json:"-"`
}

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

// Config configures a Transport.
type Config struct {
	Self Peer
	// GetTLS returns the configuration for a new connection in either direction.
	GetTLS func() *tls.Config
	// Dial opens a TCP connection to a peer. The default dials peer.Address.
	Dial   func(ctx context.Context, peer Peer) (net.Conn, error)
	Logger *slog.Logger
	// UsesRawTCP passes each connection through rawtcp.Wrap.
	UsesRawTCP bool
}

// Transport is a node's server and its pool of client connections.
type Transport struct {
	config   Config
	ctx      context.Context
	cancel   context.CancelFunc
	peers    sync.Map // NodeID -> *peerState
	handlers sync.Map // method ID -> handler
	// outbound holds the connections that monitorConnections watches.
	outbound        sync.Map // *outboundConnection -> struct{}
	monitorWakeups  chan struct{}
	refusalWarnings rate.Sometimes
	history         atomic.Pointer[historyPeriod]
	identity        atomic.Pointer[Identity]
	clusterMismatch atomic.Pointer[error]
	peerVersion     atomic.Uint32
	slowNodes       atomic.Pointer[[]NodeID]

	// storageStreams holds the streams that monitorRevocations checks.
	storageStreams    sync.Map // *stream -> tls.ConnectionState
	revocationMonitor sync.Once

	cork cork

	work            chan func()
	idleWorkerCount atomic.Int32
}

// NewTransport returns a transport that can call its peers. Serve makes it callable.
func NewTransport(config Config) *Transport {
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
			return (&net.Dialer{Control: widenReceiveWindow}).DialContext(ctx, "tcp", peer.Address)
		}
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	t := &Transport{config: config, work: make(chan func()), monitorWakeups: make(chan struct{}, 1)}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	period := &historyPeriod{}
	period.ctx, period.cancel = context.WithCancel(context.Background())
	t.history.Store(period)
	t.SetIdentity(Identity{})
	t.refusalWarnings.Interval = refusalWarningInterval
	t.SetPeer(config.Self)
	go t.monitorConnections()
	return t
}

// Close closes the listeners and all connections, and fails the calls in progress.
func (t *Transport) Close() { t.cancel() }

// Self returns this node's identity.
func (t *Transport) Self() Peer { return t.config.Self }

// SetPeer records a peer's address for future connections.
func (t *Transport) SetPeer(peer Peer) {
	state := t.addPeer(peer)
	if previous := state.identity.Swap(&peer); peer.IsControlPlane && !previous.IsControlPlane {
		state.closeStorageConnections()
	}
}

// addPeer records a peer unless it is known, and returns its state.
func (t *Transport) addPeer(peer Peer) *peerState {
	if known := t.getPeerState(peer.ID); known != nil {
		return known
	}
	state := &peerState{transport: t}
	state.identity.Store(&peer)
	stored, _ := t.peers.LoadOrStore(peer.ID, state)
	return stored.(*peerState)
}

// GetPeer returns a peer that was given to SetPeer or has connected to this node.
func (t *Transport) GetPeer(id NodeID) (Peer, bool) {
	if state := t.getPeerState(id); state != nil {
		return *state.identity.Load(), true
	}
	return Peer{}, false
}

// ListPeers returns the IDs for which GetPeer succeeds.
func (t *Transport) ListPeers() (ids []NodeID) {
	for id := range t.peers.Range {
		ids = append(ids, id.(NodeID))
	}
	return ids
}

func (t *Transport) getPeerState(id NodeID) *peerState {
	if state, ok := t.peers.Load(id); ok {
		return state.(*peerState)
	}
	return nil
}

// IsSuspect reports whether the last connection to id failed, or id has been silent
// for about 250 ms after a send. Asking about a failed peer reconnects to it in the
// background, so a caller that avoids suspects still learns of their return.
func (t *Transport) IsSuspect(id NodeID) bool {
	state := t.getPeerState(id)
	return state != nil && state.isSuspect()
}

// HasFailed is IsSuspect without a short silence, which a busy link causes too.
func (t *Transport) HasFailed(id NodeID) bool {
	state := t.getPeerState(id)
	return state != nil && state.isSuspect() && state.failure.Load() != nil
}

// IsRefusing reports whether the last connection to the node was refused or closed by the other end, as when its process has ended.
func (t *Transport) IsRefusing(id NodeID) bool {
	state := t.getPeerState(id)
	if state == nil {
		return false
	}
	failure := state.failure.Load()
	return failure != nil && failure.isRefusal
}

// Connect opens the connection of this class in the background, if it is not open.
func (t *Transport) Connect(id NodeID, class Class) {
	_, _ = t.getConnection(id, class) // IsSuspect reports a failure.
}

func (t *Transport) getConnection(id NodeID, class Class) (*outboundConnection, error) {
	state := t.getPeerState(id)
	if state == nil {
		return nil, Errorf(Unreachable, "node %08x has no known address", uint32(id))
	}
	return state.getConnection(class)
}

// maxIdleWorkers bounds the goroutines that are kept for their grown stacks.
const maxIdleWorkers = 256

// runConcurrently runs task on an idle worker, or on a new one.
func (t *Transport) runConcurrently(task func()) {
	select {
	case t.work <- task:
	default:
		go t.runWorker(task)
	}
}

func (t *Transport) runWorker(task func()) {
	for task != nil {
		task()
		task = nil
		if t.idleWorkerCount.Add(1) <= maxIdleWorkers {
			select {
			case task = <-t.work:
			case <-t.ctx.Done():
			}
		}
		t.idleWorkerCount.Add(-1)
	}
}
