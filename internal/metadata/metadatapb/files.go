package metadatapb

import (
	"strconv"
	"strings"

	"github.com/cockroachdb/crlib/crbytes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// FormatFileID returns StagedFile.Id for a file that its node has not staged. No node may write its staged key.
func FormatFileID(ticket *blobpb.WriteID) string {
	return string(appendFileID(make([]byte, 0, 32), ticket))
}

// IsFileIDOf reports whether id is FormatFileID(ticket).
func IsFileIDOf(id string, ticket *blobpb.WriteID) bool {
	return id == string(appendFileID(make([]byte, 0, 32), ticket))
}

func appendFileID(id []byte, ticket *blobpb.WriteID) []byte {
	id = append(strconv.AppendUint(id, uint64(ticket.Shard), 36), '-')
	id = append(strconv.AppendUint(id, ticket.Writer, 36), '-')
	return strconv.AppendUint(id, ticket.Sequence, 36)
}

// IsTicketFileID reports whether id is a result of FormatFileID.
func IsTicketFileID(id string) bool { return strings.Contains(id, "-") }

// FindKeyPrefix returns the bytes with which the keys of all encoded files start. A StagedFile's key is its first field.
func FindKeyPrefix(files [][]byte) (prefix []byte) {
	for index, encoded := range files {
		if key := PeekResultTask(encoded); index == 0 {
			prefix = key
		} else {
			prefix = prefix[:crbytes.CommonPrefix(prefix, key)]
		}
	}
	return prefix
}

// The numbers of the fields that FileDecoder treats itself.
const (
	fileConditionField        = 3
	fileAttributesField       = 4
	fileBlobField             = 7
	attributesProvenanceField = 4
)

// FileDecoder decodes a StagedFile, usually without an allocation.
type FileDecoder struct {
	file       StagedFile
	condition  Condition
	attributes Attributes
	provenance Provenance
	blobDecoder
}

// DecodeFile returns a file that aliases encoded, and is valid until the next call.
func (d *FileDecoder) DecodeFile(encoded []byte) (*StagedFile, error) {
	d.file = StagedFile{}
	const selected = 1<<fileConditionField | 1<<fileAttributesField | 1<<fileBlobField
	return &d.file, decodeFields(encoded, &d.file, selected, func(number protowire.Number, value []byte) error {
		switch number {
		case fileConditionField:
			d.condition, d.file.Condition = Condition{}, &d.condition
			return d.condition.UnmarshalVTUnsafe(value)
		case fileAttributesField:
			return d.decodeAttributes(value)
		}
		d.file.Blob = &d.blob
		return d.decodeBlob(value)
	})
}

func (d *FileDecoder) decodeAttributes(encoded []byte) error {
	d.attributes, d.file.Attributes = Attributes{}, &d.attributes
	return decodeFields(encoded, &d.attributes, 1<<attributesProvenanceField, func(_ protowire.Number, value []byte) error {
		d.provenance, d.attributes.Provenance = Provenance{}, &d.provenance
		return d.provenance.UnmarshalVTUnsafe(value)
	})
}

// ReportDecoder decodes a WriterReport without an allocation.
type ReportDecoder struct {
	report   WriterReport
	progress Progress
}

// DecodeWithoutSequences skips Progress.OpenDistances. Its result is valid until the next call.
func (d *ReportDecoder) DecodeWithoutSequences(encoded []byte) (*WriterReport, error) {
	const reportProgressField, progressDistancesField = 3, 3
	d.report = WriterReport{}
	return &d.report, decodeFields(encoded, &d.report, 1<<reportProgressField, func(_ protowire.Number, value []byte) error {
		d.progress, d.report.Progress = Progress{}, &d.progress
		return decodeFields(value, &d.progress, 1<<progressDistancesField, func(protowire.Number, []byte) error { return nil })
	})
}

// EncodeMessages returns the value of a repeated field of encoded messages.
func EncodeMessages[Message interface{ MarshalVT() ([]byte, error) }](messages []Message) (encoded [][]byte, err error) {
	encoded = make([][]byte, len(messages))
	for index, message := range messages {
		if encoded[index], err = message.MarshalVT(); err != nil {
			return nil, err
		}
	}
	return encoded, nil
}
