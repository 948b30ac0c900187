package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
)

const (
	// rowsPerCredit is the number of keys or copies whose row costs one credit to write or delete.
	rowsPerCredit = 4
	// resultBytesPerCredit charges a result with a short inline output 7 µs, and one with a stored output about twice that.
	resultBytesPerCredit = 512
	// stepCost is that of a step of a deletion.
	stepCost = 1024
	// scannedRowsPerCredit is the number of rows of a page that cost one credit. Only one replica reads them.
	scannedRowsPerCredit = 16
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

// classifyQuery lets the first page of a scan pass, because it is usually the only one.
func classifyQuery(query *metadatapb.Query) credit.Work {
	if len(query.Cursor) == 0 {
		return credit.Work{}
	}
	pageCost := min(cmp.Or(query.Limit, shard.MaxPageRowCount), shard.MaxPageRowCount) / scannedRowsPerCredit
	switch query.Operation.(type) {
	case *metadatapb.Query_ScanPin, *metadatapb.Query_MatchSelectors:
		return credit.Work{Class: credit.Input, Cost: pageCost}
	case *metadatapb.Query_ScanResults:
		return credit.Work{Class: credit.Job, Cost: pageCost}
	case *metadatapb.Query_ScanCopies, *metadatapb.Query_ScanGarbage, *metadatapb.Query_ScanTable:
		return credit.Work{Class: credit.Maintenance, Cost: pageCost}
	}
	return credit.Work{}
}
