package shard

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// selectCoveredKeys returns the test keys that lie in spans.
func selectCoveredKeys(spans []consensus.Span) (covered string) {
	for _, key := range []string{"a", "b/1", "b/2", "b/3", "c"} {
		row := makeKey(tableObject, testBucketID, key)
		if slices.ContainsFunc(spans, func(span consensus.Span) bool {
			return bytes.Compare(span.Start, row) <= 0 && (span.End == nil || bytes.Compare(row, span.End) < 0)
		}) {
			covered += key + " "
		}
	}
	return covered
}

func TestWrittenSpans(t *testing.T) {
	const everyKey = "a b/1 b/2 b/3 c "
	object := newObject(1, 1, "a")
	for _, test := range []struct {
		mutation *metadatapb.Mutation
		expected string
	}{
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object}}}, "a "},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_CompleteUpload{CompleteUpload: &metadatapb.CompleteUpload{Object: object}}}, "a "},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_CommitResult{CommitResult: &metadatapb.CommitResult{Output: object}}}, "a "},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: "c"}}}, "c "},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_SetTags{SetTags: &metadatapb.SetTags{Key: "b"}}}, ""},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeletePrefix{DeletePrefix: &metadatapb.DeletePrefix{Prefix: "b/"}}}, "b/1 b/2 b/3 "},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_AcknowledgeGarbage{AcknowledgeGarbage: &metadatapb.CopyList{}}}, ""},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_EndHold{EndHold: &metadatapb.EndHold{}}}, everyKey},
		{&metadatapb.Mutation{Operation: &metadatapb.Mutation_FenceBucket{FenceBucket: &metadatapb.FenceBucket{}}}, everyKey},
	} {
		test.mutation.Bucket = &metadatapb.BucketRef{Id: testBucketID}
		command := encodeMessage(t, &metadatapb.Command{Mutations: [][]byte{encodeMessage(t, test.mutation)}})
		assert.Equal(t, test.expected, selectCoveredKeys(NewMachine(testShard).AppendWrittenSpans(nil, command)), "%T", test.mutation.Operation)
	}
}

func TestFilesConflictOnlyWithReadsOfWhatTheyLink(t *testing.T) {
	selectKeys := func(mutation *metadatapb.Mutation) string {
		mutation.Bucket = &metadatapb.BucketRef{Id: testBucketID}
		encoded, err := metadatapb.EncodeMutation(mutation)
		assert.NoError(t, err)
		return selectCoveredKeys(NewMachine(testShard).AppendWrittenSpans(nil, encodeMessage(t, &metadatapb.Command{Mutations: [][]byte{encoded}})))
	}
	for _, repeatCount := range []int{1, 100} {
		batch := newFileBatch(slices.Repeat([]string{"b/3", "b/1"}, repeatCount)...).encodeFiles()
		link := &metadatapb.Mutation{Operation: &metadatapb.Mutation_LinkFiles{LinkFiles: batch}}
		assert.Empty(t, selectKeys(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ReserveFiles{ReserveFiles: batch}}))
		batch.StagingPrefix = "c"
		assert.Equal(t, "b/1 b/2 b/3 c ", selectKeys(link))
		batch.StagingPrefix = ""
		assert.Equal(t, "a b/1 b/2 b/3 c ", selectKeys(link), "as in the summary of version 4")
	}
}

func TestChangedCopyConflictsOnlyWithLookupsOfItsBlob(t *testing.T) {
	moved, other := newObject(1, 1, "a"), newObject(1, 2, "c")
	mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_ChangeCopy{ChangeCopy: &metadatapb.ChangeCopy{Blob: moved.Blob}}}
	written := NewMachine(testShard).AppendWrittenSpans(nil, encodeMessage(t, &metadatapb.Command{Mutations: [][]byte{encodeMessage(t, mutation)}}))
	listLookupSpans := func(object *metadatapb.Object) []consensus.Span {
		keys := &metadatapb.KeyList{Keys: []*metadatapb.NamedKey{{Key: object.Key}}}
		return ListReadSpans(&metadatapb.Query{Operation: &metadatapb.Query_GetObjects{GetObjects: keys}},
			&metadatapb.Answer{Lookups: []*metadatapb.Lookup{{Object: object}}})
	}
	assert.Empty(t, selectCoveredKeys(written))
	assert.Contains(t, listLookupSpans(moved), written[0])
	assert.NotContains(t, listLookupSpans(other), written[0])
}

func TestListingSpanEndsAtCursor(t *testing.T) {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ListObjects{ListObjects: &metadatapb.ListObjects{
		Bucket: &metadatapb.BucketRef{Id: testBucketID}, Prefix: "b/", StartAfter: "b/1",
	}}}
	assert.Equal(t, "b/2 b/3 ", selectCoveredKeys(ListReadSpans(query, &metadatapb.Answer{})))
	assert.Equal(t, "b/2 ", selectCoveredKeys(ListReadSpans(query, &metadatapb.Answer{Cursor: makeKey(tableObject, testBucketID, "b/3")})))
}

func TestReadOfAJobConflictsOnlyWithItsOwnEntries(t *testing.T) {
	for _, query := range []*metadatapb.Query{
		{Operation: &metadatapb.Query_GetJob{GetJob: "job"}}, {Operation: &metadatapb.Query_CountResults{CountResults: "job"}},
	} {
		assert.True(t, HasReadSpans(query))
		read := ListReadSpans(query, &metadatapb.Answer{})
		for _, id := range []string{"job", "job2"} {
			for _, mutation := range []*metadatapb.Mutation{
				{Operation: &metadatapb.Mutation_PutJob{PutJob: &metadatapb.Job{Id: id}}},
				{Operation: &metadatapb.Mutation_CommitBatch{CommitBatch: &metadatapb.ResultBatch{JobId: id}}},
				{Operation: &metadatapb.Mutation_CommitResult{CommitResult: &metadatapb.CommitResult{Result: &metadatapb.TaskResult{JobId: id}}}},
			} {
				isRead := func(written consensus.Span) bool {
					return slices.ContainsFunc(read, func(span consensus.Span) bool { return bytes.Equal(written.Start, span.Start) })
				}
				changesAnswer := mutation.GetPutJob() != nil || query.GetCountResults() != ""
				assert.Equal(t, id == "job" && changesAnswer, slices.ContainsFunc(appendMutationSpan(nil, mutation), isRead), "%T", mutation.Operation)
			}
		}
	}
}
