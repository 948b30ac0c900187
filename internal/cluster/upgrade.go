package cluster

// Nodes of two adjacent releases serve together while all write the earlier format. See journal/rolling-upgrades.md.

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

// GetActiveVersion returns the last finalized format version, or 0.
func (m *Map) GetActiveVersion() uint32 { return m.settings.GetActiveVersion() }

// ListNodesBelowVersion returns the nodes whose last start had a binary without version.
func (m *Map) ListNodesBelowVersion(version uint32) []*clusterpb.Node {
	return slices.DeleteFunc(slices.Clone(m.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED)), func(node *clusterpb.Node) bool {
		return node.NewestVersion >= version || node.State == clusterpb.NodeState_NODE_STATE_REMOVED
	})
}

func (m *Map) checkVersion(node *clusterpb.Node) error {
	if max(node.NewestVersion, format.Version4) < m.GetActiveVersion() {
		return rpc.Errorf(rpc.Conflict, "the cluster has been finalized at version %d, and the binary of node %q has version %d",
			m.GetActiveVersion(), node.Name, node.NewestVersion)
	}
	return nil
}

// FinalizeUpgrade makes all nodes write a later format version. No earlier binary can join afterwards.
func (m *Member) FinalizeUpgrade(ctx context.Context, request *clusterpb.Finalization) error {
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_FinalizeUpgrade{FinalizeUpgrade: request}})
}

func finalizeUpgrade(m *Map, request *clusterpb.Finalization) ([]*clusterpb.Row, error) {
	if request.Version <= m.GetActiveVersion() {
		return nil, nil
	}
	for _, node := range m.ListNodesBelowVersion(request.Version) {
		if !slices.Contains(request.IgnoredNodes, node.Id) {
			return nil, rpc.Errorf(rpc.Conflict, "node %q has not started with a binary of version %d", node.Name, request.Version)
		}
	}
	settings := proto.CloneOf(m.settings)
	settings.ActiveVersion = request.Version
	return []*clusterpb.Row{newSettingsRow(settings)}, nil
}

// hasUnknownOperation reports whether command comes from a later release. A replica of that release applies it, so
// another must stop at it: a rejection would be a divergence.
func hasUnknownOperation(command *clusterpb.Command) bool {
	if change := command.GetChangeAccess(); change != nil {
		return change.Operation == nil && len(change.ProtoReflect().GetUnknown()) > 0
	}
	return command.Operation == nil && len(command.ProtoReflect().GetUnknown()) > 0
}
