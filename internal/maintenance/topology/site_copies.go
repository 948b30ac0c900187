package topology

// What the plans and the status say about the copies while one data site is removed.

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
)

// copyTotals is a number of copies and their size.
type copyTotals struct{ copyCount, byteCount int64 }

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

// sumStoredCopies adds up the last heartbeats of a site's storage nodes. It leaves out the garbage in backlog, which
// may be nil, at the mean size of each node's copies.
func (a *Administrator) sumStoredCopies(v View, site string, includesDownNodes bool,
	backlog map[rpc.NodeID]maintenance.Backlog,
) (totals copyTotals) {
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_STORAGE) {
		if id := rpc.NodeID(node.Id); node.Site == site && (includesDownNodes || a.member.IsStoreLive(id)) {
			status := a.member.GetNodeStatus(id)
			storedCount := int64(status.GetCopyCount())
			linkedCount := max(storedCount-backlog[id].GarbageCount, 0)
			totals.copyCount += linkedCount
			totals.byteCount += int64(float64(status.GetStoredBytes()) * float64(linkedCount) / float64(max(storedCount, 1)))
		}
	}
	return totals
}

// sumSingleCopies counts the blobs with one copy in the lone site. isComplete is false until the leader of each
// shard has scanned it.
func (a *Administrator) sumSingleCopies(v View) (totals copyTotals, isComplete bool) {
	var shardCount uint32
	for _, node := range v.ListNodes(clusterpb.Role_ROLE_METADATA) {
		if id := rpc.NodeID(node.Id); a.member.IsLive(id) {
			counts := a.member.GetNodeStatus(id).GetSingleCopies()
			shardCount += counts.GetScannedShardCount()
			totals.copyCount += counts.GetBlobCount()
			totals.byteCount += counts.GetByteCount()
		}
	}
	return totals, v.HasLoneSite() && shardCount >= v.GetShardCount()
}

// estimateSingleCopies returns an upper bound while the shards have not been counted.
func (a *Administrator) estimateSingleCopies(v View, site string) copyTotals {
	if totals, isComplete := a.sumSingleCopies(v); isComplete {
		return totals
	}
	return a.sumStoredCopies(v, site, true, nil)
}

func (a *Administrator) annotateSingleCopies(v View, status *api.ClusterStatus) {
	if v.HasLoneSite() {
		totals, isComplete := a.sumSingleCopies(v)
		status.SingleCopyCount, status.SingleCopyBytes = totals.copyCount, totals.byteCount
		status.MoreMayHaveSingleCopy, status.RemovalIsTemporary = !isComplete, v.IsRemovalTemporary()
	}
}

func findSingleCopyProblems(status *api.ClusterStatus, degraded *findings) {
	description := fmt.Sprintf("objects with one copy outside the removed site, as second copies stop at %d%% full",
		cluster.ExtraCopyFillPercent)
	if status.RemovalIsTemporary {
		description = "objects with one copy outside the removed site, as the removal is temporary"
	}
	if status.MoreMayHaveSingleCopy {
		degraded.add("objects may have one copy outside the removed site",
			"those from before the removal, whose scan has not ended")
	} else if status.SingleCopyCount > 0 {
		degraded.add(description, fmt.Sprintf("%d (%s)", status.SingleCopyCount, formatBytes(status.SingleCopyBytes)))
	}
}

// describeSecondCopies adds what the removal of removedSite does to the existing objects.
func (a *Administrator) describeSecondCopies(plan *api.ChangePlan, v View, removedSite, site string, isTemporary bool) {
	AppendFormatted(&plan.Actions, "keep the copies in site %q, for 'mobula admin site add'", removedSite)
	AppendFormatted(&plan.Warnings, "until site %q is added again, the loss of site %q loses data", removedSite, site)
	var spaceBytes int64
	for _, id := range listStorageTargets(a.member, v.Map, site) {
		plan.FreeBytes += a.member.GetNodeStatus(id).GetFreeBytes()
		spaceBytes += cluster.ComputeExtraCopySpace(a.member.GetNodeStatus(id))
	}
	single := a.estimateSingleCopies(v, site)
	if isTemporary {
		AppendFormatted(&plan.Warnings, "about %d objects (%s) keep one copy in site %q, and are unreadable while its node is down",
			single.copyCount, formatBytes(single.byteCount), site)
		return
	}
	plan.CopyCount, plan.ByteCount = single.copyCount, single.byteCount
	if single.byteCount > spaceBytes {
		plan.CopyCount = int64(float64(single.copyCount) * float64(spaceBytes) / float64(single.byteCount))
		plan.ByteCount = spaceBytes
		AppendFormatted(&plan.Warnings, "second copies stop at %d%% full, so about %s of %s keep one copy in site %q; add storage nodes",
			cluster.ExtraCopyFillPercent, formatBytes(single.byteCount-spaceBytes), formatBytes(single.byteCount), site)
	}
	AppendFormatted(&plan.Actions, "make about %d copies (%s) in site %q, which has %s free",
		plan.CopyCount, formatBytes(plan.ByteCount), site, formatBytes(int64(plan.FreeBytes)))
}

// describeSiteReturn adds what site has to receive from loneSite.
func (a *Administrator) describeSiteReturn(ctx context.Context, plan *api.ChangePlan, v View, site, loneSite string) {
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	backlog, _ := maintenance.GetBacklog(ctx, a.objects) // Without it, garbage counts as copies.
	stored, retained := a.sumStoredCopies(v, loneSite, true, backlog), a.sumStoredCopies(v, site, false, backlog)
	single, isCounted := a.sumSingleCopies(v)
	precision := "about"
	if !isCounted {
		single, precision = stored, "at most"
	}
	// All blobs but the single ones are stored twice.
	plan.CopyCount = max((stored.copyCount+single.copyCount)/loneSiteCopyCount-retained.copyCount, 0)
	plan.ByteCount = max((stored.byteCount+single.byteCount)/loneSiteCopyCount-retained.byteCount, 0)
	for _, id := range listStorageTargets(a.member, v.Map, site) {
		plan.FreeBytes += a.member.GetNodeStatus(id).GetFreeBytes()
	}
	size, free := formatBytes(plan.ByteCount), formatBytes(int64(plan.FreeBytes))
	AppendFormatted(&plan.Actions, "verify and keep the %d copies (%s) that site %q holds", retained.copyCount, formatBytes(retained.byteCount), site)
	AppendFormatted(&plan.Actions, "make %s %d copies (%s) in site %q, which has %s free",
		precision, plan.CopyCount, size, site, free)
	if uint64(plan.ByteCount) > plan.FreeBytes {
		AppendFormatted(&plan.Warnings, "site %q needs %s %s and has %s free; add storage nodes", site, precision, size, free)
	}
	downNodes := listStorageNodes(v.Map, func(node *clusterpb.Node) bool {
		return node.Site == site && isActive(node) && !a.member.IsStoreLive(rpc.NodeID(node.Id))
	})
	if len(downNodes) > 0 {
		AppendFormatted(&plan.Warnings, "%d storage nodes of site %q are down, and their copies are made again after the repair delay; "+
			"start them first, or drain them if they are lost", len(downNodes), site)
	}
}
