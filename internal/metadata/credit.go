package metadata

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// rowsPerCredit is the number of keys or copies whose row costs one credit to write or delete.
	rowsPerCredit = 4
	// resultBytesPerCredit charges a result with a short inline output 6 µs, and one with a stored output about twice that.
	// The bytes count before their compression. See journal/result-cost.md.
	resultBytesPerCredit = 640
	// stepCost is that of a step of a deletion.
	stepCost = 1024
)

// withBatchCost charges by the bytes, which the log, the rows and their compactions follow, and at most 1 for a result.
func withBatchCost(ctx context.Context, batch *metadatapb.ResultBatch) context.Context {
	return credit.WithWork(ctx, credit.Work{Class: credit.Job, Cost: uint32(min(len(batch.Results), batch.SizeVT()/resultBytesPerCredit))})
}

func withRowCost(ctx context.Context, class credit.Class, rowCount int) context.Context {
	return credit.WithWork(ctx, credit.Work{Class: class, Cost: uint32(rowCount / rowsPerCredit)})
}

// classifyProposal lets only a commit of results be refused. A scheduler repeats it without a limit, and other callers have timeouts.
func classifyProposal(request *metadatapb.ProposeRequest) credit.Work {
	work := credit.Work{Class: credit.Class(request.WorkClass), Cost: request.WorkCost}
	work.IsRefusable = work.MayWait() && slices.ContainsFunc(request.Command.GetMutations(), func(encoded []byte) bool {
		var mutation metadatapb.Mutation
		return mutation.UnmarshalVTUnsafe(encoded) == nil && mutation.GetCommitBatch() != nil
	})
	return work
}
