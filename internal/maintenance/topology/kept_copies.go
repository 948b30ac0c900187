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

const (
	keptCopiesTimeout = 3 * time.Second
	salvageAdvice     = "run 'mobula admin salvage' and then 'mobula admin gc --delete-kept'"
)

// describeKeptCopiesOfNode adds a risk to the plan of a removal if the node has, or may have, copies that await salvage.
func (a *Administrator) describeKeptCopiesOfNode(ctx context.Context, d *departure, request *api.ChangeRequest) error {
	switch isLive := a.member.IsStoreLive(d.id); {
	case !d.node.HasRole(clusterpb.Role_ROLE_STORAGE):
	case !isLive && d.IsSalvagePending():
		AddDataLossRisk(d.plan, request, "node %q is down, and may have the only copies of writes that a recovery has undone; start it, %s", d.node.Name, salvageAdvice)
	case isLive && d.plan.CopyCount == 0 && (d.IsSalvagePending() || slices.Contains(d.GetDataSites(), d.node.Site)):
		hasKept, err := maintenance.HasKeptCopies(ctx, a.objects, d.id)
		if hasKept {
			AddDataLossRisk(d.plan, request, "node %q keeps copies that no record references, which may be writes that the metadata has lost; %s", d.node.Name, salvageAdvice)
		}
		return err
	}
	return nil
}

// describeKeptCopies adds a risk to plan if site has, or may have, copies that await salvage. A lost site must stay removable,
// so a pending salvage counts only if site has confirmed writes alone. Otherwise the other site has those copies too.
func (a *Administrator) describeKeptCopies(ctx context.Context, plan *api.ChangePlan, request *api.ChangeRequest, v View, site string) {
	if v.IsSalvagePending() && v.GetLastJoiningSite() != "" && v.GetLastJoiningSite() != site {
		AddDataLossRisk(plan, request, "site %q has confirmed writes alone, and may have the only copies of those that a recovery has undone; %s", site, salvageAdvice)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, keptCopiesTimeout)
	defer cancel()
	isLive := func(node *clusterpb.Node) bool {
		return node.Site == site && !isRemoved(node) && a.member.IsStoreLive(rpc.NodeID(node.Id))
	}
	var isFound atomic.Bool
	var checks sync.WaitGroup
	for _, node := range listStorageNodes(v.Map, isLive) {
		checks.Go(func() {
			if hasKept, _ := maintenance.HasKeptCopies(ctx, a.objects, node); hasKept {
				isFound.Store(true)
				cancel()
			}
		})
	}
	checks.Wait()
	if isFound.Load() {
		AddDataLossRisk(plan, request, "site %q keeps copies that no record references, which may be the only ones of writes that the metadata has lost; %s", site, salvageAdvice)
	}
}
