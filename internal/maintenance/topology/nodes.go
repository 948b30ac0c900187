package topology

import (
	"context"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// maxInspectionCount bounds the inspections of one request. One slow reply or sync of a live node is no reason for a refusal.
const maxInspectionCount = 3

// verifyByteLimit bounds the bytes of a dead node whose other copies a forced removal reads within its request.
const verifyByteLimit = 1 << 30

// departure describes a node that is to be drained or removed.
type departure struct {
	View
	node       *clusterpb.Node
	id         rpc.NodeID
	isLive     bool
	references maintenance.References
	// otherByteCount is what other nodes of the site have yet to move to the same targets. Only a drain sets it.
	otherByteCount int64
	// change moves the node's replicas, except for strandedCount, which no other node of its site can take.
	change        *clusterpb.TopologyChange
	strandedCount int
	plan          *api.ChangePlan
}

func (a *Administrator) findNode(ctx context.Context, name string) (*clusterpb.Node, error) {
	clusterMap, err := a.objects.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	if node := clusterMap.GetNode(rpc.ComputeNodeID(name)); node != nil && node.Name == name {
		return node, nil
	}
	return nil, rpc.Errorf(rpc.Absent, "node %q does not exist", name)
}

// inspectDeparture verifies the other copies of a dead node's blobs if isForcedRemoval is set.
func (a *Administrator) inspectDeparture(ctx context.Context, name string, isForcedRemoval bool) (*departure, error) {
	node, err := a.findNode(ctx, name)
	if err != nil {
		return nil, err
	}
	d := &departure{View: View{Map: a.member.GetMap()}, node: node, id: rpc.NodeID(node.Id), plan: NewPlan()}
	d.isLive = a.member.IsLive(d.id)
	if node.HasRole(clusterpb.Role_ROLE_STORAGE) {
		var byteLimit int64
		if isForcedRemoval && !d.isLive {
			byteLimit = verifyByteLimit
		}
		if d.references, err = maintenance.CountReferences(ctx, a.objects, d.id, byteLimit); err != nil {
			return nil, err
		}
		d.plan.CopyCount, d.plan.ByteCount = d.references.CopyCount, d.references.ByteCount
	}
	for _, target := range a.listOtherTargets(d) {
		d.plan.FreeBytes += a.member.GetNodeStatus(target).GetFreeBytes()
	}
	if node.HasRole(clusterpb.Role_ROLE_METADATA) {
		for count := 1; ; count++ {
			d.View = ReadView(ctx, a.member, d.Map, nil)
			l := d.buildLayout(func(id rpc.NodeID) bool { return id == d.id })
			planned := planReplicas(l)
			d.change, d.plan.ReplicaCount = d.buildChange(planned), l.countReplicas()[d.id]
			d.strandedCount = (&layout{replicas: planned}).countReplicas()[d.id]
			mayRecover := slices.ContainsFunc(l.nodes, func(other metadataNode) bool {
				return other.site == node.Site && !other.leaving && !other.healthy && a.member.IsLive(other.id)
			})
			if d.strandedCount == 0 || !mayRecover || count == maxInspectionCount || wait.Sleep(ctx, stepInterval) != nil {
				break
			}
		}
	}
	return d, nil
}

func (a *Administrator) listOtherTargets(d *departure) []rpc.NodeID {
	return slices.DeleteFunc(listStorageTargets(a.member, d.Map, d.node.Site), func(id rpc.NodeID) bool { return id == d.id })
}

// listShortages says what the other nodes of the site cannot take over.
func (a *Administrator) listShortages(d *departure) (shortages []string) {
	if d.strandedCount > 0 {
		AppendFormatted(&shortages, "site %q has no other healthy metadata node for %d of the node's replicas", d.node.Site, d.strandedCount)
	}
	if !d.node.HasRole(clusterpb.Role_ROLE_STORAGE) || !slices.Contains(d.GetDataSites(), d.node.Site) {
		return shortages
	}
	if count, requiredCount := len(a.listOtherTargets(d)), d.countMaxCopiesPerSite(); count < requiredCount {
		AppendFormatted(&shortages, "site %q would have %d live and active storage nodes, and writes need %d", d.node.Site, count, requiredCount)
	}
	if uint64(d.plan.ByteCount) > d.plan.FreeBytes {
		AppendFormatted(&shortages, "the node's %s do not fit into the %s that are free on the other nodes of site %q",
			humanize.IBytes(uint64(d.plan.ByteCount)), humanize.IBytes(d.plan.FreeBytes), d.node.Site)
	} else if uint64(d.plan.ByteCount+d.otherByteCount) > d.plan.FreeBytes {
		AppendFormatted(&shortages, "the node's %s and the %s of the nodes that are already leaving do not fit into the %s that are free on the other nodes of site %q",
			humanize.IBytes(uint64(d.plan.ByteCount)), humanize.IBytes(uint64(d.otherByteCount)), humanize.IBytes(d.plan.FreeBytes), d.node.Site)
	}
	return shortages
}

// countOtherLeavingBytes scans the copies of the site's other draining nodes, unless all that they store would fit.
func (a *Administrator) countOtherLeavingBytes(ctx context.Context, d *departure) (byteCount int64, err error) {
	leaving := listStorageNodes(d.Map, func(node *clusterpb.Node) bool {
		return node.Site == d.node.Site && node.Id != d.node.Id && node.State == clusterpb.NodeState_NODE_STATE_DRAINING
	})
	var maxByteCount uint64
	for _, id := range leaving {
		if !a.member.IsStoreLive(id) {
			maxByteCount += d.plan.FreeBytes // Its usage is unknown.
		}
		maxByteCount += a.member.GetNodeStatus(id).GetStoredBytes()
	}
	if !d.node.HasRole(clusterpb.Role_ROLE_STORAGE) || uint64(d.plan.ByteCount)+maxByteCount < d.plan.FreeBytes {
		return 0, nil
	}
	for _, id := range leaving {
		references, err := maintenance.CountReferences(ctx, a.objects, id, 0)
		if err != nil {
			return 0, err
		}
		byteCount += references.ByteCount
	}
	return byteCount, nil
}

func (d *departure) describeMoves() {
	if d.plan.CopyCount > 0 {
		AppendFormatted(&d.plan.Actions, "move %d copies (%s) to other nodes of site %q, which have %s free",
			d.plan.CopyCount, humanize.IBytes(uint64(d.plan.ByteCount)), d.node.Site, humanize.IBytes(d.plan.FreeBytes))
	}
	if d.change != nil {
		d.plan.Actions = append(d.plan.Actions, d.describeChange(d.change)...)
	}
}

func (a *Administrator) setNodeState(ctx context.Context, id rpc.NodeID, state clusterpb.NodeState) error {
	return a.changeAndFence(ctx, func(ctx context.Context) error { return a.member.SetNodeState(ctx, id, state) })
}

// DrainNode makes a node take no new copy or replica, and give away those that it has. Force accepts that they do not fit.
func (a *Administrator) DrainNode(ctx context.Context, name string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	d, err := a.inspectDeparture(ctx, name, false)
	if err != nil {
		return nil, err
	}
	AppendFormatted(&d.plan.Actions, "place no new copy or replica on %s", name)
	d.describeMoves()
	if d.otherByteCount, err = a.countOtherLeavingBytes(ctx, d); err != nil {
		return nil, err
	}
	if shortages := a.listShortages(d); request.Force {
		d.plan.Warnings = append(d.plan.Warnings, shortages...)
	} else {
		d.plan.Problems = append(d.plan.Problems, shortages...)
	}
	checkNotRemoved(d.plan, d.node)
	return FinishPlan(d.plan, request, func() error { return a.setNodeState(ctx, d.id, clusterpb.NodeState_NODE_STATE_DRAINING) })
}

func checkNotRemoved(plan *api.ChangePlan, node *clusterpb.Node) {
	if node.State == clusterpb.NodeState_NODE_STATE_REMOVED {
		AppendFormatted(&plan.Problems, "node %q has been removed", node.Name)
	}
}

// UndrainNode returns a draining node to service.
func (a *Administrator) UndrainNode(ctx context.Context, name string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	node, err := a.findNode(ctx, name)
	if err != nil {
		return nil, err
	}
	plan := NewPlan()
	AppendFormatted(&plan.Actions, "place new copies and replicas on %s again", name)
	checkNotRemoved(plan, node)
	return FinishPlan(plan, request, func() error { return a.setNodeState(ctx, rpc.NodeID(node.Id), clusterpb.NodeState_NODE_STATE_ACTIVE) })
}

// planNodeRemoval refuses a node that holds a referenced copy or a replica, unless it is dead and the request has Force.
func (a *Administrator) planNodeRemoval(ctx context.Context, name string, request *api.ChangeRequest) (*departure, error) {
	d, err := a.inspectDeparture(ctx, name, request.Force)
	if err != nil {
		return nil, err
	}
	plan := d.plan
	AppendFormatted(&plan.Actions, "remove %s permanently; its name cannot join again", name)
	if d.node.State == clusterpb.NodeState_NODE_STATE_REMOVED {
		return d, nil
	}
	if d.node.HasRole(clusterpb.Role_ROLE_GATEWAY) {
		AppendFormatted(&plan.Actions, "stop searching the audit records of %s, which lie only in its data directory", name)
	}
	replicaCount := plan.ReplicaCount
	if report := d.Reports[d.id]; report != nil && report.DiskProblem == "" {
		// The node deletes a replica once its group has removed it.
		replicaCount = max(replicaCount, len(report.Replicas))
	}
	switch {
	case plan.CopyCount == 0 && replicaCount == 0:
	case d.isLive || d.Reports[d.id] != nil:
		AppendFormatted(&plan.Problems, "node %q is live and holds %d referenced copies and %d replicas; drain it and wait until it holds none", name, plan.CopyCount, replicaCount)
	case !request.Force:
		AppendFormatted(&plan.Problems, "node %q is down and holds %d referenced copies and %d replicas; wait until they are rebuilt, or force the removal", name, plan.CopyCount, replicaCount)
	default:
		if count := d.references.SoleCopyCount; count > 0 {
			AddDataLossRisk(plan, request, "%d of the node's copies have no other intact copy on a live node, and are lost with it; start the node if its disk is intact", count)
		}
		if count := d.references.UnreadCopyCount; count > 0 {
			AddDataLossRisk(plan, request, "the other copies of %d of the node's copies are present, but too large to verify now; drain the node, which rebuilds them at once, and remove it when it holds none", count)
		}
		d.describeMoves()
	}
	if err := a.describeKeptCopiesOfNode(ctx, d, request); err != nil {
		return nil, err
	}
	if shortages := a.listShortages(d); request.Force && d.strandedCount == 0 {
		plan.Warnings = append(plan.Warnings, shortages...)
	} else {
		plan.Problems = append(plan.Problems, shortages...)
	}
	return d, nil
}

// RemoveNode removes a node for good. The node stops when it learns of that.
func (a *Administrator) RemoveNode(ctx context.Context, name string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	d, err := a.planNodeRemoval(ctx, name, request)
	if err != nil {
		return nil, err
	}
	return FinishPlan(d.plan, request, func() error {
		if d.node.State == clusterpb.NodeState_NODE_STATE_REMOVED {
			return nil
		}
		// Only a count that follows the fence is final.
		if err := a.setNodeState(ctx, d.id, clusterpb.NodeState_NODE_STATE_DRAINING); err != nil {
			return err
		}
		fenced, err := a.planNodeRemoval(ctx, name, request)
		if err != nil {
			return err
		}
		_, err = FinishPlan(fenced.plan, request, func() error {
			if len(fenced.change.GetGroups()) > 0 {
				if err := applyChange(ctx, a.member, fenced.change); err != nil {
					return err
				}
			}
			return a.setNodeState(ctx, d.id, clusterpb.NodeState_NODE_STATE_REMOVED)
		})
		return err
	})
}
