package topology

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// GetUpgradeStatus compares the nodes' binaries with the newest of them.
func (a *Administrator) GetUpgradeStatus(ctx context.Context) (*api.UpgradeStatus, error) {
	clusterMap, err := a.objects.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	status := &api.UpgradeStatus{ActiveVersion: max(clusterMap.GetActiveVersion(), format.OldestActive), PendingNodes: []string{}}
	status.TargetVersion = status.ActiveVersion
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if !isRemoved(node) {
			status.TargetVersion = max(status.TargetVersion, node.NewestVersion)
		}
	}
	for _, node := range clusterMap.ListNodesBelowVersion(status.TargetVersion) {
		status.PendingNodes = append(status.PendingNodes, node.Name)
	}
	slices.Sort(status.PendingNodes)
	return status, nil
}

// FinalizeUpgrade activates the target version. It changes nothing if that is active.
func (a *Administrator) FinalizeUpgrade(ctx context.Context, request *api.FinalizeRequest) (*api.UpgradeStatus, error) {
	status, err := a.GetUpgradeStatus(ctx)
	if err != nil || status.ActiveVersion == status.TargetVersion {
		return status, err
	}
	finalization := &clusterpb.Finalization{Version: status.TargetVersion}
	for _, name := range status.PendingNodes {
		id := rpc.ComputeNodeID(name)
		if !request.Force || a.member.IsLive(id) {
			return nil, rpc.Errorf(rpc.Conflict, "nodes lack version %d: %s; upgrade them, or pass --force if they are down",
				status.TargetVersion, FormatNames(status.PendingNodes))
		}
		finalization.IgnoredNodes = append(finalization.IgnoredNodes, uint32(id))
	}
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	status.ActiveVersion = status.TargetVersion
	return status, a.member.FinalizeUpgrade(ctx, finalization)
}
