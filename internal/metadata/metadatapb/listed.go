package metadatapb

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

const blobDataField = 5

// DecodeListedObject decodes what a listing reports of a stored Object. Of the blob, that is its size and checksum. See journal/listing.md.
func DecodeListedObject(encoded []byte) (*Object, error) {
	var listed struct {
		object Object
		blob   blobpb.Blob
	}
	const skippedInBlob = 1<<blobIDField | 1<<blobCopiesField | 1<<blobDataField
	err := decodeFields(bytes.Clone(encoded), &listed.object, 1<<objectBlobField|1<<objectAttributesField|1<<objectPartRunsField, func(number protowire.Number, value []byte) error {
		if number != objectBlobField {
			return nil
		}
		listed.object.Blob = &listed.blob
		return decodeFields(value, &listed.blob, skippedInBlob, func(protowire.Number, []byte) error { return nil })
	})
	listed.object.InvocationId = 0
	return &listed.object, err
}
