package topology

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/rpc"
)

const keptCopiesTimeout = 3 * time.Second

// hasKeptCopies reports whether a storage node of site has a copy that awaits salvage. It skips the nodes that do not answer, so that a lost site can be removed.
func (a *Administrator) hasKeptCopies(ctx context.Context, v view, site string) bool {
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
	return isFound.Load()
}
