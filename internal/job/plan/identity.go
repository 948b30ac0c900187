package plan

// A task of stage 0 is identified by a position and a name, and its source assigns both. A listing gives a task the
// position of the argument, alternative or line that first selects its object, and the name BUCKET NUL KEY. A table
// gives it its number, and the name task-NUMBER. Committing, ordering and naming outputs use only the encoded identity,
// the row key. See journal/input-order.md.

import (
	"encoding/binary"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// GetRowKey returns the key of the task's row within its stage: the position and the name in stage 0, and the
// big-endian reducer index otherwise. Bytewise order of these keys is the order of the results and the outputs.
func GetRowKey(plan *jobpb.Plan, task *jobpb.Task) []byte {
	if task.Stage > 0 {
		return binary.BigEndian.AppendUint32(nil, task.Reducer)
	}
	if row := task.Row; row != nil {
		rowKey := make([]byte, 0, metadatapb.TaskPositionSize+len(row.Name))
		return append(metadatapb.AppendTaskPosition(rowKey, row.Number), row.Name...)
	}
	input := Location{GetBucket(plan, task.Input.BucketId).GetName(), task.Input.Key}
	rowKey := make([]byte, 0, metadatapb.TaskPositionSize+len(input.Bucket)+1+len(input.Key))
	return AppendInputName(metadatapb.AppendTaskPosition(rowKey, task.Input.Position), input)
}

// AppendInputName appends the name of the task that a listing has for input.
func AppendInputName(buffer []byte, input Location) []byte {
	return append(append(append(buffer, input.Bucket...), 0), input.Key...)
}

// GetMatchKey returns the name of the task with rowKey. Across jobs, GetReuseKey identifies it.
func GetMatchKey(stage uint32, rowKey []byte) []byte {
	if stage > 0 {
		return rowKey
	}
	_, name := metadatapb.CutTaskPosition(rowKey)
	return name
}

// ParseInputRowKey returns the input of the task of a listing that has rowKey.
func ParseInputRowKey(rowKey []byte) Location {
	bucket, key, _ := strings.Cut(string(GetMatchKey(0, rowKey)), "\x00")
	return Location{bucket, key}
}
