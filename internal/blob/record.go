package blob

import (
	"bytes"
	"encoding/binary"

	"github.com/mobula-store/mobula/internal/checksum"
)

// A segment is a sequence of records:
//
//	magic[4] headerCRC[4] shard[4] writer[8] sequence[8] sizes[4] checksum[8] label[labelSize] data[size]
//
// sizes is labelSize<<21|size. Format version 1 has no labels.
// headerCRC is the CRC-32C of the following 32 bytes and the label, seeded with the segment's random salt.
// A scan that resumes after damage therefore rejects records that are part of a user's data.
const (
	recordMagic      = "\xb7MOB"
	recordHeaderSize = 40
	encodedKeySize   = 20
	dataSizeBits     = 21
	maxHeaderSize    = recordHeaderSize + 1<<(32-dataSizeBits)
)

var littleEndian = binary.LittleEndian

type recordHeader struct {
	key      key
	size     int
	checksum uint64
	label    []byte
}

func appendKey(buffer []byte, k key) []byte {
	buffer = littleEndian.AppendUint32(buffer, k.shard)
	buffer = littleEndian.AppendUint64(buffer, k.writer)
	return littleEndian.AppendUint64(buffer, k.sequence)
}

func decodeKey(buffer []byte) key {
	return key{shard: littleEndian.Uint32(buffer), writer: littleEndian.Uint64(buffer[4:]), sequence: littleEndian.Uint64(buffer[12:])}
}

func appendRecord(buffer []byte, salt uint32, k key, data []byte, sum uint64, label []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, recordMagic+"\x00\x00\x00\x00"...)
	buffer = appendKey(buffer, k)
	buffer = littleEndian.AppendUint32(buffer, uint32(len(label)<<dataSizeBits|len(data)))
	buffer = append(littleEndian.AppendUint64(buffer, sum), label...)
	littleEndian.PutUint32(buffer[start+4:], checksum.UpdateBlock(salt, buffer[start+8:]))
	return append(buffer, data...)
}

func decodeRecordHeader(buffer []byte, salt uint32) (header recordHeader, valid bool) {
	if len(buffer) < recordHeaderSize || string(buffer[:4]) != recordMagic {
		return recordHeader{}, false
	}
	sizes := int(littleEndian.Uint32(buffer[28:]))
	end := recordHeaderSize + sizes>>dataSizeBits
	if end > len(buffer) || littleEndian.Uint32(buffer[4:]) != checksum.UpdateBlock(salt, buffer[8:end]) {
		return recordHeader{}, false
	}
	header = recordHeader{decodeKey(buffer[8:]), sizes & (1<<dataSizeBits - 1), littleEndian.Uint64(buffer[32:]), buffer[recordHeaderSize:end]}
	return header, header.size <= MaxSmallSize
}

// scanRecords returns an entry for each valid record header in content, and for each that correctHeader returns
// for the offset at which one is expected. Entries with a damaged header or data have corruptFlag.
func scanRecords(content []byte, number, salt uint32, correctHeader func(offset int) []byte) []entry {
	var entries []entry
	for offset := 0; ; {
		header, isIntact := decodeRecordHeader(content[min(offset, len(content)):], salt)
		isKnown := isIntact
		if !isKnown {
			header, isKnown = decodeRecordHeader(correctHeader(offset), salt)
		}
		for !isKnown {
			offset = min(offset+1, len(content))
			distance := bytes.Index(content[offset:], []byte(recordMagic))
			if distance < 0 {
				return entries
			}
			offset += distance
			header, isIntact = decodeRecordHeader(content[offset:], salt)
			isKnown = isIntact
		}
		e := makeSmallEntry(header.key, number, int64(offset), header.size, len(header.label))
		offset += int(e.getRecordSize())
		if !isIntact || offset > len(content) || checksum.Compute(content[offset-header.size:offset]) != header.checksum {
			e.location |= corruptFlag
		}
		entries = append(entries, e)
	}
}
