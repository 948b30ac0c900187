package recovery

// Replicas on nodes of format version 4 confirm writes behind a rollback's fence, and record no announcement. If they are a
// majority, they would resume after a crash of the node that has installed the backup. So the rollback halts such a shard
// through its log, which only a new epoch ends.

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// hasVersion4 also holds for a silent node.
func (r *restoration) hasVersion4(node rpc.NodeID) bool {
	return r.Reports[node].GetHighestActiveVersion() == 0
}

// needsHalt follows the fences.
func (r *restoration) needsHalt(group consensus.GroupID) bool {
	if !r.isRollback || format.GetActive() >= format.Version5 ||
		!slices.ContainsFunc(r.fence.fencedShards, func(shardID uint32) bool { return cluster.GetShardGroup(shardID) == group }) {
		return false
	}
	replicas := r.GetReplicas(group)
	earlier := slices.DeleteFunc(slices.Clone(replicas), func(id rpc.NodeID) bool { return !r.hasVersion4(id) })
	return 2*len(earlier) > len(replicas)
}

// haltShards returns once the leader of each group that needsHalt has applied its halt.
func (s *Service) haltShards(ctx context.Context, r *restoration) error {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	for {
		v := topology.ReadView(ctx, s.member, r.Map, nil)
		running := slices.DeleteFunc(slices.Clone(r.groups), func(group consensus.GroupID) bool {
			return !r.needsHalt(group) || v.FindLeader(group).GetHaltReason() != ""
		})
		if len(running) == 0 {
			return nil
		}
		for _, group := range running {
			if leader := v.FindLeader(group); leader != nil {
				// Another command may have repeated or ended the rollback while this gateway was paused.
				shardID, _ := cluster.GetShard(group)
				stateCtx, cancel := context.WithTimeout(ctx, topology.QuorumTimeout)
				state, err := s.objects.Metadata.GetRecoveryState(stateCtx, shardID)
				if cancel(); err != nil {
					continue // The shard may have halted since v.
				} else if !slices.Contains(state.LockFences, r.fence.id) {
					return errRollbackSuperseded
				}
				report := consensus.NewHaltingReport(group, leader.Term, s.member.GetTransport().Self().Name+", which runs a rollback,", v.GetDataSites()[0])
				_, _ = consensus.MarksMethod.Call(ctx, s.member.GetTransport(), rpc.NodeID(leader.Leader), report) // It is always refused.
			}
		}
		if wait.Sleep(ctx, settlingInterval) != nil {
			return rpc.Errorf(rpc.NotReady, "%s has not stopped its writes for the rollback", topology.FormatGroup(running[0]))
		}
	}
}
