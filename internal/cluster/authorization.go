package cluster

import (
	"context"
	"regexp"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// IsControlPlane reports whether a node with these roles needs the control plane's certificate.
func IsControlPlane(roles []clusterpb.Role) bool {
	return slices.ContainsFunc(roles, func(role clusterpb.Role) bool { return role != clusterpb.Role_ROLE_STORAGE })
}

// IsControlPlane reports whether this node has the control plane's certificate.
func (m *Member) IsControlPlane() bool { return IsControlPlane(m.self.Roles) }

// stagedFilePattern matches JOB/STAGE/files/ID, and logs/JOB/ID for the log of a failed task.
var stagedFilePattern = regexp.MustCompile(`^[^/]+/[0-9]+/files/[^/-]+$|^logs/[^/]+/[^/]+$`)

// IsStagedFile reports whether a key is that of a file which a task has written. No other object is open to storage
// nodes.
func IsStagedFile(bucketID uint64, key string) bool {
	return IsIntermediateBucket(bucketID) && stagedFilePattern.MatchString(key)
}

// authorizeCursor keeps users, keys and grants from storage nodes.
func authorizeCursor(ctx context.Context, cursor *clusterpb.MapCursor) error {
	if cursor.GetWithCredentials() && !rpc.IsControlPlaneCaller(ctx) {
		return rpc.Errorf(rpc.Denied, "a storage node's certificate does not permit reading users and keys")
	}
	return nil
}

// authorizeCommand permits a storage node one command: to register itself with that role alone, under a name that
// is new or a storage node's.
func authorizeCommand(ctx context.Context, m *Map, from rpc.NodeID, command *clusterpb.Command) error {
	if rpc.IsControlPlaneCaller(ctx) {
		return nil
	}
	node := command.GetRegisterNode()
	if node == nil || len(command.InitialRows) > 0 || IsControlPlane(node.Roles) {
		return rpc.Errorf(rpc.Denied, "a storage node's certificate permits no change but its own registration")
	}
	if rpc.ComputeNodeID(node.Name) != from {
		return rpc.Errorf(rpc.Denied, "a storage node's certificate does not permit the registration of another node, %q",
			node.Name)
	}
	if existing := m.GetNode(from); existing != nil && !existing.HasRole(clusterpb.Role_ROLE_STORAGE) {
		return rpc.Errorf(rpc.Denied, "node %q has no storage role, so a storage node's certificate cannot take its name", existing.Name)
	}
	return nil
}
