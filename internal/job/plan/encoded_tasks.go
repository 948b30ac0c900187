package plan

// The task of most inputs is the input as its shard has encoded it, with a shard and an ordinal. Decoding and encoding
// it again was most of the listing's CPU time. See journal/scheduler-cpu.md.

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// The numbers of the fields of jobpb.Task that an EncodedTask has.
const (
	taskInputField   = 2
	taskShardField   = 20
	taskOrdinalField = 21
)

// EncodedTask is a numbered task of stage 0 that has an existing input, and neither sidecars nor a failure.
type EncodedTask struct {
	metadatapb.InputSummary
	Shard   uint32
	ordinal uint64
	input   []byte
}

// GetEncodedSize returns the number of bytes that AppendTask appends.
func (t *EncodedTask) GetEncodedSize() int {
	const tagSize = 1 + 2 + 2
	return tagSize + protowire.SizeBytes(len(t.input)) + protowire.SizeVarint(uint64(t.Shard)) + protowire.SizeVarint(t.ordinal)
}

// AppendTask appends the encoded jobpb.Task.
func (t *EncodedTask) AppendTask(encoded []byte) []byte {
	encoded = protowire.AppendBytes(protowire.AppendTag(encoded, taskInputField, protowire.BytesType), t.input)
	encoded = protowire.AppendVarint(protowire.AppendTag(encoded, taskShardField, protowire.VarintType), uint64(t.Shard))
	return protowire.AppendVarint(protowire.AppendTag(encoded, taskOrdinalField, protowire.VarintType), t.ordinal)
}

// GetRowKey is the function GetRowKey for t.
func (t *EncodedTask) GetRowKey(plan *jobpb.Plan) []byte {
	var input metadatapb.PinnedObject
	t.copyIdentity(&input)
	return GetRowKey(plan, &jobpb.Task{Input: &input})
}

// copyIdentity sets the fields of input on which a task's row key and output key depend.
func (t *EncodedTask) copyIdentity(input *metadatapb.PinnedObject) {
	input.BucketId, input.Key, input.Position = t.BucketID, aliasString(t.Key), t.Position
}

// aliasString returns a string that is valid while data does not change.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// encodeTasks returns the tasks that BuildTasks and numbering give for the encoded inputs, and reuses the memory of tasks.
// If any of them is no EncodedTask, it reports false and numbers none.
func encodeTasks(plan *jobpb.Plan, numbering *TaskNumbering, inputs [][]byte, tasks []EncodedTask) (_ []EncodedTask, isEncoded bool) {
	if len(plan.Sidecars) > 0 || plan.Table != nil || hasGroupKeyPattern(plan) {
		return tasks, false
	}
	if cap(tasks) < len(inputs) {
		tasks = make([]EncodedTask, len(inputs))
	}
	tasks = tasks[:len(inputs)]
	identity := &jobpb.Task{Input: &metadatapb.PinnedObject{}}
	for index, input := range inputs {
		task := &tasks[index]
		if task.input = input; !task.ParsePinned(input) {
			return tasks, false
		}
		if task.copyIdentity(identity.Input); IsFinalStage(plan, 0) && getFinalKeySize(plan, identity) > metadata.MaxKeyBytes {
			return tasks, false
		}
	}
	for index := range tasks {
		task := &tasks[index]
		task.copyIdentity(identity.Input)
		numbering.NumberTask(identity)
		task.Shard, task.ordinal = identity.Shard, identity.Ordinal
	}
	return tasks, true
}
