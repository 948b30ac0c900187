package shard

// A batch commits many tasks' results with one result row, and one record for each output. Exactly-once rests on a
// bitmap of the ordinals that have a result: the first result wins, so a batch can be resent, or rebuilt from any
// of its results. A hold on the outputs' prefix defers the whole batch. See journal/bulk-commit.md.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// MaxBatchResultCount bounds the results of one batch, and so the time for which it delays the writes behind it.
	MaxBatchResultCount = 512
	// bitmapChunkSize is the size in bytes of one row of a bitmap.
	bitmapChunkSize = 256
)

// validateBatch requires a bucket exactly where the batch may write records, since fences and holds apply through it.
func (m *Machine) validateBatch(bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) error {
	if batch.Epoch == 0 || len(batch.Results) > MaxBatchResultCount {
		return fmt.Errorf("batch has epoch %d and %d results, expected a positive epoch and at most %d", batch.Epoch, len(batch.Results), MaxBatchResultCount)
	}
	for position, result := range batch.Results {
		if position > 0 && bytes.Compare(batch.Results[position-1].Task, result.Task) >= 0 {
			return errors.New("the results of the batch are not sorted by task")
		}
		if batch.NeedsRecord(result) && (bucket == nil || bucket.Id != batch.Naming.GetBucketId()) {
			return fmt.Errorf("batch has an output in bucket %d, but names bucket %d", batch.Naming.GetBucketId(), bucket.GetId())
		}
		if output := result.Blob; output != nil {
			if output.Id == nil || output.Id.Shard != m.shard {
				return fmt.Errorf("blob ID {%v} does not belong to shard %d", output.Id, m.shard)
			}
			if err := validateNewBlob(output, output.Id); err != nil {
				return err
			}
		}
	}
	return nil
}

// commitBatch decides each result by itself. The copies of a result that loses are collected as orphans.
func (m *Machine) commitBatch(bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) *metadatapb.Outcome {
	state := m.getJobState(batch.JobId, true)
	if batch.Epoch < state.Epoch {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	if state.Epoch = batch.Epoch; !state.Open && len(batch.Results) > 0 {
		return newOutcome(metadatapb.Code_CODE_JOB_CLOSED)
	}
	committed := ordinalBitmap{machine: m, prefix: makeResultKey(batch.JobId, ^batch.Phase, nil), chunks: map[uint64][]byte{}}
	codes, row := make([]metadatapb.Code, len(batch.Results)), &metadatapb.ResultRow{Naming: batch.Naming}
	var firstTask []byte
	outputs := newOutputWriter(m, bucket, batch)
	m.withOutputLookup(bucket, batch, func(getObject func([]byte) *metadatapb.Object) {
		for position, result := range batch.Results {
			if committed.contains(result.Ordinal) {
				codes[position] = metadatapb.Code_CODE_RESULT_EXISTS
			} else if batch.NeedsRecord(result) {
				codes[position] = outputs.putOutput(result, getObject)
			}
			if codes[position] != metadatapb.Code_CODE_OK {
				continue
			}
			if len(row.Results) == 0 {
				firstTask = result.Task
			}
			committed.insert(result.Ordinal)
			countResult(state, batch.Phase, result.Failed)
			row.Results = append(row.Results, m.encodeResult(batch, result))
		}
	})
	if len(row.Results) > 0 {
		m.putRow(makeResultKey(batch.JobId, batch.Phase, firstTask), row)
		committed.save()
	}
	if len(row.Results) == len(batch.Results) {
		return nil
	}
	return &metadatapb.Outcome{ResultCodes: codes}
}

// outputWriter writes the records of one batch. It reuses its buffers, since a record is encoded at once.
type outputWriter struct {
	*Machine
	bucket *metadatapb.BucketRef
	naming *metadatapb.OutputNaming
	key    []byte
	record metadatapb.Object
}

func newOutputWriter(m *Machine, bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) *outputWriter {
	w := &outputWriter{Machine: m, bucket: bucket, naming: batch.Naming, key: makeKey(tableObject, bucket.GetId(), "")}
	if w.record.ModifiedUnixMs = m.getTime(); batch.Provenance != nil {
		w.record.Attributes = &metadatapb.Attributes{Provenance: batch.Provenance}
	}
	return w
}

// putOutput writes the record of result's output. With CODE_DEFERRED the result must be sent again,
// because its key has a staged write, and one key may not delay the others of the batch.
func (w *outputWriter) putOutput(result *metadatapb.NewResult, getObject func(key []byte) *metadatapb.Object) metadatapb.Code {
	w.key = w.naming.AppendOutputKey(w.key[:numberKeySize], result.Task, result.OutputName)
	if w.pending.queues[objectKey{w.bucket.Id, string(w.key[numberKeySize:])}] != nil {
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

// encodeResult returns result as an element of ResultRow.results.
func (m *Machine) encodeResult(batch *metadatapb.ResultBatch, result *metadatapb.NewResult) []byte {
	stored := metadatapb.TaskResult{Task: result.Task, Failed: result.Failed, Body: result.Body}
	if batch.NeedsRecord(result) {
		stored.OutputKey, stored.OutputBlobId = result.OutputName, result.Blob.Id
	} else if result.Blob != nil {
		stored.Output = &metadatapb.Object{Blob: result.Blob}
	}
	encoded, err := stored.MarshalVT()
	m.recordError(err)
	return encoded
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
