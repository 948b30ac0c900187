// Package consensus hosts Raft groups. It knows nothing of objects.
package consensus

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/rpc"
)

// GroupID identifies a Raft group.
type GroupID uint32

// ReservedKeyPrefix starts the keys that this package stores in a group's database.
const ReservedKeyPrefix = 0x00

// StateMachine is the deterministic state of one replica. All of it is in the group's database.
type StateMachine interface {
	// Load rebuilds in-memory state at start and after a snapshot was installed.
	// No Apply or View runs during Load.
	Load(reader pebble.Reader) error
	// Apply executes one command. The commands of one log entry share index. batch is
	// indexed, and is committed atomically with the applied index. An error means that
	// the local database is damaged: the replica is discarded and rebuilt.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result []byte, err error)
	// Publish runs after a batch is committed, and before its proposers and readers resume.
	Publish(appliedIndex uint64)
}

// Config configures a Host.
type Config struct {
	FS        vfs.FS
	Directory string
	Transport *rpc.Transport
	// DataSites returns the sites whose acknowledgement AllSites requires, and that hold leaders.
	DataSites func() []string
	Logger    *slog.Logger
}

// Host runs a node's replicas over one write-ahead log and one message stream for each peer.
type Host struct{}

func OpenHost(config Config) (*Host, error) { panic("unimplemented") }
func (h *Host) Close() error                { panic("unimplemented") }

// GroupConfig configures one replica.
type GroupConfig struct {
	ID GroupID
	// InitialVoters is the membership at the creation of the cluster. It never changes,
	// and a replica that is added later is not in it.
	InitialVoters []rpc.NodeID
	// GetReplicas returns the membership according to the cluster map.
	GetReplicas  func() []rpc.NodeID
	StateMachine StateMachine
}

// StartGroup starts a replica, whatever the state of its disk, and returns without waiting for peers.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) { panic("unimplemented") }

// Durability is the condition under which a proposal is confirmed.
type Durability uint8

const (
	// AllSites requires a majority that includes a replica of each data site.
	AllSites Durability = iota
	// Majority requires a Raft majority. It is for the system's own bookkeeping.
	Majority
)

// Group is the local replica of a Raft group. Every method works on any replica.
type Group struct{}

// Propose replicates command and returns the result of its local Apply. Concurrent proposals
// share log entries. After an error (NoMajority, SiteUnreachable, Overloaded, NotReady) the
// command may still be applied. A command may be applied twice, so it must be idempotent.
func (g *Group) Propose(ctx context.Context, command []byte, durability Durability) ([]byte, error) {
	panic("unimplemented")
}

// Read calls view with state that includes every command committed before the call.
// An iterator is consistent in itself; view takes a snapshot if it needs more.
func (g *Group) Read(ctx context.Context, view func(database *pebble.DB) error) error {
	panic("unimplemented")
}

// View calls view with the local state once it includes minimumIndex. It needs no quorum.
func (g *Group) View(ctx context.Context, minimumIndex uint64, view func(database *pebble.DB) error) error {
	panic("unimplemented")
}

// Status describes a replica.
type Status struct {
	Leader       rpc.NodeID
	Term         uint64
	AppliedIndex uint64
	// Recovering is set while the replica neither votes nor answers.
	Recovering bool
	Voters     []rpc.NodeID
}

func (g *Group) GetStatus() Status { panic("unimplemented") }

// Router chooses the replica for a client's request.
type Router struct{}

func NewRouter(transport *rpc.Transport, getReplicas func(GroupID) []rpc.NodeID) *Router {
	panic("unimplemented")
}

// Route runs an idempotent attempt against the group's replicas, nearest first, until one returns
// something other than a transient error or ctx ends. A slow attempt is hedged, so attempts may
// overlap. If ctx ends, the error is the one that best names the cause.
func Route[Response any](ctx context.Context, router *Router, group GroupID, attempt func(ctx context.Context, replica rpc.NodeID) (Response, error)) (Response, error) {
	panic("unimplemented")
}
