package maintenance

// The shards that are moving copies share the cluster's repair bandwidth equally. A node that leads one of them asks
// all metadata nodes which shards are idle. A shard counts as busy unless a recent answer names it, so a lost message
// only lowers the rate. See journal/repair-budget.md.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// budgetInterval separates the polls, and bounds each.
const budgetInterval = time.Second

var listIdleShardsMethod = rpc.NewMethod[rpc.Empty, maintenancepb.ShardList]("maintenance.ListIdleShards", rpc.Control)

// repairBudget is one metadata node's view of the busy shards.
type repairBudget struct {
	member *cluster.Member
	// idleShardCount is that of the last poll. It is zero while all shards of this node are idle.
	idleShardCount atomic.Int64
}

func (b *repairBudget) countBusyShards() int64 {
	return max(int64(b.member.GetMap().GetShardCount())-b.idleShardCount.Load(), 1)
}

func (s *Service) shareRepairBudget(budget *repairBudget, workers []*shardWorker) {
	listIdleShardsMethod.Handle(budget.member.GetTransport(), func(context.Context, rpc.NodeID, *rpc.Empty) (*maintenancepb.ShardList, error) {
		list := &maintenancepb.ShardList{}
		for _, w := range workers {
			if w.isLeader() && w.transfers.isIdle() {
				list.IdleShards = append(list.IdleShards, w.shardID)
			}
		}
		return list, nil
	})
	s.runPeriodically("repair budget", fixInterval(budgetInterval), func(ctx context.Context) error {
		isBusy := slices.ContainsFunc(workers, func(w *shardWorker) bool { return !w.transfers.isIdle() })
		var count int64
		if isBusy && format.GetActive() >= format.Version5 {
			count = budget.countIdleShards(ctx)
		}
		budget.idleShardCount.Store(count)
		return nil
	})
}

func (b *repairBudget) countIdleShards(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, budgetInterval)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	isIdle := map[uint32]bool{}
	for _, node := range b.member.GetMap().ListNodes(clusterpb.Role_ROLE_METADATA) {
		calls.Go(func() {
			list, _ := listIdleShardsMethod.Call(ctx, b.member.GetTransport(), rpc.NodeID(node.Id), &rpc.Empty{}) // Its shards then count as busy.
			mutex.Lock()
			defer mutex.Unlock()
			for _, shardID := range list.GetIdleShards() {
				isIdle[shardID] = true
			}
		})
	}
	calls.Wait()
	return int64(len(isIdle))
}
