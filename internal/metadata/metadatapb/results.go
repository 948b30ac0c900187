package metadatapb

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// PeekResultTask returns the task of an encoded NewResult or element of a ResultRow, which is its first field. It returns nil for a malformed one.
func PeekResultTask(encoded []byte) []byte {
	_, _, tagSize := protowire.ConsumeTag(encoded)
	task, _ := protowire.ConsumeBytes(encoded[max(0, tagSize):])
	return task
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
