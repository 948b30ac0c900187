package metadatapb

// A scheduler forwards a job's inputs and results as it has received them, and reads only the fields that it needs.
// See journal/scheduler-cpu.md.

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// The tags of the fields that are read without a decoder.
const (
	pinnedBucketTag   = 1<<3 | uint64(protowire.VarintType)
	pinnedKeyTag      = 2<<3 | uint64(protowire.BytesType)
	pinnedObjectTag   = pinnedObjectField<<3 | uint64(protowire.BytesType)
	pinnedPositionTag = 4<<3 | uint64(protowire.VarintType)
	objectBlobTag     = objectBlobField<<3 | uint64(protowire.BytesType)
	objectSiblingsTag = 24<<3 | uint64(protowire.BytesType)
	blobSizeTag       = 2<<3 | uint64(protowire.VarintType)
	blobChecksumTag   = 3<<3 | uint64(protowire.Fixed64Type)
	blobCopiesTag     = blobCopiesField<<3 | uint64(protowire.BytesType)
	copyNodeTag       = 1<<3 | uint64(protowire.Fixed32Type)
	resultProgressTag = 9<<3 | uint64(protowire.BytesType)
)

// maxFieldTag is the largest that protobuf permits. A generated decoder would truncate a larger field number.
const maxFieldTag = uint64(protowire.MaxValidNumber)<<3 | 7

// readField parses the field at offset, which is inside encoded, and returns the offset of the next one. That is negative
// if the field is malformed or a group. A length-delimited field has its length as value, and its bytes before end.
func readField(encoded []byte, offset int) (tag, value uint64, end int) {
	if tag, end = uint64(encoded[offset]), offset+1; tag >= 0x80 {
		var size int
		if tag, size = binary.Uvarint(encoded[offset:]); size <= 0 || tag > maxFieldTag {
			return 0, 0, -1
		}
		end = offset + size
	}
	switch rest, wireType := encoded[end:], protowire.Type(tag&7); {
	case wireType == protowire.Fixed64Type && len(rest) >= 8:
		return tag, binary.LittleEndian.Uint64(rest), end + 8
	case wireType == protowire.Fixed32Type && len(rest) >= 4:
		return tag, uint64(binary.LittleEndian.Uint32(rest)), end + 4
	case wireType == protowire.VarintType || wireType == protowire.BytesType:
		value, size := binary.Uvarint(rest)
		if size > 0 && wireType == protowire.VarintType {
			return tag, value, end + size
		}
		if size > 0 && value <= uint64(len(rest)-size) {
			return tag, value, end + size + int(value)
		}
	}
	return 0, 0, -1
}

// InputSummary has the fields of a PinnedObject that identify and place its task.
type InputSummary struct {
	// Key aliases the encoded input.
	Key                []byte
	BucketID, Checksum uint64
	Size               int64
	// Nodes has the nodes of the first CopyCount copies.
	Nodes               [2]uint32
	CopyCount, Position uint32
}

// ParsePinned replaces s by the summary of an element of Answer.encoded_pinned. It reports false if that is
// malformed, or has no blob, more copies than s.Nodes, or siblings.
func (s *InputSummary) ParsePinned(encoded []byte) (isComplete bool) {
	*s = InputSummary{}
	for offset := 0; offset < len(encoded); {
		tag, value, end := readField(encoded, offset)
		switch offset = end; {
		case end < 0:
			return false
		case tag == pinnedBucketTag:
			s.BucketID = value
		case tag == pinnedKeyTag:
			s.Key = encoded[end-int(value) : end]
		case tag == pinnedPositionTag:
			s.Position = uint32(value)
		case tag == pinnedObjectTag:
			isComplete = s.parseObject(encoded[end-int(value) : end])
		}
	}
	return isComplete
}

func (s *InputSummary) parseObject(encoded []byte) (isComplete bool) {
	for offset := 0; offset < len(encoded); {
		tag, value, end := readField(encoded, offset)
		switch offset = end; {
		case end < 0 || tag == objectSiblingsTag:
			return false
		case tag == objectBlobTag:
			isComplete = s.parseBlob(encoded[end-int(value) : end])
		}
	}
	return isComplete
}

func (s *InputSummary) parseBlob(encoded []byte) (isComplete bool) {
	for offset := 0; offset < len(encoded); {
		tag, value, end := readField(encoded, offset)
		switch offset = end; {
		case end < 0:
			return false
		case tag == blobSizeTag:
			s.Size = int64(value)
		case tag == blobChecksumTag:
			s.Checksum = value
		case tag == blobCopiesTag:
			// Encoders write the node first.
			stored := encoded[end-int(value) : end]
			if int(s.CopyCount) == len(s.Nodes) || len(stored) < 5 || uint64(stored[0]) != copyNodeTag {
				return false
			}
			s.Nodes[s.CopyCount] = binary.LittleEndian.Uint32(stored[1:])
			s.CopyCount++
		}
	}
	return true
}

// MayHaveProgress reports false only if an encoded NewResult consists of whole fields, none of which is its progress.
func MayHaveProgress(encoded []byte) bool {
	for offset := 0; offset < len(encoded); {
		var tag uint64
		if tag, _, offset = readField(encoded, offset); offset < 0 || tag == resultProgressTag {
			return true
		}
	}
	return false
}
