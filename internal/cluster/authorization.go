package cluster

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// IsControlPlane reports whether a node with these roles needs the control plane's certificate.
func IsControlPlane(roles []clusterpb.Role) bool {
	return slices.ContainsFunc(roles, func(role clusterpb.Role) bool { return role != clusterpb.Role_ROLE_STORAGE })
}

// authorizeCursor keeps users, keys and grants from storage nodes.
func authorizeCursor(ctx context.Context, cursor *clusterpb.MapCursor) error {
	if cursor.GetWithCredentials() && !rpc.IsControlPlaneCaller(ctx) {
		return rpc.Errorf(rpc.Denied, "a storage node's certificate does not permit reading users and keys")
	}
	return nil
}

// authorizeCommand permits a storage node one command: to register with that role alone, under a name that is new or a storage node's.
func authorizeCommand(ctx context.Context, m *Map, command *clusterpb.Command) error {
	if rpc.IsControlPlaneCaller(ctx) {
		return nil
	}
	node := command.GetRegisterNode()
	if node == nil || len(command.InitialRows) > 0 || IsControlPlane(node.Roles) {
		return rpc.Errorf(rpc.Denied, "a storage node's certificate permits no change but its own registration")
	}
	if existing := m.GetNode(rpc.ComputeNodeID(node.Name)); existing != nil && !existing.HasRole(clusterpb.Role_ROLE_STORAGE) {
		return rpc.Errorf(rpc.Denied, "node %q has no storage role, so a storage node's certificate cannot take its name", existing.Name)
	}
	return nil
}
