package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

var boundsBucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 1}

// logWriter numbers the entries and sequences of one writer.
type logWriter struct {
	*testReplica
	index, sequence uint64
}

func newLogWriter(t testing.TB) *logWriter { return &logWriter{testReplica: newTestReplica(t)} }

// applyEntry applies count mutations in one entry, and returns their outcomes and the number of rows that it wrote.
func (w *logWriter) applyEntry(count int, newMutation func(position int, sequence uint64) *metadatapb.Mutation) ([]*metadatapb.Outcome, int) {
	var mutations []*metadatapb.Mutation
	for position := range count {
		w.sequence++
		mutations = append(mutations, newMutation(position, w.sequence))
	}
	w.index++
	outcomes := w.applyCommand(w.index, newCommand(w.t, w.sequence-uint64(count)+1, mutations...))
	rowCount := int(w.batch.Count())
	w.commitBatch()
	return outcomes, rowCount
}

func (w *logWriter) applyOne(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	outcomes, _ := w.applyEntry(1, func(int, uint64) *metadatapb.Mutation { return mutation })
	return outcomes[0]
}

func (w *logWriter) beginHold(id string, selectors ...*metadatapb.Selector) *metadatapb.Outcome {
	return w.applyOne(&metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: &metadatapb.BeginHold{SnapshotId: id, Attempt: 1, Selectors: selectors}}})
}

func (w *logWriter) pinSelectors(id string, selectors ...*metadatapb.Selector) {
	require.NotZero(w.t, w.beginHold(id, selectors...).GetIndex())
	require.Nil(w.t, w.applyOne(&metadatapb.Mutation{Operation: &metadatapb.Mutation_EndHold{EndHold: &metadatapb.EndHold{SnapshotId: id, Attempt: 1}}}))
}

func (w *logWriter) getBucketState() *metadatapb.BucketState {
	w.commitBatch()
	return getRow[metadatapb.BucketState](&rowReader{reader: w.database}, makeKey(tableBucket, testBucketID, ""))
}

func formatSampleKey(position int) string { return fmt.Sprintf("runs/sample-%04d.vcf", position) }

func putSample(position int, sequence uint64) *metadatapb.Mutation {
	return newPut(sequence, formatSampleKey(position))
}

func deleteSample(position int, _ uint64) *metadatapb.Mutation {
	return &metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: formatSampleKey(position)}}}
}

func TestRowsOfDeletionDoNotGrowWithPins(t *testing.T) {
	const keyCount, pinCount = 200, 1000
	w := newLogWriter(t)
	w.applyEntry(keyCount, putSample)
	for number := range pinCount {
		w.pinSelectors(fmt.Sprint(number), &metadatapb.Selector{Bucket: boundsBucket, Prefix: "runs/", Glob: "runs/*0.{vcf,bam}"})
	}
	_, rowCount := w.applyEntry(keyCount, deleteSample)
	require.Less(t, rowCount, 6*keyCount)

	w.runCleanup(w.index)
	require.EqualValues(t, keyCount/10, w.getBucketState().RetainedCount, "only the matches stay retained")
	for number := range pinCount {
		id := fmt.Sprint(number)
		if number%500 == 499 {
			w.runCleanup(w.index)
			pages := w.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ScanPin{ScanPin: &metadatapb.PinQuery{SnapshotId: id}}})
			pinnedCount := 0
			for _, page := range pages {
				pinnedCount += len(page.EncodedPinned)
			}
			require.Equal(t, keyCount/10, pinnedCount)
		}
		require.Nil(t, w.applyOne(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ReleasePin{ReleasePin: id}}))
	}
	w.runCleanup(w.index)
	require.Zero(t, w.getBucketState().RetainedCount)
	require.Len(t, w.listGarbage(), 2*keyCount)
}

// The glob matches none of the keys, and so only a shard that has not evaluated it retains them.
func TestApplyEvaluatesNoGlob(t *testing.T) {
	w := newLogWriter(t)
	w.applyEntry(10, putSample)
	w.pinSelectors("pin", &metadatapb.Selector{Bucket: boundsBucket, Prefix: "runs/", Glob: "runs/**/*{a,b}x*"})
	w.applyEntry(10, deleteSample)
	require.EqualValues(t, 10, w.getBucketState().RetainedCount)
	require.Equal(t, 1, w.runCleanup(w.index))
	require.Zero(t, w.getBucketState().RetainedCount)
}

func TestFilterAcceptsEveryMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateText := func(tokens ...string) string {
		var text strings.Builder
		for range 1 + random.IntN(5) {
			text.WriteString(tokens[random.IntN(len(tokens))])
		}
		return text.String()
	}
	matchCount, rejectionCount := 0, 0
	for range 20000 {
		pin := &metadatapb.Pin{}
		for range 1 + random.IntN(3) {
			glob := generateText("a", "b", "/", "*", "**", "/**/", "?", "[ab]", "{a,b/}", "{,**}", `\*`, `\a`, "]")
			require.True(t, doublestar.ValidatePattern(glob), glob)
			pin.Selectors = append(pin.Selectors, &metadatapb.Selector{Bucket: boundsBucket, Prefix: glob[:strings.IndexAny(glob+"*", `*?[{\`)], Glob: glob})
		}
		if random.IntN(2) == 0 {
			for _, selector := range pin.Selectors {
				selector.Rules = &metadatapb.MatchRules{}
			}
			pin.SidecarRules = []*metadatapb.SuffixRule{{OldSuffix: "a", NewSuffix: "b"}, {NewSuffix: "]"}}[:random.IntN(3)]
		}
		state, reader := newPinState(pin), &rowReader{}
		for range 10 {
			key := generateText("a", "b", "/", "*", "]")
			if reader.isPinned(pin, testBucketID, key) {
				matchCount++
				require.True(t, reader.mayPinKey(state, testBucketID, key), "key %q, pin %v", key, pin)
				require.True(t, mayPinPrefix(state, testBucketID, key[:random.IntN(len(key)+1)]), "key %q, pin %v", key, pin)
			} else if !reader.mayPinKey(state, testBucketID, key) {
				rejectionCount++
			}
		}
	}
	require.Greater(t, min(matchCount, rejectionCount), 5000)
}

func TestRowsOfAbortedUploadsAreBounded(t *testing.T) {
	const uploadCount, partCount = 4, maxUnlinkedPartsPerCommand
	w := newLogWriter(t)
	for number := range uploadCount {
		name := &metadatapb.UploadName{Key: "key", Id: fmt.Sprint(number)}
		w.applyOne(&metadatapb.Mutation{Operation: &metadatapb.Mutation_CreateUpload{CreateUpload: &metadatapb.Upload{Key: name.Key, Id: name.Id}}})
		w.applyEntry(partCount, func(position int, sequence uint64) *metadatapb.Mutation {
			part := &metadatapb.Part{Number: uint32(position), Blob: newObject(testWriter, sequence, "").Blob}
			return &metadatapb.Mutation{Operation: &metadatapb.Mutation_PutPart{PutPart: &metadatapb.PutPart{Upload: name, Part: part}}}
		})
	}
	_, rowCount := w.applyEntry(uploadCount, func(position int, _ uint64) *metadatapb.Mutation {
		return &metadatapb.Mutation{Operation: &metadatapb.Mutation_AbortUpload{AbortUpload: &metadatapb.UploadName{Key: "key", Id: fmt.Sprint(position)}}}
	})
	require.Less(t, rowCount, 6*maxUnlinkedPartsPerCommand)
	require.Empty(t, w.dumpRows(tableUpload, tableUpload))

	require.Equal(t, uploadCount-1, w.runCleanup(w.index))
	require.Zero(t, w.getBucketState().PartCount)
	require.Empty(t, w.dumpRows(tableRemovedUpload, tableRemovedUpload))
	require.Len(t, w.listGarbage(), 2*uploadCount*partCount)
}

func TestHoldsAndWaitersAreBounded(t *testing.T) {
	w := newLogWriter(t)
	everything := &metadatapb.Selector{Bucket: boundsBucket}
	for number := range maxHoldCount {
		require.NotZero(t, w.beginHold(fmt.Sprint(number), everything).GetIndex())
	}
	require.Equal(t, metadatapb.Code_CODE_OVERLOADED, w.beginHold("excess", everything).GetCode())
	const waiterCount = maxHoldTestCount / maxHoldCount
	outcomes, _ := w.applyEntry(waiterCount+1, putSample)
	require.Equal(t, metadatapb.Code_CODE_DEFERRED, outcomes[waiterCount-1].GetCode())
	require.Equal(t, metadatapb.Code_CODE_OVERLOADED, outcomes[waiterCount].GetCode())
}

func TestPartsOfDeferredCompletionsAreBounded(t *testing.T) {
	w := newLogWriter(t)
	completeUploads := func() []*metadatapb.Outcome {
		outcomes, _ := w.applyEntry(3, func(_ int, sequence uint64) *metadatapb.Mutation {
			parts := slices.Repeat([]*metadatapb.PartVersion{{}}, maxDeferredCount/2)
			request := &metadatapb.CompleteUpload{Object: newObject(testWriter, sequence, "key"), Parts: parts}
			return &metadatapb.Mutation{Operation: &metadatapb.Mutation_CompleteUpload{CompleteUpload: request}}
		})
		return outcomes
	}
	for _, id := range []string{"first", "second"} {
		w.beginHold(id, &metadatapb.Selector{Bucket: boundsBucket})
		outcomes := completeUploads()
		require.Equal(t, metadatapb.Code_CODE_DEFERRED, outcomes[1].GetCode())
		require.Equal(t, metadatapb.Code_CODE_OVERLOADED, outcomes[2].GetCode())
		w.restartMachine()
		require.Equal(t, metadatapb.Code_CODE_OVERLOADED, completeUploads()[0].GetCode())
		w.applyOne(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ReleasePin{ReleasePin: id}})
	}
}

// BenchmarkDeleteUnderPins reports the time to apply one deletion.
func BenchmarkDeleteUnderPins(b *testing.B) {
	for _, size := range [][2]int{{0, 0}, {1, 1}, {1, 10000}, {1000, 1}} {
		b.Run(fmt.Sprintf("%d-pins-%d-globs", size[0], size[1]), func(b *testing.B) {
			w := newLogWriter(b)
			w.applyEntry(b.N, putSample)
			var selectors []*metadatapb.Selector
			for number := range size[1] {
				selectors = append(selectors, &metadatapb.Selector{Bucket: boundsBucket, Glob: fmt.Sprintf("**/*{S%05d,sample}*.{%s,bam}", number, []string{"vcf", "cram"}[min(size[1]-1, 1)])})
			}
			for number := range size[0] {
				w.pinSelectors(fmt.Sprint(number), selectors...)
			}
			b.ResetTimer()
			w.applyEntry(b.N, deleteSample)
		})
	}
}
