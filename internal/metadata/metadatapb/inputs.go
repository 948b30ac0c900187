package metadatapb

// Listing a job's inputs was bound by allocation, on the shards and on the scheduler. See journal/job-tail.md.

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of the fields that InputDecoder treats itself.
const (
	pinnedObjectField     = 3
	objectBlobField       = 2
	objectAttributesField = 6
	objectPartRunsField   = 8
)

// InputDecoder decodes an object, without its attributes and part sizes, and usually without an allocation.
// What it returns aliases the encoded bytes, and is valid until the next call.
type InputDecoder struct {
	pinned PinnedObject
	object Object
	blobDecoder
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
