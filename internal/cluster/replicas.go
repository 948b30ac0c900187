package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

var (
	inspectMethod = rpc.NewMethod[clusterpb.InspectRequest, clusterpb.HostReport]("cluster.Inspect", rpc.Control)
	promoteMethod = rpc.NewMethod[clusterpb.PromoteRequest, rpc.Empty]("cluster.Promote", rpc.Control)
)

const (
	// reconcileInterval separates the calls of ReconcileReplica between changes of the map.
	reconcileInterval = 500 * time.Millisecond
	// inspectTimeout bounds the wait for a node's report.
	inspectTimeout = 1500 * time.Millisecond
)

// ReconcileReplica starts, restarts or deletes this node's replica of a group, which is running unless that is nil.
// start must call host.StartGroup. release must make the owner stop using the running replica.
//
// An unassigned replica keeps running, also after a restart, until its group has removed it, because that change may need its vote.
func (m *Member) ReconcileReplica(ctx context.Context, host *consensus.Host, id consensus.GroupID, running *consensus.Group, start func() error, release func()) error {
	isMapFresh := m.isRegistered() // This precedes the read of the map.
	isAssigned := slices.Contains(m.GetTopology().GetReplicas(id), m.id)
	if running == nil {
		if isAssigned || host.HasGroup(id) {
			return start()
		}
		if isMapFresh {
			m.onceUnassigned.Store(id, nil)
		}
		return nil
	}
	switch status := running.GetStatus(); {
	case errors.Is(status.Failure, consensus.ErrResetRequired):
		// onceUnassigned stays, because the replica has acknowledged nothing of the epoch that supersedes it.
		release()
		if err := host.ResetGroup(id); err != nil {
			return err
		}
		return start()
	case status.Failure != nil:
		// The disk cannot record a deletion. The node's next start decides.
	case !isAssigned && isMapFresh && m.isExcludedByLeader(ctx, id):
		m.logger.Info("deleting an unassigned replica", "group", id)
		release()
		m.onceUnassigned.Store(id, nil)
		return host.RemoveGroup(id)
	case status.Leader == 0:
		// A replica that was removed while it was unreachable is not told.
		m.refreshes.joinNext()
	}
	return nil
}

// RunReconciler calls reconcile after each change of the map, and periodically, until ctx ends.
func (m *Member) RunReconciler(ctx context.Context, reconcile func() error) {
	var lastMessage string
	for ctx.Err() == nil {
		changed := m.WatchChanges()
		if err := reconcile(); err != nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			m.logger.Error("the node's replicas do not match the cluster map", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(reconcileInterval):
		}
	}
}

// isExcludedByLeader reports whether the leader has removed this node's replica, and its site no longer needs it.
func (m *Member) isExcludedByLeader(ctx context.Context, id consensus.GroupID) bool {
	topology := m.GetTopology()
	reports := m.InspectHosts(ctx, append(slices.DeleteFunc(slices.Clone(topology.GetReplicas(id)), m.transport.IsSuspect), m.id), nil)
	own := reports[m.id].FindReplica(uint32(id))
	siteNodes := slices.DeleteFunc(slices.Clone(topology.GetReplicas(id)), func(node rpc.NodeID) bool { return topology.GetNode(node).GetSite() != m.self.Site })
	excludesSelf := func(replica *clusterpb.ReplicaReport) bool {
		return !slices.Contains(slices.Concat(replica.Voters, replica.Learners), uint32(m.id))
	}
	for node, report := range reports {
		if leader := report.FindReplica(uint32(id)); own != nil && rpc.NodeID(leader.GetLeader()) == node {
			// The other sites can commit the removal alone. This replica may then have its site's only copy of confirmed entries.
			return excludesSelf(leader) && (len(siteNodes) == 0 || slices.ContainsFunc(siteNodes, func(siteNode rpc.NodeID) bool {
				replica := reports[siteNode].FindReplica(uint32(id))
				return replica.GetLeader() == leader.Leader && excludesSelf(replica) && replica.AppliedIndex >= min(own.LastIndex, leader.LastIndex)
			}))
		}
	}
	return false
}

// InspectHosts returns the reports of those metadata nodes that answer. It needs no quorum.
// Each first suspends its replicas of the listed groups; see consensus.Host.InspectGroups.
func (m *Member) InspectHosts(ctx context.Context, nodes []rpc.NodeID, suspended []consensus.GroupID) map[rpc.NodeID]*clusterpb.HostReport {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	request, reports := &clusterpb.InspectRequest{SuspendedGroups: rpc.ConvertIDs[uint32](suspended)}, map[rpc.NodeID]*clusterpb.HostReport{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if report, err := inspectMethod.Call(ctx, m.transport, node, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[node] = report
			}
		})
	}
	calls.Wait()
	return reports
}

// PromoteReplica calls consensus.Host.PromoteReplica on node.
func (m *Member) PromoteReplica(ctx context.Context, node rpc.NodeID, id consensus.GroupID, highestTerm uint64, commands ...[]byte) error {
	_, err := promoteMethod.Call(ctx, m.transport, node, &clusterpb.PromoteRequest{Group: uint32(id), HighestTerm: highestTerm, Commands: commands})
	return err
}

// serveHost registers the handlers of InspectHosts and PromoteReplica.
func (m *Member) serveHost(host *consensus.Host) {
	promoteMethod.Handle(m.transport, func(ctx context.Context, _ rpc.NodeID, request *clusterpb.PromoteRequest) (*rpc.Empty, error) {
		return &rpc.Empty{}, host.PromoteReplica(ctx, consensus.GroupID(request.Group), request.HighestTerm, request.Commands...)
	})
	inspectMethod.Handle(m.transport, func(ctx context.Context, _ rpc.NodeID, request *clusterpb.InspectRequest) (*clusterpb.HostReport, error) {
		inspections, err := host.InspectGroups(ctx, rpc.ConvertIDs[consensus.GroupID](request.SuspendedGroups))
		topology := m.GetTopology()
		report := &clusterpb.HostReport{TopologyVersion: topology.topologyVersion, DataSites: topology.GetDataSites()}
		report.HighestActiveVersion = m.transport.GetHighestActiveVersion()
		for id := range m.onceUnassigned.Range {
			report.OnceUnassignedGroups = append(report.OnceUnassignedGroups, uint32(id.(consensus.GroupID)))
		}
		for _, inspection := range inspections {
			replica := buildReplicaReport(&inspection)
			report.Replicas = append(report.Replicas, replica)
			if inspection.DiskStalled {
				report.DiskProblem = "the metadata disk is stalled"
			} else if replica.Failure != "" && !errors.Is(inspection.Failure, consensus.ErrResetRequired) {
				report.DiskProblem = replica.Failure
			}
		}
		if host.IsOutOfSpace() {
			report.DiskProblem = "the metadata disk is full"
		}
		return report, err
	})
}

func buildReplicaReport(state *consensus.Inspection) *clusterpb.ReplicaReport {
	report := &clusterpb.ReplicaReport{
		Group: uint32(state.Group), Leader: uint32(state.Leader), Term: state.Term, AppliedIndex: state.AppliedIndex,
		LastTerm: state.LastTerm, LastIndex: state.LastIndex, Recovering: state.Recovering, NeedsSnapshot: state.NeedsSnapshot,
		Voters: rpc.ConvertIDs[uint32](state.Voters), Learners: rpc.ConvertIDs[uint32](state.Learners), SilentSite: state.SilentSite,
		HashMismatch: state.HashMismatchIndex != 0 && state.HashMismatchIndex == state.StateHashIndex,
		DiscardCount: uint32(state.DiscardCount), DiscardReason: state.DiscardReason,
		Blocker: state.Blocker, HaltReason: state.HaltReason, MarkTerm: state.MarkTerm, IsBehindMark: state.IsBehindMark,
	}
	if state.Failure != nil {
		report.Failure = state.Failure.Error()
	}
	return report
}
