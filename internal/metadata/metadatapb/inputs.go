package metadatapb

// Listing a job's inputs was bound by allocation, on the shards and on the scheduler. See journal/job-tail.md.

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// The numbers of the fields that InputDecoder treats itself.
const (
	pinnedObjectField     = 3
	objectBlobField       = 2
	objectAttributesField = 6
	objectPartRunsField   = 8
	blobIDField           = 1
	blobCopiesField       = 4
	copyIDField           = 2
)

// InputDecoder decodes an object, without its attributes and part sizes, and usually without an allocation.
// What it returns aliases the encoded bytes, and is valid until the next call.
type InputDecoder struct {
	pinned PinnedObject
	object Object
	blob   blobpb.Blob
	blobID blobpb.WriteID
	// copies and copyStorage have room for the usual number of copies.
	copies      [2]*blobpb.Copy
	copyStorage [2]decodedCopy
}

type decodedCopy struct {
	blobCopy blobpb.Copy
	id       blobpb.WriteID
}

// DecodePinned decodes an element of Answer.encoded_pinned.
func (d *InputDecoder) DecodePinned(encoded []byte) (*PinnedObject, error) {
	d.pinned = PinnedObject{}
	return &d.pinned, decodeFields(encoded, &d.pinned, 1<<pinnedObjectField, func(_ protowire.Number, value []byte) (err error) {
		d.pinned.Object, err = d.DecodeObject(value)
		return err
	})
}

// DecodeObject decodes an Object.
func (d *InputDecoder) DecodeObject(encoded []byte) (*Object, error) {
	d.object = Object{}
	const selected = 1<<objectBlobField | 1<<objectAttributesField | 1<<objectPartRunsField
	return &d.object, decodeFields(encoded, &d.object, selected, func(number protowire.Number, value []byte) error {
		if number != objectBlobField {
			return nil
		}
		d.object.Blob = &d.blob
		return d.decodeBlob(value)
	})
}

func (d *InputDecoder) decodeBlob(encoded []byte) error {
	d.blob = blobpb.Blob{Copies: d.copies[:0]}
	return decodeFields(encoded, &d.blob, 1<<blobIDField|1<<blobCopiesField, func(number protowire.Number, value []byte) error {
		if number == blobIDField {
			d.blobID, d.blob.Id = blobpb.WriteID{}, &d.blobID
			return d.blobID.UnmarshalVTUnsafe(value)
		}
		var next *decodedCopy
		if index := len(d.blob.Copies); index < len(d.copyStorage) {
			next, d.copyStorage[index] = &d.copyStorage[index], decodedCopy{}
		} else {
			next = &decodedCopy{}
		}
		d.blob.Copies = append(d.blob.Copies, &next.blobCopy)
		return decodeFields(value, &next.blobCopy, 1<<copyIDField, func(_ protowire.Number, value []byte) error {
			next.blobCopy.Id = &next.id
			return next.id.UnmarshalVTUnsafe(value)
		})
	})
}

// decodeFields passes to decodeSelected the nested messages whose field numbers are bits of selected, and merges the other fields into message.
func decodeFields(encoded []byte, message interface{ UnmarshalVTUnsafe([]byte) error }, selected uint64, decodeSelected func(protowire.Number, []byte) error) error {
	for offset := 0; offset < len(encoded); {
		number, wireType, tagSize := protowire.ConsumeTag(encoded[offset:])
		if tagSize < 0 {
			return protowire.ParseError(tagSize)
		}
		start := offset + tagSize
		valueSize := protowire.ConsumeFieldValue(number, wireType, encoded[start:])
		if valueSize < 0 {
			return protowire.ParseError(valueSize)
		}
		if wireType != protowire.BytesType || selected>>number&1 == 0 {
			offset = start + valueSize
			continue
		}
		if err := message.UnmarshalVTUnsafe(encoded[:offset]); err != nil {
			return err
		}
		value, _ := protowire.ConsumeBytes(encoded[start:])
		if err := decodeSelected(number, value); err != nil {
			return err
		}
		encoded, offset = encoded[start+valueSize:], 0
	}
	return message.UnmarshalVTUnsafe(encoded)
}
