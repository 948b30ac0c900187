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

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// MaxBatchResultCount bounds the results of one batch, and so the time for which it delays the writes behind it.
	MaxBatchResultCount = 512
	// bitmapChunkSize is the size in bytes of one row of a bitmap.
	bitmapChunkSize = 256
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
	outcome := &metadatapb.Outcome{ResultCodes: make([]metadatapb.Code, len(batch.Results))}
	m.withOutputLookup(bucket, batch, func(getObject func([]byte) *metadatapb.Object) {
		w.getObject = getObject
		w.isPacked = bucket != nil && getObject == nil && !isVersioned(bucket, m.getBucket(bucket.Id, false)) && m.mayPackBatch(batch)
		if w.isPacked {
			m.recordPrefixWrite(makeOutputPrefix(batch))
		}
		for position, encoded := range batch.Results {
			if result, err := w.decodeResult(encoded); err != nil {
				outcome.ResultCodes[position], outcome.Message = metadatapb.Code_CODE_INVALID, cmp.Or(outcome.Message, err.Error())
			} else {
				outcome.ResultCodes[position] = w.applyResult(result)
			}
		}
	})
	if w.finishRows(); w.committedCount > 0 {
		if w.committed.save(); w.isPacked {
			m.packBatch(&w.record, outcome.ResultCodes)
		}
	}
	if w.committedCount == len(batch.Results) {
		return nil
	}
	return outcome
}

// batchApplier applies the results of one batch.
type batchApplier struct {
	*Machine
	*resultRowBuilder
	bucket    *metadatapb.BucketRef
	state     *metadatapb.JobState
	committed ordinalBitmap
	// getObject is as in withOutputLookup.
	getObject func(key []byte) *metadatapb.Object
	// isPacked leaves the records and the result rows to unpackBatch.
	isPacked bool
	// previousTask is the last that was decoded.
	previousTask   []byte
	committedCount int
}

func newBatchApplier(m *Machine, bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch, state *metadatapb.JobState) *batchApplier {
	w := &batchApplier{
		Machine: m, resultRowBuilder: newResultRowBuilder(batch, m.putRow), bucket: bucket, state: state,
		committed: ordinalBitmap{machine: m, prefix: makeResultKey(batch.JobId, ^batch.Phase, nil), chunks: map[uint64][]byte{}},
	}
	w.record.Index, w.record.ModifiedUnixMs = m.index, m.getTime()
	m.setObjectClock(&w.record)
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

func (w *batchApplier) applyResult(result *metadatapb.NewResult) metadatapb.Code {
	if w.committed.contains(result.Ordinal) {
		return metadatapb.Code_CODE_RESULT_EXISTS
	}
	if w.request.NeedsRecord(result) {
		if code := w.putOutput(result); code != metadatapb.Code_CODE_OK {
			return code
		}
	}
	w.committedCount++
	w.committed.insert(result.Ordinal)
	if countResult(w.state, w.request.Phase, result.Failed); !w.isPacked {
		w.addResult(result)
	}
	return metadatapb.Code_CODE_OK
}

// putOutput writes the record of result's output. With CODE_DEFERRED the result must be sent again,
// because its key has a staged write or a reservation, and one key may not delay the others of the batch.
func (w *batchApplier) putOutput(result *metadatapb.NewResult) metadatapb.Code {
	name := w.setOutputKey(result)
	// A conversion inside an index expression allocates nothing.
	if w.pending.queues[objectKey{w.bucket.Id, string(name)}] != nil ||
		w.reservations[objectKey{w.bucket.Id, string(name)}] != nil && w.HasVersion(format.Version5) {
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
	if w.isPacked {
		w.linkBlob(w.getBucket(w.bucket.Id, true), w.key, result.Blob)
		return metadatapb.Code_CODE_OK
	}
	if w.setRecord(result); isVersioned(w.bucket, w.getBucket(w.bucket.Id, false)) {
		w.record.Key = string(name)
	}
	var current *metadatapb.Object
	if w.getObject != nil {
		current = w.getObject(w.key)
	}
	w.replaceObject(w.bucket, w.key, current, &w.record)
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
