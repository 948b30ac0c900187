package topology

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
)

const keptCopiesTimeout = 3 * time.Second

// mayHaveOnlyKeptCopies reports whether site has confirmed writes alone, and a recovery may have undone some of them.
func (v view) mayHaveOnlyKeptCopies(site string) bool {
	return v.GetLastJoiningSite() != "" && v.GetLastJoiningSite() != site && v.sumShardGenerations() > 0
}

// describeKeptCopies adds a risk to plan if a storage node of site has a copy that awaits salvage. A lost site must stay removable,
// so a failed check counts only for a live node of a site that answers this gateway, and only if no other site may have those bytes.
func (a *Administrator) describeKeptCopies(ctx context.Context, plan *api.ChangePlan, request *api.ChangeRequest, v view, site string) {
	requiresResult := v.mayHaveOnlyKeptCopies(site) && slices.ContainsFunc(v.ListNodes(clusterpb.Role_ROLE_METADATA), func(node *clusterpb.Node) bool {
		return node.Site == site && v.isHealthy(rpc.NodeID(node.Id))
	})
	timeout := keptCopiesTimeout
	if requiresResult {
		timeout = holderCheckTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isLive := func(node *clusterpb.Node) bool {
		return node.Site == site && !isRemoved(node) && a.member.IsStoreLive(rpc.NodeID(node.Id))
	}
	var isFound, hasFailed atomic.Bool
	var checks sync.WaitGroup
	for _, node := range listStorageNodes(v.Map, isLive) {
		checks.Go(func() {
			if hasKept, err := maintenance.HasKeptCopies(ctx, a.objects, node); hasKept {
				isFound.Store(true)
				cancel()
			} else if err != nil && a.member.IsStoreLive(node) {
				hasFailed.Store(true)
			}
		})
	}
	checks.Wait()
	const description = "copies that no record references, which may be the only ones of writes that the metadata has lost"
	if isFound.Load() {
		addDataLossRisk(plan, request, "site %q keeps %s; run 'mobula admin salvage' and then 'mobula admin gc --delete-kept'", site, description)
	} else if requiresResult && hasFailed.Load() {
		addDataLossRisk(plan, request, "site %q could not be checked within %v for %s; none is at risk once 'mobula admin salvage' has succeeded; repeat the removal", site, timeout, description)
	}
}
