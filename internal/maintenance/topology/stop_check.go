package topology

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// stopScanTimeout bounds the search for a blob that only unavailable nodes hold.
const stopScanTimeout = 30 * time.Second

// stop is the state of one check.
type stop struct {
	View
	*Administrator
	check    *api.StopCheck
	selected []rpc.NodeID
	// isUp holds the nodes that answer now, and are neither selected nor in maintenance.
	isUp map[rpc.NodeID]bool
}

// CheckStop counts the nodes in maintenance as stopped, also while they run.
func (a *Administrator) CheckStop(ctx context.Context, selection *api.NodeSelection) (*api.StopCheck, error) {
	s, err := a.inspectStop(ctx, *selection)
	if err != nil {
		return nil, err
	}
	return s.check, nil
}

func selectNodes(clusterMap *cluster.Map, selection api.NodeSelection) (ids []rpc.NodeID, err error) {
	if (len(selection.Nodes) == 0) == (selection.Rack == "") {
		return nil, rpc.Errorf(rpc.Invalid, "expected either nodes or a rack")
	}
	for _, name := range selection.Nodes {
		id := rpc.ComputeNodeID(name)
		if node := clusterMap.GetNode(id); node == nil || node.Name != name || isRemoved(node) {
			return nil, rpc.Errorf(rpc.Absent, "node %q does not exist", name)
		}
		ids = append(ids, id)
	}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if selection.Rack != "" && node.Rack == selection.Rack && !isRemoved(node) {
			ids = append(ids, rpc.NodeID(node.Id))
		}
	}
	if len(ids) == 0 {
		return nil, rpc.Errorf(rpc.Absent, "rack %q has no node", selection.Rack)
	}
	return slices.Compact(slices.Sorted(slices.Values(ids))), nil
}

func newStopCheck(clusterMap *cluster.Map, ids []rpc.NodeID) *api.StopCheck {
	check := &api.StopCheck{Nodes: []string{}, Problems: []string{}, Warnings: []string{}}
	for _, id := range ids {
		check.Nodes = append(check.Nodes, clusterMap.GetNode(id).Name)
	}
	slices.Sort(check.Nodes)
	return check
}

func (a *Administrator) inspectStop(ctx context.Context, selection api.NodeSelection) (*stop, error) {
	v, err := a.RefreshView(ctx)
	if err != nil {
		return nil, err
	}
	s := &stop{View: v, Administrator: a}
	if s.selected, err = selectNodes(v.Map, selection); err != nil {
		return nil, err
	}
	s.check = newStopCheck(v.Map, s.selected)
	s.findRemainingNodes(ctx)
	s.checkGroups()
	s.checkRoles()
	if err := s.findStrandedBlob(ctx); err != nil {
		s.check.Problems = append(s.check.Problems, err.Error())
	}
	return s, nil
}

func (s *stop) isStopping(id rpc.NodeID) bool {
	return s.GetNode(id).IsInMaintenance() || slices.Contains(s.selected, id)
}

// findRemainingNodes asks each storage node, since its heartbeats show a failure only after seconds.
func (s *stop) findRemainingNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	s.isUp = map[rpc.NodeID]bool{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, node := range s.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		id := rpc.NodeID(node.Id)
		if isRemoved(node) || s.isStopping(id) {
			continue
		}
		probes.Go(func() {
			isUp := s.member.IsLive(id)
			if isUp && node.HasRole(clusterpb.Role_ROLE_STORAGE) {
				_, err := s.objects.Blobs.CheckCopies(ctx, id, nil, false)
				isUp = err == nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			s.isUp[id] = isUp
		})
	}
	probes.Wait()
}

func (s *stop) checkGroups() {
	var found findings
	for _, group := range s.ListGroups() {
		leader, status := s.FindLeader(group), s.DescribeGroup(group)
		if leader == nil {
			found.add("no leader", status.Name)
			continue
		}
		var sites []string
		for _, replica := range status.Replicas {
			if id := rpc.ComputeNodeID(replica.Node); replica.State == api.ReplicaVoter && s.isUp[id] {
				sites = append(sites, s.GetNode(id).Site)
			}
		}
		if 2*len(sites) <= len(leader.Voters) {
			found.add("no majority of voters would remain", status.Name)
		}
		for _, site := range s.GetDataSites() {
			if !slices.Contains(sites, site) {
				found.add("no voter would remain in site "+site, status.Name)
			}
		}
	}
	for _, description := range found.descriptions {
		AppendFormatted(&s.check.Problems, "%s: %s", description, FormatNames(found.names[description]))
	}
}

func (s *stop) checkRoles() {
	hasRole := func(role clusterpb.Role, sites ...string) bool {
		return slices.ContainsFunc(s.ListNodes(role), func(node *clusterpb.Node) bool {
			return s.isUp[rpc.NodeID(node.Id)] && slices.Contains(sites, node.Site)
		})
	}
	sites, requiredCount := s.GetDataSites(), s.countMaxCopiesPerSite()
	for _, site := range sites {
		count := len(slices.DeleteFunc(listStorageTargets(s.member, s.Map, site), func(id rpc.NodeID) bool {
			return !s.isUp[id] || s.member.GetNodeStatus(id).GetFreeBytes() == 0
		}))
		if count < requiredCount {
			AppendFormatted(&s.check.Problems, "site %s would have %d storage nodes with free space, and writes need %d",
				site, count, requiredCount)
		}
		if !hasRole(clusterpb.Role_ROLE_GATEWAY, site) {
			AppendFormatted(&s.check.Warnings, "site %s would have no gateway, so its clients need another site's", site)
		}
	}
	if !hasRole(clusterpb.Role_ROLE_GATEWAY, addSite(sites, s.GetWitnessSite())...) {
		AppendFormatted(&s.check.Problems, "no gateway would remain")
	}
	if !hasRole(clusterpb.Role_ROLE_SCHEDULER, addSite(sites, s.GetWitnessSite())...) {
		AppendFormatted(&s.check.Warnings, "no scheduler would remain, so jobs would wait")
	}
}

// isCompleteHolder reports whether a storage node stays, and is known to have all its copies.
func (s *stop) isCompleteHolder(id rpc.NodeID, generationSum uint64) bool {
	status := s.member.GetNodeStatus(id)
	return s.isUp[id] && s.member.IsStoreLive(id) && !isReconciling(status, generationSum) && status.GetPendingRepairCount() == 0
}

// findStrandedBlob fails if a stopping node's blob has no copy on a complete holder.
// Such a blob has a copy on another node of each
// data site, so only the site with the fewest such copies is scanned.
func (s *stop) findStrandedBlob(ctx context.Context) error {
	generationSum := s.sumShardGenerations()
	isComplete := map[rpc.NodeID]bool{}
	for _, id := range listStorageNodes(s.Map, func(*clusterpb.Node) bool { return true }) {
		isComplete[id] = s.isCompleteHolder(id, generationSum)
	}
	listIncomplete := func(isSelected func(*clusterpb.Node) bool) (ids []rpc.NodeID, copyCount uint64) {
		ids = listStorageNodes(s.Map, func(node *clusterpb.Node) bool { return isSelected(node) && !isComplete[rpc.NodeID(node.Id)] })
		for _, id := range ids {
			copyCount += 1 + s.member.GetNodeStatus(id).GetCopyCount()
		}
		return ids, copyCount
	}
	// With one site, or while the other joins, a blob may lie anywhere.
	suspects, leastCount := listIncomplete(func(node *clusterpb.Node) bool { return s.isStopping(rpc.NodeID(node.Id)) })
	if !s.HasLoneSite() && s.GetJoiningSite() == "" {
		for _, site := range s.GetDataSites() {
			if ids, count := listIncomplete(func(node *clusterpb.Node) bool { return node.Site == site }); count < leastCount {
				suspects, leastCount = ids, count
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stopScanTimeout)
	defer cancel()
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxConcurrentIndexReads)
	for _, node := range suspects {
		for shardID := range s.GetShardCount() {
			scans.Go(func() error { return s.scanHolder(ctx, shardID, node, isComplete) })
		}
	}
	return scans.Wait()
}

func (s *stop) scanHolder(ctx context.Context, shardID uint32, node rpc.NodeID, isComplete map[rpc.NodeID]bool) error {
	for after := (*blobpb.WriteID)(nil); ; {
		records, err := s.objects.Metadata.ListCopies(ctx, shardID, node, after, sampledCopyCount)
		if err != nil {
			return fmt.Errorf("the copies of %s could not be checked: %w", s.GetName(node), err)
		}
		if len(records) == 0 {
			return nil
		}
		for _, record := range records {
			after = record.Copy.Id
			var holders []rpc.NodeID
			for _, stored := range record.Blob.Copies {
				holders = append(holders, rpc.NodeID(stored.Node))
			}
			hasCompleteHolder := slices.ContainsFunc(holders, func(id rpc.NodeID) bool { return isComplete[id] })
			if !hasCompleteHolder && slices.ContainsFunc(holders, s.isStopping) {
				var names []string
				for _, id := range holders {
					names = append(names, s.GetName(id))
				}
				return fmt.Errorf("an object is only on nodes that would be stopped, are down or have yet to check their copies: %s",
					FormatNames(names))
			}
		}
	}
}
