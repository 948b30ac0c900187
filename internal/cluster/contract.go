// Package cluster maintains membership, the cluster map, liveness and placement.
package cluster

import (
	"context"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ControlGroup holds the cluster map.
const ControlGroup consensus.GroupID = 0

// GetShardGroup returns the Raft group of a metadata shard.
func GetShardGroup(shard uint32) consensus.GroupID { return consensus.GroupID(shard + 1) }

// IntermediateBucketID is the bucket of jobs' intermediate outputs. No user can name it.
// It is in every Map, with generation 1. User buckets have larger IDs.
const IntermediateBucketID = 1

// Map is an immutable version of the control group's rows. Getters return nil for an
// absent row. Users and keys are present on gateways and schedulers only.
type Map struct{}

func (m *Map) GetVersion() uint64                                    { panic("unimplemented") }
func (m *Map) GetShardCount() uint32                                 { panic("unimplemented") }
func (m *Map) GetDataSites() []string                                { panic("unimplemented") }
func (m *Map) GetReplicas(group consensus.GroupID) []rpc.NodeID      { panic("unimplemented") }
func (m *Map) GetInitialVoters(group consensus.GroupID) []rpc.NodeID { panic("unimplemented") }
func (m *Map) GetNode(id rpc.NodeID) *clusterpb.Node                 { panic("unimplemented") }
func (m *Map) ListNodes(role clusterpb.Role) []*clusterpb.Node       { panic("unimplemented") } // ROLE_UNSPECIFIED lists all
func (m *Map) GetBucket(name string) *clusterpb.Bucket               { panic("unimplemented") }
func (m *Map) GetBucketByID(id uint64) *clusterpb.Bucket             { panic("unimplemented") }
func (m *Map) ListBuckets() []*clusterpb.Bucket                      { panic("unimplemented") }
func (m *Map) GetUser(id uint64) *clusterpb.User                     { panic("unimplemented") }
func (m *Map) ListUsers() []*clusterpb.User                          { panic("unimplemented") }
func (m *Map) GetAccessKey(id string) *clusterpb.AccessKey           { panic("unimplemented") }

// Permission is a kind of access to a bucket's keys.
type Permission uint8

const (
	PermissionRead Permission = iota
	PermissionWrite
)

// IsAllowed reports whether user has permission on every key that starts with prefix.
func (m *Map) IsAllowed(user *clusterpb.User, bucket *clusterpb.Bucket, prefix string, permission Permission) bool {
	panic("unimplemented")
}

// Member is a node's view of the cluster. It registers the node, sends its
// heartbeats, follows the map and keeps the transport's peer addresses current.
type Member struct{}

func (m *Member) GetTransport() *rpc.Transport { panic("unimplemented") }
func (m *Member) GetRouter() *consensus.Router { panic("unimplemented") }

// GetMap returns the cached map. Before the first contact it holds the static configuration only.
func (m *Member) GetMap() *Map { panic("unimplemented") }

// RefreshMap returns a map that includes every change confirmed before the call.
func (m *Member) RefreshMap(ctx context.Context) (*Map, error) { panic("unimplemented") }

// WatchChanges returns a channel that is closed at the next change of the map or of any node's liveness.
func (m *Member) WatchChanges() <-chan struct{} { panic("unimplemented") }

// IsLive reports whether the node's heartbeats arrive. It is a hint, never a basis for safety.
func (m *Member) IsLive(node rpc.NodeID) bool { panic("unimplemented") }

// IsSiteReachable reports whether this node's site exchanges status with site. It is a hint.
func (m *Member) IsSiteReachable(site string) bool { panic("unimplemented") }

// GetNodeStatus returns the node's last heartbeat, or nil.
func (m *Member) GetNodeStatus(node rpc.NodeID) *clusterpb.NodeStatus { panic("unimplemented") }

// AddStatusSource registers a function that fills in fields of each heartbeat.
func (m *Member) AddStatusSource(fill func(*clusterpb.NodeStatus)) { panic("unimplemented") }

// PlacementRequest describes the copies of one blob.
type PlacementRequest struct {
	Size          int64
	CopiesPerSite int
	// Chosen nodes already have, or will have, a copy. Exclude nodes have failed this write.
	Chosen, Exclude []rpc.NodeID
}

// ChooseNodes returns the nodes that complete request.Chosen to a full set of copies.
// It fails with SiteUnreachable or NoSpace, and a message that names the site.
func (m *Member) ChooseNodes(request PlacementRequest) ([]rpc.NodeID, error) { panic("unimplemented") }

// The mutations below are applied once, are durable in both sites, and are in GetMap on return.

// CreateBucket fails with Conflict if the name is taken.
func (m *Member) CreateBucket(ctx context.Context, name string, ownerID uint64) (*clusterpb.Bucket, error) {
	panic("unimplemented")
}

// BeginBucketDeletion sets deleting and returns the bucket. It fails with Absent if id does not exist.
func (m *Member) BeginBucketDeletion(ctx context.Context, id uint64) (*clusterpb.Bucket, error) {
	panic("unimplemented")
}

// FinishBucketDeletion removes the bucket. It fails with Conflict if generation has been superseded.
func (m *Member) FinishBucketDeletion(ctx context.Context, id, generation uint64) error {
	panic("unimplemented")
}

// CancelBucketDeletion clears deleting and increments the generation, if the bucket is still at generation.
func (m *Member) CancelBucketDeletion(ctx context.Context, id, generation uint64) error {
	panic("unimplemented")
}

// CreateUser creates a user with one access key. It fails with Conflict if the name is taken.
func (m *Member) CreateUser(ctx context.Context, name string, administrator bool) (*clusterpb.User, *clusterpb.AccessKey, error) {
	panic("unimplemented")
}
