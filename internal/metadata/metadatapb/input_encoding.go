package metadatapb

// A page of inputs is built from the stored bytes of their records. See journal/packed-results.md.

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The numbers of the fields of Object that StripForTask keeps, or that StrippedObject reads.
const (
	objectMD5Field        = 3
	objectPartCountField  = 4
	objectModifiedField   = 5
	objectIndexField      = 7
	objectSiblingsField   = 24
	objectFirstIndexField = 100
)

// StrippedObject is an encoded Object with only the fields that StripForTask keeps. Its memory is reused.
type StrippedObject struct {
	// Indexes has only Index and FirstIndex.
	Indexes Object
	encoded []byte
}

// SetObject copies the fields from an encoded Object. It does not check the nested messages.
func (s *StrippedObject) SetObject(encoded []byte) error {
	s.Indexes.Index, s.Indexes.FirstIndex, s.encoded = 0, 0, s.encoded[:0]
	for len(encoded) > 0 {
		number, _, rest, err := cutField(encoded)
		if err != nil {
			return err
		}
		field := encoded[:len(encoded)-len(rest)]
		if number == objectIndexField || number == objectFirstIndexField {
			if err := s.Indexes.UnmarshalVTUnsafe(field); err != nil {
				return err
			}
		}
		switch encoded = rest; number {
		case objectBlobField, objectMD5Field, objectPartCountField, objectModifiedField, objectSiblingsField, objectFirstIndexField:
			s.encoded = append(s.encoded, field...)
		}
	}
	return nil
}

// MeasurePinned returns an upper bound for the bytes that AppendPinned appends.
func (s *StrippedObject) MeasurePinned(pinned *PinnedObject) int {
	const maxOverhead = 48
	return len(pinned.Key) + len(s.encoded) + maxOverhead
}

// AppendPinned appends the encoding that pinned has with s as its object.
func (s *StrippedObject) AppendPinned(buffer []byte, pinned *PinnedObject) []byte {
	buffer = appendMessage(buffer, &PinnedObject{BucketId: pinned.BucketId, Key: pinned.Key})
	buffer = protowire.AppendBytes(protowire.AppendTag(buffer, pinnedObjectField, protowire.BytesType), s.encoded)
	return appendMessage(buffer, &PinnedObject{Position: pinned.Position, IsLatestWrite: pinned.IsLatestWrite})
}

func appendMessage(buffer []byte, message *PinnedObject) []byte {
	start, size := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, _ = message.MarshalToSizedBufferVT(buffer[start:]) // The generated encoder of this message has no error.
	return buffer
}
