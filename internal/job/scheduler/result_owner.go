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
	isForeign := func(encoded []byte) bool {
		if !metadatapb.MayHaveProgress(encoded) {
			return false
		}
		result, err := decoder.DecodeResult(encoded)
		return err != nil || result.Progress != nil && result.Node != uint32(node)
	}
	return !slices.ContainsFunc(response.PlainResults, isForeign) &&
		!slices.ContainsFunc(response.Outcomes, func(outcome *jobpb.Outcome) bool { return isForeign(outcome.Result) })
}
