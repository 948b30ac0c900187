package shard

// Lookups, listings and reads of a job wait only for the unapplied entries that name one of their keys. A resolution
// names none: the write that it decides is already pending, and FindBlockers makes them wait for that.

import (
	"cmp"
	"encoding/binary"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func makeObjectSpan(bucketID uint64, key string) consensus.Span {
	return consensus.NewKeySpan(makeKey(tableObject, bucketID, key))
}

func makePrefixSpan(bucketID uint64, prefix string) consensus.Span {
	start := makeKey(tableObject, bucketID, prefix)
	return consensus.Span{Start: start, End: computePrefixEnd(start)}
}

// makeBlobSpan stands for a blob's list of copies, which only the lookups that return the blob depend on.
func makeBlobSpan(stored *blobpb.Blob) consensus.Span {
	return consensus.NewKeySpan(binary.BigEndian.AppendUint64(makeKey(tableCopy, stored.GetId().GetWriter(), ""), stored.GetId().GetSequence()))
}

// makeJobSpan stands for a job's record.
func makeJobSpan(id string) consensus.Span { return consensus.NewKeySpan(makeNameKey(tableJob, id)) }

// makeCountSpan stands for a job's counts of results.
func makeCountSpan(id string) consensus.Span {
	return consensus.NewKeySpan(makeNameKey(tableJobState, id))
}

// appendLinkSpans covers the files and their staged objects. The summary of format version 4 names neither, and so covers everything.
func appendLinkSpans(spans []consensus.Span, bucketID uint64, batch *metadatapb.FileBatch) []consensus.Span {
	if batch.GetStagingPrefix() == "" {
		return append(spans, consensus.Span{})
	}
	prefix := batch.KeyPrefix
	if len(batch.Files) > 0 {
		prefix = metadatapb.FindKeyPrefix(batch.Files)
	}
	return append(spans, makePrefixSpan(bucketID, string(prefix)), makePrefixSpan(batch.StagingBucketId, batch.StagingPrefix))
}

// AppendWrittenSpans implements consensus.SpanLister.
func (*Machine) AppendWrittenSpans(spans []consensus.Span, encoded []byte) []consensus.Span {
	var command metadatapb.Command
	if command.UnmarshalVTUnsafe(encoded) != nil || command.Restored {
		return append(spans, consensus.Span{})
	}
	for _, encodedMutation := range command.Mutations {
		var mutation metadatapb.Mutation
		if mutation.UnmarshalVTUnsafe(encodedMutation) != nil {
			return append(spans, consensus.Span{})
		}
		spans = appendMutationSpan(spans, &mutation)
	}
	return spans
}

func appendMutationSpan(spans []consensus.Span, mutation *metadatapb.Mutation) []consensus.Span {
	bucketID := mutation.Bucket.GetId()
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		return append(spans, makeObjectSpan(bucketID, operation.PutObject.GetObject().GetKey()))
	case *metadatapb.Mutation_DeleteObject:
		return append(spans, makeObjectSpan(bucketID, operation.DeleteObject.GetKey()))
	case *metadatapb.Mutation_SetTags:
		return append(spans, makeObjectSpan(bucketID, operation.SetTags.GetKey()))
	case *metadatapb.Mutation_SetLock:
		return append(spans, makeObjectSpan(bucketID, operation.SetLock.GetKey()))
	case *metadatapb.Mutation_CompleteUpload:
		return append(spans, makeObjectSpan(bucketID, operation.CompleteUpload.GetObject().GetKey()))
	case *metadatapb.Mutation_CommitResult:
		spans = append(spans, makeCountSpan(operation.CommitResult.GetResult().GetJobId()))
		return append(spans, makeObjectSpan(bucketID, operation.CommitResult.GetOutput().GetKey()))
	case *metadatapb.Mutation_ChangeCopy:
		return append(spans, makeBlobSpan(operation.ChangeCopy.GetBlob()))
	case *metadatapb.Mutation_DeletePrefix:
		return append(spans, makePrefixSpan(bucketID, operation.DeletePrefix.GetPrefix()))
	case *metadatapb.Mutation_CommitBatch:
		spans = append(spans, makeCountSpan(operation.CommitBatch.GetJobId()))
		return append(spans, makePrefixSpan(bucketID, operation.CommitBatch.GetNaming().GetKeyPrefix()))
	case *metadatapb.Mutation_LinkFiles:
		return appendLinkSpans(spans, bucketID, operation.LinkFiles)
	case *metadatapb.Mutation_PutJob:
		return append(spans, makeJobSpan(operation.PutJob.GetId()))
	case *metadatapb.Mutation_CreateUpload, *metadatapb.Mutation_PutPart, *metadatapb.Mutation_AbortUpload,
		*metadatapb.Mutation_AcknowledgeGarbage, *metadatapb.Mutation_SetClock, *metadatapb.Mutation_SetLifecycleCursor,
		*metadatapb.Mutation_AddPinKeys, *metadatapb.Mutation_RefuseAttempts, *metadatapb.Mutation_AdmitAttempt,
		*metadatapb.Mutation_ReserveFiles:
		return spans
	default:
		// A fence or the end of a hold can change any answer.
		return append(spans, consensus.Span{})
	}
}

// HasReadSpans reports whether query's answer depends only on the spans that ListReadSpans returns.
func HasReadSpans(query *metadatapb.Query) bool {
	return query.GetGetObjects() != nil || query.GetListObjects() != nil || getReadJobID(query) != ""
}

// getReadJobID returns "" unless query reads only what makeJobSpan and makeCountSpan stand for.
func getReadJobID(query *metadatapb.Query) string {
	return cmp.Or(query.GetGetJob(), query.GetCountResults())
}

// ListReadSpans returns the job, the keys and blobs of a batch of lookups, or the range that a page of a listing has covered.
func ListReadSpans(query *metadatapb.Query, answer *metadatapb.Answer) []consensus.Span {
	if id := query.GetGetJob(); id != "" {
		return []consensus.Span{makeJobSpan(id)}
	} else if id := query.GetCountResults(); id != "" {
		return []consensus.Span{makeJobSpan(id), makeCountSpan(id)}
	}
	if request := query.GetListObjects(); request != nil {
		_, lower, upper := computeListingBounds(request, query.Cursor)
		if answer.Cursor != nil {
			upper = answer.Cursor
		}
		return []consensus.Span{{Start: lower, End: upper}}
	}
	keys := query.GetGetObjects().GetKeys()
	spans := make([]consensus.Span, len(keys), 2*len(keys))
	for position, key := range keys {
		spans[position] = makeObjectSpan(key.Bucket.GetId(), key.Key)
	}
	for _, lookup := range answer.Lookups {
		if stored := lookup.GetObject().GetBlob(); stored != nil {
			spans = append(spans, makeBlobSpan(stored))
		}
	}
	return spans
}
