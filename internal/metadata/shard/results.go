package shard

// A batch commits many tasks' results with one result row, and one record for each output. Exactly-once rests on a
// bitmap of the ordinals that have a result: the first result wins, so a batch can be resent, or rebuilt from any
// of its results. A hold on the outputs' prefix defers the whole batch. See journal/bulk-commit.md.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// MaxBatchResultCount bounds the results of one batch, and so the time for which it delays the writes behind it.
	MaxBatchResultCount = 512
	// bitmapChunkSize is the size in bytes of one row of a bitmap.
	bitmapChunkSize = 256
	// A row holds the tasks of one block of positionsPerBlock positions. A list of inputs runs in the order of its
	// keys, so its rows would otherwise all overlap, and each page of a scan would read all of them.
	positionsPerBlock = 1 << 16
)

func validateBatch(bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) error {
	if batch.Epoch == 0 || len(batch.Results) > MaxBatchResultCount {
		return fmt.Errorf("batch has epoch %d and %d results, expected a positive epoch and at most %d", batch.Epoch, len(batch.Results), MaxBatchResultCount)
	}
	if bucket != nil && bucket.Id != batch.Naming.GetBucketId() {
		return fmt.Errorf("batch has its outputs in bucket %d, but names bucket %d", batch.Naming.GetBucketId(), bucket.Id)
	}
	return nil
}

// commitBatch decides each result by itself. The copies of a result that loses are collected as orphans.
func (m *Machine) commitBatch(bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) *metadatapb.Outcome {
	state := m.getJobState(batch.JobId, true)
	if batch.Epoch < state.Epoch {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	// An empty batch is the fence of the scheduler that ends the job.
	if state.Epoch = batch.Epoch; len(batch.Results) > 0 && m.isJobEndedByRestore(batch.JobId) {
		return newOutcome(metadatapb.Code_CODE_JOB_RESTORED)
	}
	if !state.Open && len(batch.Results) > 0 {
		return newOutcome(metadatapb.Code_CODE_JOB_CLOSED)
	}
	w := newBatchApplier(m, bucket, batch, state)
	defer resultBuffers.Put(w.rowBuffer)
	outcome := &metadatapb.Outcome{ResultCodes: make([]metadatapb.Code, len(batch.Results))}
	m.withOutputLookup(bucket, batch, func(getObject func([]byte) *metadatapb.Object) {
		for position, encoded := range batch.Results {
			if result, err := w.decodeResult(encoded); err != nil {
				outcome.ResultCodes[position], outcome.Message = metadatapb.Code_CODE_INVALID, cmp.Or(outcome.Message, err.Error())
			} else {
				outcome.ResultCodes[position] = w.applyResult(result, getObject)
			}
		}
	})
	if w.flushRow(); w.committedCount > 0 {
		w.committed.save()
	}
	if w.committedCount == len(batch.Results) {
		return nil
	}
	return outcome
}

// batchApplier applies the results of one batch. It reuses its buffers, since a record is encoded at once.
type batchApplier struct {
	*Machine
	bucket    *metadatapb.BucketRef
	request   *metadatapb.ResultBatch
	state     *metadatapb.JobState
	committed ordinalBitmap
	// row collects the committed results, of which firstTask is the first. previousTask is the last that was decoded.
	row                     metadatapb.ResultRow
	firstTask, previousTask []byte
	rowBlock                uint32
	committedCount          int

	decoder metadatapb.ResultDecoder
	key     []byte
	record  metadatapb.Object
	// rowBuffer holds the elements of row.Results.
	rowBuffer *[]byte
}

var resultBuffers = sync.Pool{New: func() any { return new([]byte) }}

func newBatchApplier(m *Machine, bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch, state *metadatapb.JobState) *batchApplier {
	w := &batchApplier{
		Machine: m, bucket: bucket, request: batch, state: state, key: makeKey(tableObject, bucket.GetId(), ""),
		committed: ordinalBitmap{machine: m, prefix: makeResultKey(batch.JobId, ^batch.Phase, nil), chunks: map[uint64][]byte{}},
		row:       metadatapb.ResultRow{Naming: batch.Naming, Results: make([][]byte, 0, len(batch.Results))},
		rowBuffer: resultBuffers.Get().(*[]byte),
	}
	if w.record.ModifiedUnixMs = m.getTime(); batch.Provenance != nil {
		w.record.Attributes = &metadatapb.Attributes{Provenance: batch.Provenance}
	}
	return w
}

// decodeResult requires a bucket for an output with a record, since fences and holds apply through it.
func (w *batchApplier) decodeResult(encoded []byte) (*metadatapb.NewResult, error) {
	result, err := w.decoder.DecodeResult(encoded)
	if err != nil {
		return nil, err
	}
	if bytes.Compare(w.previousTask, result.Task) >= 0 {
		return nil, errors.New("the results are not sorted by task")
	}
	switch w.previousTask = result.Task; {
	case result.Blob == nil:
		return result, nil
	case w.bucket == nil && w.request.NeedsRecord(result):
		return nil, errors.New("the result has an output, but the batch names no bucket")
	case result.Blob.Id.Shard != w.shard:
		return nil, fmt.Errorf("blob ID {%v} does not belong to shard %d", result.Blob.Id, w.shard)
	}
	return result, validateNewBlob(result.Blob, result.Blob.Id)
}

func (w *batchApplier) applyResult(result *metadatapb.NewResult, getObject func(key []byte) *metadatapb.Object) metadatapb.Code {
	if w.committed.contains(result.Ordinal) {
		return metadatapb.Code_CODE_RESULT_EXISTS
	}
	stored := metadatapb.TaskResult{Task: result.Task, Failed: result.Failed, Body: result.Body, Partitions: result.Partitions}
	if w.request.NeedsRecord(result) {
		if code := w.putOutput(result, getObject); code != metadatapb.Code_CODE_OK {
			return code
		}
		stored.OutputKey, stored.OutputBlobId = result.OutputName, result.Blob.Id
	}
	// Each reducer of a shuffle would otherwise look the record up. It follows the record only if these copies fail.
	if result.Blob != nil && (stored.OutputBlobId == nil || len(result.Partitions) > 0) {
		stored.Output = &metadatapb.Object{Blob: result.Blob}
	}
	if position, _ := metadatapb.CutTaskPosition(result.Task); w.firstTask == nil || position/positionsPerBlock != w.rowBlock {
		w.flushRow()
		w.firstTask, w.rowBlock = result.Task, position/positionsPerBlock
	}
	w.committedCount++
	w.committed.insert(result.Ordinal)
	countResult(w.state, w.request.Phase, result.Failed)
	start, size := len(*w.rowBuffer), stored.SizeVT()
	*w.rowBuffer = slices.Grow(*w.rowBuffer, size)[:start+size]
	_, err := stored.MarshalToSizedBufferVT((*w.rowBuffer)[start:])
	w.recordError(err)
	w.row.Results = append(w.row.Results, (*w.rowBuffer)[start:])
	return metadatapb.Code_CODE_OK
}

func (w *batchApplier) flushRow() {
	if len(w.row.Results) > 0 {
		w.putRow(makeResultKey(w.request.JobId, w.request.Phase, w.firstTask), &w.row)
		w.row.Results, *w.rowBuffer = w.row.Results[:0], (*w.rowBuffer)[:0]
	}
}

// putOutput writes the record of result's output. With CODE_DEFERRED the result must be sent again,
// because its key has a staged write or a reservation, and one key may not delay the others of the batch.
func (w *batchApplier) putOutput(result *metadatapb.NewResult, getObject func(key []byte) *metadatapb.Object) metadatapb.Code {
	w.key = w.request.Naming.AppendOutputKey(w.key[:numberKeySize], result.Task, result.OutputName)
	key := objectKey{w.bucket.Id, string(w.key[numberKeySize:])}
	if w.pending.queues[key] != nil || w.reservations[key] != nil && w.HasVersion(format.Version5) {
		return metadatapb.Code_CODE_DEFERRED
	}
	if !result.Blob.IsInline() {
		if result.PlacementEpoch < w.header.PlacementEpoch {
			return metadatapb.Code_CODE_STALE_PLACEMENT
		}
		if !w.consumeSequence(result.Blob.Id, result.Node, result.Progress) {
			return metadatapb.Code_CODE_SEQUENCE_CLOSED
		}
	}
	if w.record.Blob, w.record.Md5 = result.Blob, result.Md5; w.record.Attributes != nil {
		w.record.Attributes.Provenance.InputId = result.InputId
		w.record.Attributes.Provenance.InputUrl, w.record.Attributes.Provenance.InputVersion = result.InputUrl, result.InputVersion
	}
	if isVersioned(w.bucket, w.getBucket(w.bucket.Id, false)) {
		w.record.Key = string(w.key[numberKeySize:])
	}
	w.replaceObject(w.bucket, w.key, getObject(w.key), &w.record)
	return metadatapb.Code_CODE_OK
}

// consumeSequence decides another writer's sequence, so that the caller may link its copies. It fails unless the sequence is
// open and undecided, because the copies of any other may have been collected. progress is the writer's report from node.
func (m *Machine) consumeSequence(id *blobpb.WriteID, node uint32, progress *metadatapb.Progress) bool {
	if progress == nil || !m.recordProgress(&metadatapb.Command{Writer: id.Writer, Node: node, UnixMs: m.unixMs, Progress: progress}) {
		return false
	}
	writer := m.getWriter(id.Writer, true)
	position, isOpen := findSequence(writer, id.Sequence)
	if !isOpen || writer.States[position] != sequenceUndecided {
		return false
	}
	writer.States[position] = sequenceSucceeded
	return true
}

// ordinalBitmap holds the chunks of one phase's bitmap that a batch has read.
type ordinalBitmap struct {
	machine *Machine
	prefix  []byte
	chunks  map[uint64][]byte
}

func (b *ordinalBitmap) makeChunkKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(b.prefix), number)
}

func (b *ordinalBitmap) locateBit(ordinal uint64) (octet *byte, mask byte) {
	number := ordinal / 8 / bitmapChunkSize
	chunk := b.chunks[number]
	if chunk == nil {
		chunk = make([]byte, bitmapChunkSize)
		b.machine.visitValue(b.makeChunkKey(number), func(stored []byte) { copy(chunk, stored) })
		b.chunks[number] = chunk
	}
	return &chunk[ordinal/8%bitmapChunkSize], 1 << (ordinal % 8)
}

func (b *ordinalBitmap) contains(ordinal uint64) bool {
	octet, mask := b.locateBit(ordinal)
	return *octet&mask != 0
}

func (b *ordinalBitmap) insert(ordinal uint64) {
	octet, mask := b.locateBit(ordinal)
	*octet |= mask
}

func (b *ordinalBitmap) save() {
	for _, number := range slices.Sorted(maps.Keys(b.chunks)) {
		b.machine.putValue(b.makeChunkKey(number), b.chunks[number])
	}
}
