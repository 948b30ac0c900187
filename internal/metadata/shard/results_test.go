package shard

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// batchWriter sends the mutations of one open job, each under a new sequence.
type batchWriter struct {
	*testReplica
	lastSequence uint64
}

func newBatchWriter(t testing.TB) *batchWriter {
	w := &batchWriter{testReplica: newTestReplica(t)}
	w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_OpenJob{OpenJob: "job"}})
	return w
}

func (w *batchWriter) newCommand(mutation *metadatapb.Mutation) *metadatapb.Command {
	w.lastSequence++
	mutation.Writer, mutation.Sequence, mutation.Bucket = 1, w.lastSequence, &metadatapb.BucketRef{Id: testBucketID, Generation: 1}
	progress := &metadatapb.Progress{Revision: w.lastSequence, Mark: w.lastSequence + 1, OpenDistances: []uint64{1}}
	encoded, err := metadatapb.EncodeMutation(mutation)
	require.NoError(w.t, err)
	return &metadatapb.Command{Version: FormatVersion, Writer: 1, Progress: progress, Mutations: [][]byte{encoded}}
}

func (w *batchWriter) sendMutation(mutation *metadatapb.Mutation) *metadatapb.Outcome {
	command := w.newCommand(mutation)
	return w.applyCommand(w.lastSequence, command)[0]
}

func formatTask(number int) []byte {
	return fmt.Appendf(nil, "runs\x002027/flowcell-0042/sample-%09d.fastq.gz", number)
}

// newResult returns a result with an inline output.
func newResult(number int) *metadatapb.NewResult {
	data, random := fmt.Appendf(nil, "%d\n", number), binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()), rand.Uint64())
	return &metadatapb.NewResult{
		Ordinal: uint64(number), Task: formatTask(number), Body: append(random, "east-storage-100"...), Md5: random, InputId: &blobpb.WriteID{Writer: 3, Sequence: uint64(number)},
		Blob: &blobpb.Blob{Id: &blobpb.WriteID{Shard: testShard, Writer: 2, Sequence: uint64(number + 1)}, Size: int64(len(data)), Data: data},
	}
}

func encodeBatch(results ...*metadatapb.NewResult) *metadatapb.Mutation {
	batch := &metadatapb.ResultBatch{
		JobId: "job", Epoch: 1, Provenance: &metadatapb.Provenance{JobId: "0123456789abcdefghjk", SubmitterId: 2},
		Naming: &metadatapb.OutputNaming{BucketId: testBucketID, KeyPrefix: "out/0123456789abcdefghjk/", KeySuffix: ".txt"},
	}
	for _, result := range results {
		encoded, _ := result.MarshalVT()
		batch.Results = append(batch.Results, encoded)
	}
	return &metadatapb.Mutation{Operation: &metadatapb.Mutation_CommitBatch{CommitBatch: batch}}
}

// newBatch returns a batch with an inline output for each of the sorted numbers.
func newBatch(numbers ...int) *metadatapb.Mutation {
	var results []*metadatapb.NewResult
	for _, number := range numbers {
		results = append(results, newResult(number))
	}
	return encodeBatch(results...)
}

func (w *batchWriter) scanResults(limit uint32) (results []*metadatapb.TaskResult) {
	scan := &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: "job", WithOutputs: true}}
	for _, page := range w.runQuery(&metadatapb.Query{Limit: limit, Operation: scan}) {
		results = append(results, page.Results...)
	}
	return results
}

func TestCompressedBatchHasTheSpansOfItsJobAndOutputs(t *testing.T) {
	w, batch := newBatchWriter(t), newBatch(rand.Perm(100)...)
	command := w.newCommand(batch)
	require.Less(t, len(command.Mutations[0]), batch.SizeVT()/2)
	require.Equal(t, appendMutationSpan(nil, batch), w.machine.AppendWrittenSpans(nil, encodeMessage(t, command)))
}

func TestScanMergesOverlappingRowsOfBothFormats(t *testing.T) {
	const taskCount = 400
	for seed := range uint64(20) {
		w, random := newBatchWriter(t), rand.New(rand.NewPCG(seed, 0))
		numbers := random.Perm(taskCount)
		for _, number := range numbers[:20] {
			result := &metadatapb.TaskResult{JobId: "job", Task: formatTask(number), Failed: true}
			require.Nil(t, w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_CommitResult{CommitResult: &metadatapb.CommitResult{Result: result}}}))
		}
		for chunk := range slices.Chunk(numbers[20:], 1+random.IntN(60)) {
			require.Nil(t, w.sendMutation(newBatch(slices.Sorted(slices.Values(chunk))...)))
		}
		results := w.scanResults(1 + random.Uint32N(50))
		require.Len(t, results, taskCount)
		for number, result := range results {
			require.Equal(t, formatTask(number), result.Task)
			if !slices.Contains(numbers[:20], number) {
				require.Equal(t, fmt.Sprintf("out/0123456789abcdefghjk/runs/2027/flowcell-0042/sample-%09d.fastq.gz.txt", number), result.OutputKey)
				require.Equal(t, fmt.Sprintln(number), string(result.Output.Blob.Data))
			}
		}
	}
}

// The open rows in a cursor are those that its page reads again.
func TestRowsOfDistantPositionsDoNotOverlap(t *testing.T) {
	const blockCount, batchCount = 20, 10
	w := newBatchWriter(t)
	for batch := range batchCount {
		var results []*metadatapb.NewResult
		for block := range blockCount {
			result := newResult(batch*blockCount + block)
			result.Task = append(metadatapb.AppendTaskPosition(nil, uint32(block*positionsPerBlock+batch)), result.Task...)
			results = append(results, result)
		}
		require.Nil(t, w.sendMutation(encodeBatch(results...)))
	}
	scan := &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: "job", WithOutputs: true}}
	for _, page := range w.runQuery(&metadatapb.Query{Limit: 7, Operation: scan}) {
		var cursor metadatapb.ResultCursor
		require.NoError(t, cursor.UnmarshalVT(page.Cursor))
		require.Empty(t, cursor.OpenRows)
	}
	results := w.scanResults(7)
	require.Len(t, results, blockCount*batchCount)
	for index, result := range results {
		number := index%batchCount*blockCount + index/batchCount
		require.Equal(t, fmt.Sprintln(number), string(result.Output.Blob.Data))
		require.Contains(t, result.OutputKey, fmt.Sprintf("hjk/runs/2027/flowcell-0042/sample-%09d.", number))
	}
}

func TestOnlyAReaderGetsAShuffleOutputWithoutItsRecord(t *testing.T) {
	w, result := newBatchWriter(t), newResult(1)
	result.Partitions = metadatapb.EncodePartitions([]int64{2, 0}, nil)
	require.Nil(t, w.sendMutation(encodeBatch(result)))
	committed := w.scanResults(0)[0]
	require.NotNil(t, committed.Output)

	// Another task's output replaces the record.
	other := newResult(2)
	other.OutputName = strings.TrimPrefix(committed.OutputKey, "out/0123456789abcdefghjk/")
	require.Nil(t, w.sendMutation(encodeBatch(other)))
	require.Nil(t, w.scanResults(0)[0].Output)
	scan := &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: "job", WithOutputs: true, ReadPartition: new(uint32(0))}}
	require.Equal(t, "1\n", string(w.runQuery(&metadatapb.Query{Operation: scan})[0].Results[0].Output.Blob.Data))
}

func TestScanForAReaderSkipsEmptyPartitions(t *testing.T) {
	w := newBatchWriter(t)
	var expected, actual []string
	for remainder := range 3 {
		var results []*metadatapb.NewResult
		for number := remainder; number < 300; number += 3 {
			result := newResult(number)
			result.Partitions, results = metadatapb.EncodePartitions([]int64{1, int64(number % 7 / 6)}, nil), append(results, result)
		}
		require.Nil(t, w.sendMutation(encodeBatch(results...)))
	}
	for number := 6; number < 300; number += 7 {
		expected = append(expected, fmt.Sprintln(string(formatTask(number)), 1, 1))
	}
	scan := &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: "job", ReadPartition: new(uint32(1))}}
	for _, page := range w.runQuery(&metadatapb.Query{Limit: 5, Operation: scan}) {
		for _, result := range page.Results {
			actual = append(actual, fmt.Sprintln(string(result.Task), result.Range.Offset, result.Range.Length))
		}
	}
	require.Equal(t, expected, actual)
}

func TestIntermediateInlineOutputHasNoRecord(t *testing.T) {
	w, batch := newBatchWriter(t), newBatch(7)
	batch.GetCommitBatch().Provenance = nil
	require.Nil(t, w.sendMutation(batch))
	require.Empty(t, w.dumpRows(tableObject, tableObject))
	require.Equal(t, "7\n", string(w.scanResults(0)[0].Output.Blob.Data))
	w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteResults{DeleteResults: "job"}})
	require.Empty(t, w.dumpRows(tableResult, tableResult))
}

func TestPlacementFenceRejectsOnlyOutputsWithCopies(t *testing.T) {
	w, results := newBatchWriter(t), []*metadatapb.NewResult{newResult(0), newResult(1), newResult(2)}
	w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_FencePlacement{FencePlacement: 5}})
	for position, result := range results[1:] {
		result.Blob, result.PlacementEpoch = newObject(2, uint64(position+1), "").Blob, uint64(4+position)
		result.Progress = &metadatapb.Progress{Revision: 1, Mark: 3, OpenDistances: []uint64{1, 2}}
	}
	expected := []metadatapb.Code{metadatapb.Code_CODE_OK, metadatapb.Code_CODE_STALE_PLACEMENT, metadatapb.Code_CODE_OK}
	require.Equal(t, expected, w.sendMutation(encodeBatch(results...)).ResultCodes)
}

func TestMalformedResultIsInvalid(t *testing.T) {
	for expected, corrupt := range map[string]func(*metadatapb.NewResult){
		"not sorted":   func(result *metadatapb.NewResult) { result.Task = formatTask(0) },
		"belong to":    func(result *metadatapb.NewResult) { result.Blob.Id.Shard++ },
		"inline bytes": func(result *metadatapb.NewResult) { result.Blob.Size++ },
	} {
		w, result := newBatchWriter(t), newResult(1)
		corrupt(result)
		require.Contains(t, w.sendMutation(encodeBatch(newResult(0), result)).GetMessage(), expected)
		require.Len(t, w.scanResults(0), 1)
	}
}

// BenchmarkApplyResults applies batches of inline outputs. Tasks finish in order, apart from a window of 4,096.
func BenchmarkApplyResults(b *testing.B) {
	for _, batchSize := range []int{1, 16, 128, 512} {
		b.Run(fmt.Sprint(batchSize, "-per-batch"), func(b *testing.B) {
			w := newBatchWriter(b)
			var commands [][]byte
			var numbers []int
			for len(numbers) < b.N {
				base := len(numbers)
				for _, offset := range rand.Perm(4096) {
					numbers = append(numbers, base+offset)
				}
			}
			for chunk := range slices.Chunk(numbers[:b.N], batchSize) {
				commands = append(commands, encodeMessage(b, w.newCommand(newBatch(slices.Sorted(slices.Values(chunk))...))))
			}
			start := readCPUTime(b)
			b.ResetTimer()
			for position, command := range commands {
				reply, err := w.machine.Apply(w.batch, uint64(position+2), command)
				require.True(b, err == nil && len(reply) == 0)
				w.commitBatch()
			}
			require.NoError(b, w.database.Flush())
			b.ReportMetric(float64((readCPUTime(b)-start).Nanoseconds())/1000/float64(b.N), "cpu-µs/op")
		})
	}
}

// BenchmarkScanResults reads a shard's 12,500 shuffle outputs, each of which has one line, as one of several reducers.
func BenchmarkScanResults(b *testing.B) {
	const resultCount = 12_500
	for _, reducerCount := range []int{1, 16, 256} {
		w := newBatchWriter(b)
		numbers := rand.Perm(resultCount)
		slices.SortStableFunc(numbers, func(first, second int) int { return first/4096 - second/4096 })
		for chunk := range slices.Chunk(numbers, 128) {
			var results []*metadatapb.NewResult
			for _, number := range slices.Sorted(slices.Values(chunk)) {
				result, sizes := newResult(number), make([]int64, reducerCount)
				sizes[number%reducerCount] = result.Blob.Size
				result.Partitions, results = metadatapb.EncodePartitions(sizes, nil), append(results, result)
			}
			batch := encodeBatch(results...)
			batch.GetCommitBatch().Provenance = nil
			require.Nil(b, w.sendMutation(batch))
		}
		b.Run(fmt.Sprint(reducerCount, "-reducers"), func(b *testing.B) {
			scan := &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: "job", WithOutputs: true, ReadPartition: new(uint32(0))}}
			start := readCPUTime(b)
			for b.Loop() {
				for _, page := range w.runQuery(&metadatapb.Query{Limit: 1150, Operation: scan}) {
					encodeMessage(b, page)
				}
			}
			b.ReportMetric(float64((readCPUTime(b)-start).Nanoseconds())/float64(b.N*resultCount), "cpu-ns/result")
		})
	}
}

func TestFencedSchedulerPublishesNoFile(t *testing.T) {
	w, fence := newBatchWriter(t), newBatch()
	fence.GetCommitBatch().Epoch = 2
	w.sendMutation(fence)
	for epoch, expected := range []metadatapb.Code{metadatapb.Code_CODE_JOB_REVISION, metadatapb.Code_CODE_OK} {
		object := newObject(1, w.lastSequence+1, "file")
		put := &metadatapb.PutObject{Object: object, Condition: &metadatapb.Condition{MustNotExist: true, JobId: "job", JobEpoch: uint64(epoch + 1)}}
		require.Equal(t, expected, w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_PutObject{PutObject: put}}).GetCode())
	}
}
