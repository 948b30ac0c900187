package shard

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// This file adds batches of results to the model and the simulation. A task is named after its output's key.

const simulatedBatchPhase = 1

// modelBatches is what batches have done to one job.
type modelBatches struct {
	epoch uint64
	// outputs maps each task with a result to its output, or to the zero ID.
	outputs map[string]writeID
}

func (m *model) getBatches(jobID string) *modelBatches {
	if m.batches[jobID] == nil {
		m.batches[jobID] = &modelBatches{outputs: map[string]writeID{}}
	}
	return m.batches[jobID]
}

func (m *model) commitBatch(bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch) metadatapb.Code {
	job := m.getBatches(batch.JobId)
	if batch.Epoch < job.epoch {
		return metadatapb.Code_CODE_JOB_REVISION
	}
	if job.epoch = batch.Epoch; !m.jobs[batch.JobId] && len(batch.Results) > 0 {
		return metadatapb.Code_CODE_JOB_CLOSED
	}
	for _, encoded := range batch.Results {
		result := &metadatapb.NewResult{}
		_ = result.UnmarshalVT(encoded)
		m.resultCodeCounts[m.commitResult(bucket, job, result)]++
	}
	return metadatapb.Code_CODE_OK
}

func (m *model) commitResult(bucket *metadatapb.BucketRef, job *modelBatches, result *metadatapb.NewResult) metadatapb.Code {
	key, id := string(result.Task), convertWriteID(result.Blob.GetId())
	if _, exists := job.outputs[key]; exists {
		return metadatapb.Code_CODE_RESULT_EXISTS
	}
	if result.Blob != nil {
		if slices.ContainsFunc(m.pending, func(write *modelWrite) bool { return write.key == key && !write.isHeld }) {
			return metadatapb.Code_CODE_DEFERRED
		}
		if len(result.Blob.Copies) > 0 && !m.consumeSequence(id, result) {
			return metadatapb.Code_CODE_SEQUENCE_CLOSED
		}
		m.putObject(bucket, key, id, nil)
	}
	job.outputs[key] = id
	return metadatapb.Code_CODE_OK
}

func (m *model) consumeSequence(id writeID, result *metadatapb.NewResult) bool {
	for sequence := range result.Progress.Mark {
		if !slices.Contains(result.Progress.OpenDistances, result.Progress.Mark-sequence) {
			m.closed[writeID{id.writer, sequence}] = true
		}
	}
	if _, isDecided := m.decided[id]; isDecided || m.closed[id] || m.expired[id.writer] || m.isWaiting(id) || m.stagings[id] != stagingNone {
		return false
	}
	m.decided[id] = metadatapb.Code_CODE_OK
	m.addCopies(&metadatapb.Mutation{
		Writer: id.writer, Sequence: id.sequence,
		Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: &metadatapb.Object{Blob: result.Blob}}},
	})
	return true
}

func (s *simulation) generateBatch(jobID string) *metadatapb.Mutation_CommitBatch {
	prefix := chooseItem(s, []string{"", "", "a", "b/"})
	batch := &metadatapb.ResultBatch{
		JobId: jobID, Phase: simulatedBatchPhase, Epoch: max(1, s.model.getBatches(jobID).epoch) + uint64(s.random.IntN(8)/7),
		Naming: &metadatapb.OutputNaming{BucketId: testBucketID, KeyPrefix: prefix}, Provenance: &metadatapb.Provenance{JobId: jobID},
	}
	return &metadatapb.Mutation_CommitBatch{CommitBatch: batch}
}

// addResults follows the opening of the batch's own sequence, because it opens further ones.
func (s *simulation) addResults(batch *metadatapb.ResultBatch) {
	for position, key := range simulatedKeys {
		if name, hasPrefix := strings.CutPrefix(key, batch.Naming.KeyPrefix); hasPrefix && s.random.IntN(3) == 0 {
			// The ordinals span several chunks of the bitmap.
			result := &metadatapb.NewResult{Ordinal: uint64(position) * 700, Task: []byte(key), OutputName: name}
			s.generateOutput(result)
			batch.Results = append(batch.Results, encodeMessage(s.t, result))
		}
	}
}

// generateOutput gives result no output, an inline one, or the blob of a writer's open sequence. That writer
// may have sent its own mutation for the sequence, and may close it before the batch is delivered.
func (s *simulation) generateOutput(result *metadatapb.NewResult) {
	writer := chooseItem(s, s.writers)
	switch choice := s.random.IntN(10); {
	case choice < 1:
		result.Failed = true
	case choice < 4:
		result.Blob = &blobpb.Blob{Id: &blobpb.WriteID{Shard: testShard, Writer: s.random.Uint64(), Sequence: 1}, Size: 10, Data: make([]byte, 10)}
	default:
		if choice < 7 || len(writer.open) == 0 {
			writer.lastSequence++
			writer.revision++
			put := &metadatapb.PutObject{Object: newObject(writer.id, writer.lastSequence, string(result.Task))}
			s.issued = append(s.issued, put.Object.Blob.Copies[0])
			writer.open = append(writer.open, &metadatapb.Mutation{
				Writer: writer.id, Sequence: writer.lastSequence, Bucket: &metadatapb.BucketRef{Id: testBucketID, Generation: s.model.fencedGeneration + 1},
				Operation: &metadatapb.Mutation_PutObject{PutObject: put},
			})
		}
		if open := chooseRecentItem(s, writer.open, 2); open.GetPutObject() != nil {
			result.Blob, result.Progress = newObject(writer.id, open.Sequence, "").Blob, writer.getProgress()
		}
	}
}

// checkResults compares a paged scan of each job's results with the model.
func (s *simulation) checkResults() {
	for _, jobID := range slices.Sorted(maps.Keys(s.model.batches)) {
		var expected, actual []string
		outputs := s.model.batches[jobID].outputs
		for _, key := range slices.Sorted(maps.Keys(outputs)) {
			current, exists := s.model.objects[key]
			expected = append(expected, fmt.Sprint(key, outputs[key], exists && current == outputs[key]))
		}
		scan := &metadatapb.Query_ScanResults{ScanResults: &metadatapb.ScanResults{JobId: jobID, Phase: simulatedBatchPhase, WithOutputs: true}}
		for _, page := range s.steady.runQuery(&metadatapb.Query{Limit: 1 + s.random.Uint32N(3), Operation: scan}) {
			for _, result := range page.Results {
				actual = append(actual, fmt.Sprint(string(result.Task), convertWriteID(result.OutputBlobId), result.Output != nil))
			}
		}
		require.Equal(s.t, expected, actual, "results of %s", jobID)
	}
}
