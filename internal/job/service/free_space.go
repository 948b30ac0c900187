package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// LowSpace describes a cluster with a data site that is over half full. Only there can intermediate outputs exceed the free space.
type LowSpace struct {
	// FreeBytes is the size of the objects that still fit. IntermediateBytes covers all users.
	FreeBytes, IntermediateBytes int64
	ReadAt                       time.Time
	byOwner                      map[uint64]object.OwnerUsage
}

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

// MeasureLowSpace returns nil, without a call, unless space is low.
func MeasureLowSpace(ctx context.Context, objects *object.Service) (*LowSpace, error) {
	clusterMap := objects.Member.GetMap()
	var freeSizes []int64
	for _, site := range clusterMap.GetDataSites() {
		if freeBytes, capacityBytes := sumSiteSpace(objects.Member, site); freeBytes < capacityBytes/2 {
			freeSizes = append(freeSizes, int64(freeBytes)/int64(clusterMap.CountCopiesPerSite(jobplan.SharedBucket.Id)))
		}
	}
	if len(freeSizes) == 0 {
		return nil, nil
	}
	byOwner, err := objects.GetUsageByOwner(ctx)
	if err != nil {
		return nil, err
	}
	space := &LowSpace{FreeBytes: slices.Min(freeSizes), ReadAt: time.Now(), byOwner: byOwner}
	for _, usage := range byOwner {
		space.IntermediateBytes += usage.IntermediateBytes
	}
	return space, nil
}

// ReclaimSpace deletes what ended jobs keep, until intermediate outputs take a quarter of the space that would be free without them.
// It starts with the user who has the most, and takes failure logs last.
func ReclaimSpace(ctx context.Context, objects *object.Service) error {
	space, err := MeasureLowSpace(ctx, objects)
	if space == nil {
		return err
	}
	excessBytes := (3*space.IntermediateBytes - space.FreeBytes) / 4
	userIDs := slices.SortedFunc(maps.Keys(space.byOwner), func(first, second uint64) int {
		return cmp.Compare(space.byOwner[second].IntermediateBytes, space.byOwner[first].IntermediateBytes)
	})
	for _, root := range []string{"", jobplan.LogsPrefix} {
		for _, userID := range userIDs {
			usage := space.byOwner[userID]
			if excessBytes <= 0 || usage.IntermediateBytes == 0 {
				continue
			}
			limit := usage.IntermediateBytes - excessBytes
			isSatisfied := func(usage object.OwnerUsage) bool { return usage.IntermediateBytes <= limit }
			if usage, err = evictOldestJobs(ctx, objects, userID, root, usage, isSatisfied); err != nil {
				return err
			}
			space.byOwner[userID], excessBytes = usage, usage.IntermediateBytes-limit
		}
	}
	return nil
}
