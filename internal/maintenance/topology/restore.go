package topology

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/rpc"
)

// listReplicas returns the replicas of group that answered.
func (v view) listReplicas(group consensus.GroupID) (replicas []survivor) {
	for id, report := range v.reports {
		if replica := report.FindReplica(uint32(group)); replica != nil {
			replicas = append(replicas, survivor{node: id, ReplicaReport: replica})
		}
	}
	slices.SortFunc(replicas, func(a, b survivor) int { return cmp.Compare(a.node, b.node) })
	return replicas
}

// describeStop says why a group does not serve, unless it only lacks a majority. isLost is set if it has lost committed entries.
func (v view) describeStop(group consensus.GroupID) (description string, isLost bool) {
	replicas, leader := v.listReplicas(group), v.findLeader(group)
	if leader != nil {
		replicas = []survivor{{ReplicaReport: leader}}
	}
	for _, replica := range replicas {
		if replica.HaltReason != "" {
			return fmt.Sprintf("metadata was lost or rolled back: %s, which the history lacks; run 'mobula admin restore'", replica.HaltReason), true
		}
		if !isLost && replica.Blocker != "" {
			description, isLost = replica.Blocker, replica.IsBehindMark
		}
	}
	return description, isLost
}

// chooseRestoreSource returns the most current replica that has a database, which may be empty.
func (v view) chooseRestoreSource(group consensus.GroupID) (source survivor, highestTerm uint64, err error) {
	replicas := v.listReplicas(group)
	for _, replica := range replicas {
		highestTerm = max(highestTerm, replica.Term, replica.MarkTerm)
	}
	if replicas = slices.DeleteFunc(replicas, func(s survivor) bool { return s.Failure != "" || s.NeedsSnapshot }); len(replicas) == 0 {
		return source, 0, rpc.Errorf(rpc.NotReady, "no replica of %s with a database answers", formatGroup(group))
	}
	return slices.MaxFunc(replicas, func(a, b survivor) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	}), highestTerm, nil
}

// IsControlGroupEmpty reports whether the cluster map has been lost from every replica, and with it all keys.
func (a *Administrator) IsControlGroupEmpty(ctx context.Context) bool {
	v := readView(ctx, a.member, a.member.GetTopology(), nil)
	_, isLost := v.describeStop(cluster.ControlGroup)
	return isLost && len(v.listSilentHosts(cluster.ControlGroup)) == 0 &&
		!slices.ContainsFunc(v.listReplicas(cluster.ControlGroup), func(s survivor) bool { return s.LastIndex > emptyLogIndex })
}

// listSilentHosts names the metadata nodes that did not answer, and that may have a replica of group.
func (v view) listSilentHosts(group consensus.GroupID) (names []string) {
	for _, id := range v.GetReplicas(group) {
		if v.reports[id] == nil {
			names = append(names, v.getName(id))
		}
	}
	return names
}

// RestoreMetadata continues each group that has lost entries from the state that it has, in a new epoch. It deletes no copy.
func (a *Administrator) RestoreMetadata(ctx context.Context, _ string, request *api.ChangeRequest) (*api.ChangePlan, error) {
	v, _ := a.refreshView(ctx) // The control group may be among the stopped ones.
	plan := newPlan()
	var groups []consensus.GroupID
	var silentHosts []string
	for _, group := range v.ListGroups() {
		if _, isLost := v.describeStop(group); !isLost {
			continue
		}
		groups, silentHosts = append(groups, group), append(silentHosts, v.listSilentHosts(group)...)
		switch source, _, err := v.chooseRestoreSource(group); {
		case err != nil:
			appendFormatted(&plan.Problems, "%v", err)
		case source.LastIndex <= emptyLogIndex:
			appendFormatted(&plan.Actions, "continue %s empty", formatGroup(group))
		default:
			appendFormatted(&plan.Actions, "continue %s from %s (index %d)", formatGroup(group), v.getName(source.node), source.LastIndex)
		}
	}
	if len(groups) == 0 {
		appendFormatted(&plan.Problems, "no Raft group has lost metadata")
	} else {
		appendFormatted(&plan.Warnings, "later writes and deletes are undone; their bytes stay on the storage nodes. If the current metadata disks still exist, start the nodes on them instead")
	}
	if slices.Sort(silentHosts); len(silentHosts) > 0 {
		findings := &plan.Problems
		if request.Force {
			findings = &plan.Warnings
		}
		appendFormatted(findings, "the replicas on %s do not answer and may be intact; start them, or force the restore if their disks are lost", strings.Join(slices.Compact(silentHosts), ", "))
	}
	return finishPlan(plan, request, func() error { return a.restoreGroups(ctx, v, groups) })
}

func (a *Administrator) restoreGroups(ctx context.Context, previewed view, groups []consensus.GroupID) error {
	v := readView(ctx, a.member, previewed.Map, groups)
	var promotions errgroup.Group
	for _, group := range groups {
		promotions.Go(func() error {
			source, highestTerm, err := v.chooseRestoreSource(group)
			if err != nil {
				return err
			}
			return a.member.PromoteReplica(ctx, source.node, group, highestTerm)
		})
	}
	if err := promotions.Wait(); err != nil {
		return err
	}
	clusterMap, err := a.member.RefreshMap(ctx)
	if err != nil {
		return err
	}
	// A restored shard has lost the later fences.
	return fenceShards(ctx, a.objects.Metadata, clusterMap)
}
