package topology

// The shards' leaders and the joining site's nodes check its copies, and keep their own progress. The controller and the
// status only collect it. See journal/site-return.md.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// progressTimeout bounds the wait for the nodes' progress.
const progressTimeout = 2 * time.Second

// collectResponses calls nodes at once, and leaves out those that fail.
func collectResponses[Request, Response any](
	ctx context.Context, member *cluster.Member, nodes []rpc.NodeID, method *rpc.Method[Request, Response], request *Request,
) map[rpc.NodeID]*Response {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	responses := map[rpc.NodeID]*Response{}
	for _, node := range nodes {
		calls.Go(func() {
			if response, err := method.Call(ctx, member.GetTransport(), node, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses[node] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// readSiteScans returns the scans of the current return, by shard. Those of a shard without a leader may be of any generation.
func readSiteScans(ctx context.Context, member *cluster.Member, v View) map[uint32][]*maintenancepb.SiteScan {
	scans, hosts := map[uint32][]*maintenancepb.SiteScan{}, slices.Collect(maps.Keys(v.Reports))
	for _, list := range collectResponses(ctx, member, hosts, maintenance.ListSiteScansMethod, &rpc.Empty{}) {
		for _, scan := range list.Scans {
			leader := v.FindLeader(cluster.GetShardGroup(scan.Shard))
			generation, _ := consensus.SplitTerm(leader.GetTerm())
			if scan.JoinVersion == v.GetSiteJoinVersion() && (leader == nil || scan.Generation == generation) {
				scans[scan.Shard] = append(scans[scan.Shard], scan)
			}
		}
	}
	return scans
}

// readVerifications asks the nodes themselves, because a heartbeat may be that of a run before the loss of a disk.
func readVerifications(ctx context.Context, member *cluster.Member, v View) map[rpc.NodeID]*maintenancepb.VerificationStatus {
	nodes := listStorageNodes(v.Map, func(node *clusterpb.Node) bool {
		return node.Site == v.GetJoiningSite() && !isRemoved(node) && member.IsStoreLive(rpc.NodeID(node.Id))
	})
	request := &maintenancepb.VerificationRequest{JoinVersion: v.GetSiteJoinVersion(), GenerationSum: v.sumShardGenerations()}
	return collectResponses(ctx, member, nodes, maintenance.GetVerificationMethod, request)
}

// hasSiteCopies reports whether all shards are scanned, and no storage node of the joining site that a record names may
// lack a copy. Every group must have a leader in v.
func (c *Controller) hasSiteCopies(ctx context.Context, v View) (bool, error) {
	generationSum := v.sumShardGenerations()
	isComplete := func(node rpc.NodeID) bool {
		status := c.member.GetNodeStatus(node)
		return c.member.IsStoreLive(node) && !isReconciling(status, generationSum) && status.GetPendingRepairCount() == 0
	}
	if v.GetSiteJoinVersion() != 0 {
		scans := readSiteScans(ctx, c.member, v)
		for shardID := range v.GetShardCount() {
			if !slices.ContainsFunc(scans[shardID], (*maintenancepb.SiteScan).GetIsComplete) {
				return false, nil
			}
		}
		// These follow the scans, so they cover what a node has lost since a scan asked it.
		verifications := readVerifications(ctx, c.member, v)
		isComplete = func(node rpc.NodeID) bool { return verifications[node].GetIsComplete() }
	}
	// The first node that a record names decides, which spares the shards a query for each node.
	for _, node := range listStorageNodes(v.Map, func(node *clusterpb.Node) bool {
		return node.Site == v.GetJoiningSite() && !isComplete(rpc.NodeID(node.Id))
	}) {
		if counts, err := countReferencedCopies(ctx, c.objects.Metadata, []rpc.NodeID{node}, 1); len(counts) > 0 || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (a *Administrator) annotateSiteJoin(ctx context.Context, v View, site *api.SiteStatus) {
	site.Join = &api.SiteJoinStatus{UnverifiedNodes: []string{}, Blockers: []string{}}
	var blockers findings
	scans := readSiteScans(ctx, a.member, v)
	for shardID := range v.GetShardCount() {
		var recordCount, missingCount int64
		for _, scan := range scans[shardID] {
			recordCount, missingCount = max(recordCount, scan.RecordCount), max(missingCount, scan.MissingCount)
			if scan.Blocker != "" {
				blockers.add(scan.Blocker, FormatGroup(cluster.GetShardGroup(shardID)))
			}
		}
		site.Join.CheckedRecordCount += recordCount
		site.PendingRepairCount += uint64(missingCount)
		if slices.ContainsFunc(scans[shardID], (*maintenancepb.SiteScan).GetIsComplete) {
			site.Join.CheckedShardCount++
		}
	}
	for _, blocker := range blockers.descriptions {
		site.Join.Blockers = append(site.Join.Blockers, fmt.Sprintf("%s: %s", blocker, FormatNames(blockers.names[blocker])))
	}
	verifications := readVerifications(ctx, a.member, v)
	for _, node := range listStorageNodes(v.Map, func(node *clusterpb.Node) bool { return node.Site == site.Name && !isRemoved(node) }) {
		site.Join.VerifiedBytes += verifications[node].GetReadBytes()
		site.Join.TotalBytes += verifications[node].GetTotalBytes()
		if verifications[node].GetIsComplete() {
			site.Join.VerifiedNodeCount++
		} else {
			site.Join.UnverifiedNodes = append(site.Join.UnverifiedNodes, v.GetName(node))
		}
	}
}
