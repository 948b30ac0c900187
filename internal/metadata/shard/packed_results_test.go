package shard

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

var packingBucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 1}

func formatOutputKey(prefix string, number int) string {
	return string((&metadatapb.OutputNaming{KeyPrefix: prefix, KeySuffix: ".txt"}).AppendOutputKey(nil, formatTask(number), ""))
}

func newLookup(key string) *metadatapb.Query {
	keys := &metadatapb.KeyList{Keys: []*metadatapb.NamedKey{{Bucket: packingBucket, Key: key}}}
	return &metadatapb.Query{Operation: &metadatapb.Query_GetObjects{GetObjects: keys}}
}

func newListing(prefix string) *metadatapb.Query {
	return &metadatapb.Query{Operation: &metadatapb.Query_ListObjects{ListObjects: &metadatapb.ListObjects{Bucket: packingBucket, Prefix: prefix}}}
}

func listNumbers(first, count int) (numbers []int) {
	for number := range count {
		numbers = append(numbers, first+number)
	}
	return numbers
}

// packingComparison applies one log to a replica that never packs a batch, and to one that does whenever it can.
type packingComparison struct {
	t              *testing.T
	random         *rand.Rand
	plain, packing *testReplica
	index          uint64
	storedSequence uint64
	// prefixes has the output prefix of each job, whose ID is its index.
	prefixes []string
	// run is committed in chunks between other steps.
	run         UnpackedRun
	packedCount int
}

const comparedTaskCount = 3000

func (c *packingComparison) resetPacking() {
	c.packing.machine.minPackedResultCount, c.run = 1, UnpackedRun{}
	c.packing.machine.filters.current = newKeyFilter(minFilterCapacity)
	c.packing.machine.filters.next = c.packing.machine.filters.current
	for cursor := []byte{}; cursor != nil; {
		var err error
		cursor, err = FillKeyFilter(c.packing.database, c.packing.machine.filters.current, cursor)
		require.NoError(c.t, err)
	}
}

func (c *packingComparison) applyMutation(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	c.index++
	command := newCommand(c.t, c.index, mutation)
	encoded, err := metadatapb.EncodeMutation(mutation)
	require.NoError(c.t, err)
	command.Mutations[0], command.UnixMs = encoded, int64(c.index)*1000
	lastNumber := c.packing.machine.packed.lastNumber
	expected, actual := c.plain.applyCommand(c.index, command)[0], c.packing.applyCommand(c.index, command)[0]
	require.True(c.t, proto.Equal(expected, actual), "outcome %v, expected %v", actual, expected)
	c.packedCount += int(c.packing.machine.packed.lastNumber - lastNumber)
	return actual
}

// chooseJob prefers the latest jobs.
func (c *packingComparison) chooseJob() (id, prefix string) {
	index := max(0, len(c.prefixes)-1-c.random.IntN(3))
	return fmt.Sprint(index), c.prefixes[index]
}

func (c *packingComparison) openJob() {
	id := fmt.Sprint(len(c.prefixes))
	prefix := "out/" + id + "/"
	if len(c.prefixes) > 0 && c.random.IntN(3) == 0 {
		_, other := c.chooseJob()
		prefix = other + []string{"", "runs/", "nested/"}[c.random.IntN(3)]
	}
	c.prefixes = append(c.prefixes, prefix)
	c.applyMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_OpenJob{OpenJob: id}})
}

func (c *packingComparison) commitResults(id, prefix string) {
	var results []*metadatapb.NewResult
	numbers := c.random.Perm(comparedTaskCount)[:1+c.random.IntN(c.random.IntN(400)+1)]
	for _, number := range slices.Sorted(slices.Values(numbers)) {
		result := newResult(number)
		switch result.Blob.Id.Writer = 100 + c.index; c.random.IntN(20) {
		case 0:
			result.Blob, result.Failed = nil, true
		case 1:
			result.Blob.Size++
		case 2:
			c.storedSequence++
			result.Blob = newObject(2, c.storedSequence, "").Blob
			result.Progress = &metadatapb.Progress{Revision: c.storedSequence, Mark: c.storedSequence + 1, OpenDistances: []uint64{1}}
		}
		results = append(results, result)
	}
	mutation := encodeBatch(results...)
	mutation.GetCommitBatch().JobId, mutation.GetCommitBatch().Naming.KeyPrefix = id, prefix
	c.applyMutation(mutation)
}

func (c *packingComparison) changeOutputs(id, prefix, key string) {
	mutation := newPut(c.index+1, key)
	switch c.random.IntN(8) {
	case 0:
		mutation.Operation = &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: key}}
	case 1:
		mutation.Operation = &metadatapb.Mutation_SetTags{SetTags: &metadatapb.SetTags{Key: key, Tags: []*metadatapb.Pair{{Name: "tag"}}}}
	case 2:
		mutation.Operation = &metadatapb.Mutation_DeletePrefix{DeletePrefix: &metadatapb.DeletePrefix{Prefix: key[:len(key)-16]}}
	case 3:
		mutation.Operation = &metadatapb.Mutation_DeleteResults{DeleteResults: id}
	case 4:
		mutation.GetPutObject().Condition = &metadatapb.Condition{MustNotExist: true}
	case 5, 6:
		hold := &metadatapb.BeginHold{SnapshotId: fmt.Sprint("pin-", c.index), Attempt: 1, Keys: []*metadatapb.NamedKey{{Bucket: packingBucket, Key: key}}}
		if c.random.IntN(2) == 0 {
			hold.Selectors = []*metadatapb.Selector{{Bucket: packingBucket, Prefix: prefix}}
		}
		c.applyMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: hold}})
		mutation.Operation = &metadatapb.Mutation_EndHold{EndHold: &metadatapb.EndHold{SnapshotId: hold.SnapshotId, Attempt: 1}}
		c.applyMutation(mutation)
		c.compareAnswers([]*metadatapb.Query{
			{Operation: &metadatapb.Query_ScanPin{ScanPin: &metadatapb.PinQuery{SnapshotId: hold.SnapshotId}}},
			{Operation: &metadatapb.Query_GetPinned{GetPinned: &metadatapb.PinQuery{SnapshotId: hold.SnapshotId, Keys: hold.Keys}}},
		}[c.random.IntN(2)])
		return
	}
	c.applyMutation(mutation)
}

// compareAnswers ignores where a page ends, which may depend on the time.
func (c *packingComparison) compareAnswers(query *metadatapb.Query) {
	var answers [2]metadatapb.Answer
	for index, replica := range []*testReplica{c.plain, c.packing} {
		for _, page := range replica.runQuery(proto.CloneOf(query)) {
			page.Cursor = nil
			proto.Merge(&answers[index], page)
		}
	}
	require.True(c.t, slices.Equal(encodeMessage(c.t, &answers[0]), encodeMessage(c.t, &answers[1])), "query %v", query)
}

func (c *packingComparison) advanceRun() {
	if phases := c.packing.machine.ListPackedPhases(); !c.run.IsEmpty() {
		require.NoError(c.t, c.run.CommitChunk(c.packing.database, commitWithoutSync))
	} else if len(phases) > 0 {
		_, err := c.run.ReadBatches(c.packing.machine, c.packing.database, phases[c.random.IntN(len(phases))])
		require.NoError(c.t, err)
	}
}

func (c *packingComparison) runStep() {
	id, prefix := c.chooseJob()
	key := formatOutputKey(prefix, c.random.IntN(comparedTaskCount))
	switch choice := c.random.IntN(100); {
	case choice < 45:
		c.commitResults(id, prefix)
	case choice < 53:
		c.openJob()
	case choice < 60:
		c.changeOutputs(id, prefix, key)
	case choice < 66:
		c.compareAnswers([]*metadatapb.Query{
			newLookup(key), newListing(prefix), newListing(key[:len(key)-15]),
			{Operation: &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: id, WithOutputs: true}}},
			{Operation: &metadatapb.Query_ScanCopies{ScanCopies: 1}},
			{Limit: 100, Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}},
			{Limit: 100, Operation: newListing("").Operation},
			{Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BUCKETS}},
		}[c.random.IntN(8)])
	case choice < 68:
		c.packing.restartMachine()
		c.resetPacking()
	case choice < 83:
		c.packing.commitBatch()
	default:
		c.advanceRun()
	}
}

func TestPackingChangesNoOutcomeAnswerOrRow(t *testing.T) {
	packedCount := 0
	for seed := range uint64(12) {
		c := &packingComparison{t: t, random: rand.New(rand.NewPCG(seed, 0)), plain: newTestReplica(t), packing: newTestReplica(t)}
		c.plain.machine.minPackedResultCount = math.MaxInt
		c.resetPacking()
		c.openJob()
		for range 250 {
			c.runStep()
		}
		// A bucket that gains versions keeps its earlier outputs.
		_, prefix := c.chooseJob()
		put := newPut(c.index+1, formatOutputKey(prefix, 0))
		put.Bucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 2, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
		c.applyMutation(put)
		require.NoError(t, c.packing.machine.NormalizeRows(c.packing.batch))
		c.packing.commitBatch()
		require.Empty(t, c.packing.machine.ListPackedPhases())
		require.True(t, assert.ObjectsAreEqual(c.plain.dumpRows('A', 'z'), c.packing.dumpRows('A', 'z')), "the rows differ with seed %d", seed)
		packedCount += c.packedCount
	}
	require.Greater(t, packedCount, 200)
}

// newPackingWriter returns a writer whose next batches are packed.
func newPackingWriter(t *testing.T) (w *batchWriter, prefix string) {
	w, first := newBatchWriter(t), newBatch(0)
	require.Nil(t, w.sendMutation(first))
	return w, first.GetCommitBatch().Naming.KeyPrefix
}

func (r *testReplica) countStoredRows(table byte) (count int) {
	r.commitBatch()
	(&rowReader{reader: r.database}).scanPrefix([]byte{table}, func(_, _ []byte) { count++ })
	return count
}

func TestOnlyReadsOfPackedRowsNeedThem(t *testing.T) {
	w, prefix := newPackingWriter(t)
	require.Nil(t, w.sendMutation(newBatch(listNumbers(1, 100)...)))
	require.Nil(t, w.sendMutation(newPut(w.lastSequence+1, "in/file")))
	hold := &metadatapb.BeginHold{SnapshotId: "pin", Attempt: 1, Selectors: []*metadatapb.Selector{{Bucket: packingBucket, Prefix: "in/"}}}
	w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: hold}})
	for _, query := range []*metadatapb.Query{
		newLookup("out/other"), newListing("in/"), {Operation: &metadatapb.Query_CountResults{CountResults: "job"}},
		{Operation: &metadatapb.Query_ScanPin{ScanPin: &metadatapb.PinQuery{SnapshotId: "pin"}}},
	} {
		w.runQuery(query)
	}
	require.Nil(t, w.sendMutation(newPut(w.lastSequence+1, "known")))
	w.commitBatch()
	for _, query := range []*metadatapb.Query{newListing(""), {Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}}} {
		query.Limit = 1
		_, _, err := w.machine.RunQuery(t.Context(), w.database, query)
		require.NoError(t, err, "the page ends before the outputs")
		query.Limit = 3
		_, _, err = w.machine.RunQuery(t.Context(), w.database, query)
		require.ErrorAs(t, err, new(*PackedResultsError))
	}
	require.Equal(t, 3, w.countStoredRows(tableObject))
	w.restartMachine()
	require.NotNil(t, w.runQuery(newLookup(formatOutputKey(prefix, 100)))[0].Lookups[0].Object)
	require.Equal(t, 103, w.countStoredRows(tableObject))
	require.Zero(t, w.countStoredRows(tablePackedBatch))
}

func TestPackedResultsAreBounded(t *testing.T) {
	w, _ := newPackingWriter(t)
	const maxBatchCount = maxPackedSize / minPackedResultSize / MaxBatchResultCount
	for index := range maxBatchCount + 2 {
		require.Nil(t, w.sendMutation(newBatch(listNumbers(1+index*MaxBatchResultCount, MaxBatchResultCount)...)))
	}
	require.True(t, w.machine.IsPackingNearlyFull())
	require.Equal(t, maxBatchCount, w.countStoredRows(tablePackedBatch))
	require.Equal(t, 1+2*MaxBatchResultCount, w.countStoredRows(tableObject))
}

func TestNoBatchIsPackedInVersion4OrWhileSuspended(t *testing.T) {
	w := &batchWriter{testReplica: newTestReplica(t)}
	for _, mutation := range []*metadatapb.Mutation{{Operation: &metadatapb.Mutation_OpenJob{OpenJob: "job"}}, newBatch(0), newBatch(listNumbers(1, 100)...)} {
		command := w.newCommand(mutation)
		command.Version = format.Version4
		require.Nil(t, w.applyCommand(w.lastSequence, command)[0])
	}
	resume := w.machine.SuspendPacking()
	require.Nil(t, w.sendMutation(newBatch(listNumbers(101, 100)...)))
	require.Zero(t, w.countStoredRows(tablePackedBatch))
	resume()
	require.Nil(t, w.sendMutation(newBatch(listNumbers(201, 100)...)))
	require.Equal(t, 1, w.countStoredRows(tablePackedBatch))
}

func TestRunDoesNotUndoALaterDeletion(t *testing.T) {
	w, prefix := newPackingWriter(t)
	require.Nil(t, w.sendMutation(newBatch(listNumbers(1, 100)...)))
	w.commitBatch()
	var run UnpackedRun
	_, err := run.ReadBatches(w.machine, w.database, w.machine.ListPackedPhases()[0])
	require.NoError(t, err)
	key := formatOutputKey(prefix, 50)
	require.Nil(t, w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: key}}}))
	_, _, err = w.machine.RunQuery(t.Context(), w.database, newLookup(formatOutputKey(prefix, 51)))
	require.ErrorAs(t, err, new(*PackedResultsError), "the rows are only in the open batch")
	require.Nil(t, w.sendMutation(newBatch(listNumbers(101, 100)...)))
	w.commitBatch()
	require.NoError(t, run.CommitChunk(w.database, commitWithoutSync))
	require.Nil(t, w.runQuery(newLookup(key))[0].Lookups[0].Object)
	require.Equal(t, 200, w.countStoredRows(tableObject))
}

func TestDamagedPackedBatchIsAnError(t *testing.T) {
	for _, damage := range []func(*pebble.DB, []byte) error{
		func(database *pebble.DB, key []byte) error { return database.Delete(key, pebble.NoSync) },
		func(database *pebble.DB, key []byte) error { return database.Set(key, []byte{0xff}, pebble.NoSync) },
	} {
		w, prefix := newPackingWriter(t)
		require.Nil(t, w.sendMutation(newBatch(listNumbers(1, 100)...)))
		w.commitBatch()
		require.NoError(t, damage(w.database, makeKey(tablePackedBatch, 1, "")))
		_, err := w.run.ReadBatches(w.machine, w.database, w.machine.ListPackedPhases()[0])
		require.Equal(t, rpc.Corrupt, rpc.GetCode(err))
		_, err = w.machine.Apply(w.batch, 9, encodeMessage(t, w.newCommand(newPut(w.lastSequence+1, formatOutputKey(prefix, 1)))))
		require.Equal(t, rpc.Corrupt, rpc.GetCode(err))
	}
}

// TestQueriesSeeEveryOutputBesideUnpacking runs the applier, two runs and two readers at once. The applier deletes some outputs.
func TestQueriesSeeEveryOutputBesideUnpacking(t *testing.T) {
	const batchCount, batchSize = 150, 32
	w, prefix := newPackingWriter(t)
	w.commitBatch()
	var committedCount atomic.Int64
	var isDone atomic.Bool
	var group sync.WaitGroup
	isDeleted := func(number int) bool { return number%(5*batchSize) == 1 }
	for range 2 {
		group.Go(func() {
			var run UnpackedRun
			for !isDone.Load() {
				for _, phase := range w.machine.ListPackedPhases() {
					_, err := run.ReadBatches(w.machine, w.database, phase)
					for assert.NoError(t, err) && !run.IsEmpty() {
						err = run.CommitChunk(w.database, commitWithoutSync)
					}
				}
			}
		})
		group.Go(func() {
			scan := &metadatapb.Query{Operation: &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: "job", WithOutputs: true}}}
			for !isDone.Load() {
				number := max(0, int(committedCount.Load())-rand.IntN(2*batchSize))
				answer, _, err := w.machine.RunQuery(t.Context(), w.database, newLookup(formatOutputKey(prefix, number)))
				if _, isPacked := errors.AsType[*PackedResultsError](err); !isPacked && assert.NoError(t, err) {
					assert.Equal(t, isDeleted(number), answer.Lookups[0].Object == nil, "output %d", number)
				}
				answer, _, _ = w.machine.RunQuery(t.Context(), w.database, scan)
				for index, result := range answer.GetResults() {
					assert.True(t, slices.Equal(formatTask(index), result.Task) && isDeleted(index) == (result.Output == nil), "result %d", index)
				}
			}
		})
	}
	for index := range batchCount {
		first := 1 + index*batchSize
		assert.Nil(t, w.sendMutation(newBatch(listNumbers(first, batchSize)...)))
		if isDeleted(first) {
			deletion := &metadatapb.DeleteObject{Key: formatOutputKey(prefix, first)}
			assert.Nil(t, w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: deletion}}))
		}
		w.commitBatch()
		committedCount.Add(batchSize)
	}
	isDone.Store(true)
	group.Wait()
	require.Len(t, w.dumpRows(tableObject, tableObject), 1+batchCount*batchSize-batchCount/5)
}

func TestHeldBatchOutlastsTheNextOne(t *testing.T) {
	w, prefix := newPackingWriter(t)
	hold := &metadatapb.BeginHold{SnapshotId: "pin", Attempt: 1, Selectors: []*metadatapb.Selector{{Bucket: packingBucket, Prefix: prefix}}}
	w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: hold}})
	end := &metadatapb.Mutation{Operation: &metadatapb.Mutation_EndHold{EndHold: &metadatapb.EndHold{SnapshotId: "pin", Attempt: 1}}}
	command := newCommand(t, w.lastSequence+1, newBatch(listNumbers(1, 100)...), newBatch(listNumbers(101, 90)...), end)
	for index, encoded := range command.Mutations {
		mutation, err := metadatapb.DecodeMutation(encoded)
		require.NoError(t, err)
		command.Mutations[index], err = metadatapb.EncodeMutation(mutation)
		require.NoError(t, err)
	}
	require.Equal(t, metadatapb.Code_CODE_DEFERRED, w.applyCommand(w.lastSequence+1, command)[1].GetCode())
	require.Len(t, w.dumpRows(tableObject, tableObject), 191)
}
