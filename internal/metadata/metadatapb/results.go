package metadatapb

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// PeekResultTask returns the task of an encoded NewResult or element of a ResultRow, which is its first field. It returns nil for a malformed one.
func PeekResultTask(encoded []byte) []byte {
	_, _, tagSize := protowire.ConsumeTag(encoded)
	task, _ := protowire.ConsumeBytes(encoded[max(0, tagSize):])
	return task
}

const (
	// positionMarker starts a task that has a position. It sorts after every name, since those are UTF-8.
	positionMarker = 0xff
	// TaskPositionSize is the largest number of bytes that AppendTaskPosition appends.
	TaskPositionSize = 5
)

// AppendTaskPosition appends the start of a TaskResult's task, which its name follows. Tasks then sort by position, and
// by name within one. Position 0 has no bytes, so all tasks of formats 1 to 3 have that position.
func AppendTaskPosition(task []byte, position uint32) []byte {
	if position == 0 {
		return task
	}
	return binary.BigEndian.AppendUint32(append(task, positionMarker), position)
}

// CutTaskPosition is the inverse of AppendTaskPosition.
func CutTaskPosition(task []byte) (position uint32, name []byte) {
	if len(task) < TaskPositionSize || task[0] != positionMarker {
		return 0, task
	}
	return binary.BigEndian.Uint32(task[1:]), task[TaskPositionSize:]
}

// ResultDecoder decodes a NewResult with an inline output without an allocation.
type ResultDecoder struct {
	result          NewResult
	blob            blobpb.Blob
	blobID, inputID blobpb.WriteID
}

// DecodeResult returns a result that aliases encoded, and is valid until the next call.
func (d *ResultDecoder) DecodeResult(encoded []byte) (*NewResult, error) {
	*d = ResultDecoder{}
	d.result.Blob, d.blob.Id, d.result.InputId = &d.blob, &d.blobID, &d.inputID
	err := d.result.UnmarshalVTUnsafe(encoded)
	// No writer has the ID zero.
	if d.blobID.Writer == 0 {
		d.result.Blob = nil
	}
	if d.inputID.Writer == 0 {
		d.result.InputId = nil
	}
	return &d.result, err
}

// AppendOutputKey appends the key of the output of task. name is empty unless the output has a name of its own.
func (n *OutputNaming) AppendOutputKey(key, task []byte, name string) []byte {
	key = append(key, n.GetKeyPrefix()...)
	if name != "" {
		return append(key, name...)
	}
	_, task = CutTaskPosition(task)
	bucket, inputKey, hasBucket := bytes.Cut(task, []byte{0})
	if key = append(key, bucket...); hasBucket {
		key = append(append(key, '/'), inputKey...)
	}
	return append(key, n.GetKeySuffix()...)
}

// NeedsRecord reports whether the output of result, which belongs to the batch, becomes an object.
func (b *ResultBatch) NeedsRecord(result *NewResult) bool {
	return result.Blob != nil && (b.Provenance != nil || !result.Blob.IsInline())
}
