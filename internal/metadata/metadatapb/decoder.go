package metadatapb

// The generated decoders allocate each nested message. Those on the path of a job's tasks are reused instead.

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// The numbers of the fields that blobDecoder treats itself.
const (
	blobIDField     = 1
	blobCopiesField = 4
	copyIDField     = 2
)

// blobDecoder decodes into blob, which aliases the encoded bytes.
type blobDecoder struct {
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

func (d *blobDecoder) decodeBlob(encoded []byte) error {
	d.blob = blobpb.Blob{Copies: d.copies[:0]}
	const selected = 1<<blobIDField | 1<<blobCopiesField
	return decodeFields(encoded, &d.blob, selected, func(number protowire.Number, value []byte) error {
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

// cutField removes the first field of encoded, which is not empty. value is nil unless the field is length-delimited.
func cutField(encoded []byte) (number protowire.Number, value, rest []byte, _ error) {
	// Most tags and lengths have one byte.
	if tag := encoded[0]; len(encoded) >= 2 && tag|encoded[1] < 0x80 && protowire.Type(tag&7) == protowire.BytesType {
		if end := 2 + int(encoded[1]); tag>>3 > 0 && end <= len(encoded) {
			return protowire.Number(tag >> 3), encoded[2:end], encoded[end:], nil
		}
	}
	number, wireType, tagSize := protowire.ConsumeTag(encoded)
	if tagSize < 0 {
		return 0, nil, nil, protowire.ParseError(tagSize)
	}
	var valueSize int
	if wireType == protowire.BytesType {
		value, valueSize = protowire.ConsumeBytes(encoded[tagSize:])
	} else {
		valueSize = protowire.ConsumeFieldValue(number, wireType, encoded[tagSize:])
	}
	if valueSize < 0 {
		return 0, nil, nil, protowire.ParseError(valueSize)
	}
	return number, value, encoded[tagSize+valueSize:], nil
}

// decodeFields passes to decodeSelected the nested messages whose field numbers are bits of selected,
// and merges the other fields into message.
func decodeFields(
	encoded []byte, message interface{ UnmarshalVTUnsafe([]byte) error },
	selected uint64, decodeSelected func(protowire.Number, []byte) error,
) error {
	for rest := encoded; len(rest) > 0; {
		unselected := encoded[:len(encoded)-len(rest)]
		number, value, next, err := cutField(rest)
		if err != nil {
			return err
		}
		if rest = next; value == nil || selected>>number&1 == 0 {
			continue
		}
		if encoded = rest; len(unselected) > 0 {
			if err := message.UnmarshalVTUnsafe(unselected); err != nil {
				return err
			}
		}
		if err := decodeSelected(number, value); err != nil {
			return err
		}
	}
	if len(encoded) == 0 {
		return nil
	}
	return message.UnmarshalVTUnsafe(encoded)
}
