package metadatapb

// The index of a shuffle output lists only its non-empty partitions, so that a shard can skip it for the other
// reducers. It is a varint of twice the partition count, plus one if there are checksums. Each partition
// follows as varints of its distance from the previous one and of its size, and then its little-endian CRC-32C.
// See journal/sparse-shuffle.md.

import (
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// EncodePartitions returns the index of an output that is the concatenation of partitions. checksums may be empty.
func EncodePartitions(sizes []int64, checksums []uint32) []byte {
	encoded, previous := binary.AppendUvarint(nil, uint64(2*len(sizes)+min(1, len(checksums)))), 0
	for partition, size := range sizes {
		if size == 0 {
			continue
		}
		encoded, previous = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(partition-previous)), uint64(size)), partition
		if len(checksums) > 0 {
			encoded = binary.LittleEndian.AppendUint32(encoded, checksums[partition])
		}
	}
	return encoded
}

// partitionEntry is a non-empty partition.
type partitionEntry struct {
	partition, offset, size uint64
	checksum                uint32
}

func listPartitions(encoded []byte) iter.Seq[partitionEntry] {
	return func(yield func(partitionEntry) bool) {
		rest := encoded
		readVarint := func() uint64 {
			value, size := binary.Uvarint(rest)
			rest = rest[min(len(rest), max(1, size)):]
			return value
		}
		hasChecksums := readVarint()%2 == 1
		for entry := (partitionEntry{}); len(rest) > 0; entry.offset += entry.size {
			entry.partition += readVarint()
			if entry.size = readVarint(); hasChecksums && len(rest) >= 4 {
				entry.checksum, rest = binary.LittleEndian.Uint32(rest), rest[4:]
			}
			if !yield(entry) {
				return
			}
		}
	}
}

// DecodePartitions is the inverse of EncodePartitions.
func DecodePartitions(encoded []byte) (sizes []int64, checksums []uint32) {
	header, _ := binary.Uvarint(encoded)
	sizes, checksums = make([]int64, header/2), make([]uint32, header/2)
	for entry := range listPartitions(encoded) {
		sizes[entry.partition], checksums[entry.partition] = int64(entry.size), entry.checksum
	}
	return sizes, checksums[:header/2*(header%2)]
}

// FindPartition returns the range of one partition in an output with this index, or nil if it is empty.
func FindPartition(encoded []byte, partition uint32) *OutputRange {
	for entry := range listPartitions(encoded) {
		if entry.partition == uint64(partition) {
			return &OutputRange{Offset: int64(entry.offset), Length: int64(entry.size), Checksum: entry.checksum}
		}
		if entry.partition > uint64(partition) {
			break
		}
	}
	return nil
}

// partitionsField is the number of TaskResult.partitions.
const partitionsField = 10

// PeekPartitions returns the index in an encoded TaskResult, or nil.
func PeekPartitions(encoded []byte) []byte {
	for {
		number, kind, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 {
			return nil
		}
		if encoded = encoded[tagSize:]; number == partitionsField {
			index, _ := protowire.ConsumeBytes(encoded)
			return index
		}
		encoded = encoded[max(0, protowire.ConsumeFieldValue(number, kind, encoded)):]
	}
}
