package scheduler

import (
	"slices"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// areResultsOfNode reports whether every ticket in response names node as its writer's. The shard
// takes that name from the scheduler, and would otherwise let an agent decide another node's write.
func areResultsOfNode(response *jobpb.ExchangeResponse, node rpc.NodeID) bool {
	var decoder metadatapb.ResultDecoder
	return !slices.ContainsFunc(response.Outcomes, func(outcome *jobpb.Outcome) bool {
		if !metadatapb.MayHaveProgress(outcome.Result) {
			return false
		}
		result, err := decoder.DecodeResult(outcome.Result)
		return err != nil || result.Progress != nil && result.Node != uint32(node)
	})
}
