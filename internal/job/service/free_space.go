package service

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// sumSiteSpace adds the last reports of the site's nodes, live or not. A node that has not reported counts as the largest one, and as empty.
func sumSiteSpace(member *cluster.Member, site string) (freeBytes, capacityBytes uint64) {
	var largestBytes, unknownCount uint64
	for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		if node.Site != site || node.State != clusterpb.NodeState_NODE_STATE_ACTIVE {
			continue
		}
		if status := member.GetNodeStatus(rpc.NodeID(node.Id)); status.GetCapacityBytes() == 0 {
			unknownCount++
		} else {
			freeBytes, capacityBytes, largestBytes = freeBytes+status.FreeBytes, capacityBytes+status.CapacityBytes, max(largestBytes, status.CapacityBytes)
		}
	}
	return freeBytes + unknownCount*largestBytes, capacityBytes + unknownCount*largestBytes
}

// ReclaimSpace deletes what ended jobs keep, until intermediate outputs take a quarter of the space that would be free
// without them. It starts with the user who has the most, and takes failure logs last. It makes no call unless a data
// site is over half full.
func ReclaimSpace(ctx context.Context, objects *object.Service) error {
	clusterMap := objects.Member.GetMap()
	var freeSizes []int64
	for _, site := range clusterMap.GetDataSites() {
		if freeBytes, capacityBytes := sumSiteSpace(objects.Member, site); freeBytes < capacityBytes/2 {
			freeSizes = append(freeSizes, int64(freeBytes)/int64(clusterMap.CountCopiesPerSite(jobplan.SharedBucket.Id)))
		}
	}
	if len(freeSizes) == 0 {
		return nil
	}
	byOwner, err := objects.GetUsageByOwner(ctx)
	if err != nil {
		return err
	}
	var intermediateBytes int64
	for _, usage := range byOwner {
		intermediateBytes += usage.IntermediateBytes
	}
	excessBytes := (3*intermediateBytes - slices.Min(freeSizes)) / 4
	userIDs := slices.SortedFunc(maps.Keys(byOwner), func(first, second uint64) int {
		return cmp.Compare(byOwner[second].IntermediateBytes, byOwner[first].IntermediateBytes)
	})
	for _, root := range []string{"", jobplan.LogsPrefix} {
		for _, userID := range userIDs {
			usage := byOwner[userID]
			if excessBytes <= 0 || usage.IntermediateBytes == 0 {
				continue
			}
			limit := usage.IntermediateBytes - excessBytes
			isSatisfied := func(usage object.OwnerUsage) bool { return usage.IntermediateBytes <= limit }
			if usage, err = evictOldestJobs(ctx, objects, userID, root, usage, isSatisfied); err != nil {
				return err
			}
			byOwner[userID], excessBytes = usage, usage.IntermediateBytes-limit
		}
	}
	return nil
}
