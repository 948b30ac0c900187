package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/mobula-store/mobula/internal/format"
)

const (
	magic              = "MBWL"
	segmentHeaderBytes = 40
	frameHeaderBytes   = 16
	frameAlignment     = 8
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segmentHeader struct {
	number, salt uint64
	// previousLength is the length of the preceding segment, or 0 if it is unknown.
	previousLength uint64
}

func (h segmentHeader) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(magic), format.GetActive())
	for _, field := range []uint64{h.number, h.salt, h.previousLength} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	data = binary.LittleEndian.AppendUint32(data, 0)
	return binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli))
}

// decodeSegmentHeader returns an error only for an intact header of an unknown format version.
func decodeSegmentHeader(data []byte) (header segmentHeader, intact bool, err error) {
	const checksumOffset = segmentHeaderBytes - 4
	if len(data) < segmentHeaderBytes || string(data[:4]) != magic ||
		crc32.Checksum(data[:checksumOffset], castagnoli) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return header, false, nil
	}
	if err := format.CheckVersion("the log segment", binary.LittleEndian.Uint32(data[4:])); err != nil {
		return header, false, err
	}
	return segmentHeader{
		number:         binary.LittleEndian.Uint64(data[8:]),
		salt:           binary.LittleEndian.Uint64(data[16:]),
		previousLength: binary.LittleEndian.Uint64(data[24:]),
	}, true, nil
}

func computeFrameBytes(payloadBytes int) int {
	return (frameHeaderBytes + payloadBytes + frameAlignment - 1) &^ (frameAlignment - 1)
}

// encodeFrameHeader completes a frame whose payload is already in frame[frameHeaderBytes:].
func encodeFrameHeader(frame []byte, payloadBytes int, salt uint64, offset int) {
	clear(frame[frameHeaderBytes+payloadBytes:])
	binary.LittleEndian.PutUint64(frame, salt+uint64(offset))
	binary.LittleEndian.PutUint32(frame[12:], uint32(payloadBytes))
	binary.LittleEndian.PutUint32(frame[8:], crc32.Checksum(frame[12:], castagnoli))
}

func decodeFrame(segment []byte, salt uint64, offset int) (payload []byte, intact bool) {
	frame := segment[offset:]
	if len(frame) < frameHeaderBytes || binary.LittleEndian.Uint64(frame) != salt+uint64(offset) {
		return nil, false
	}
	payloadBytes := int(binary.LittleEndian.Uint32(frame[12:]))
	frameBytes := computeFrameBytes(payloadBytes)
	if frameBytes > len(frame) || crc32.Checksum(frame[12:frameBytes], castagnoli) != binary.LittleEndian.Uint32(frame[8:]) {
		return nil, false
	}
	return frame[frameHeaderBytes : frameHeaderBytes+payloadBytes], true
}
