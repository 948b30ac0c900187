package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/mobula-store/mobula/internal/format"
)

const (
	magic              = "MBWL"
	segmentHeaderBytes = 40
	frameHeaderBytes   = 16
	frameAlignment     = 8
	// A smaller payload would rarely save a block of the disk.
	minCompressibleBytes = 4 << 10
	// Only a checkpoint of a long backlog is larger, and a second buffer for it would double its memory.
	maxCompressibleBytes = 64 << 20
)

// The encodings of a payload.
const (
	encodingRaw = 0
	// encodingS2 exists since format version 4.
	encodingS2 = 1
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

// frameEncoder keeps its buffers between frames.
type frameEncoder struct{ frameBuffer, blockBuffer []byte }

// encodeFrame returns a frame that is valid until the next call. payloadBytes is the size of payload.
func (e *frameEncoder) encodeFrame(payload Payload, payloadBytes int, salt uint64, offset int) ([]byte, error) {
	if payloadBytes > math.MaxUint32 {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", payloadBytes, math.MaxUint32)
	}
	frame := resizeBuffer(&e.frameBuffer, computeFrameBytes(payloadBytes))
	body := frame[frameHeaderBytes:][:payloadBytes]
	if _, err := payload.MarshalToSizedBufferVT(body); err != nil {
		return nil, err
	}
	encoding := uint32(encodingRaw)
	if payloadBytes >= minCompressibleBytes && payloadBytes <= maxCompressibleBytes {
		if block := s2.Encode(resizeBuffer(&e.blockBuffer, s2.MaxEncodedLen(payloadBytes)), body); len(block) < payloadBytes {
			body, encoding = body[:copy(body, block)], encodingS2
		}
	}
	frame = frame[:computeFrameBytes(len(body))]
	clear(frame[frameHeaderBytes+len(body):])
	binary.LittleEndian.PutUint64(frame, salt+uint64(offset)+uint64(encoding))
	binary.LittleEndian.PutUint32(frame[12:], uint32(len(body)))
	binary.LittleEndian.PutUint32(frame[8:], crc32.Update(encoding, castagnoli, frame[12:]))
	return frame, nil
}

// resizeBuffer returns size bytes, and stores them in retained unless they exceed maxRetainedBufferBytes.
func resizeBuffer(retained *[]byte, size int) []byte {
	buffer := slices.Grow((*retained)[:0], size)[:size]
	if cap(buffer) <= maxRetainedBufferBytes {
		*retained = buffer
	}
	return buffer
}

// decodeFrame returns a frameBytes of 0 unless an intact frame starts at offset, and an error only for an intact one.
func decodeFrame(segment []byte, salt uint64, offset int) (payload []byte, frameBytes int, err error) {
	frame := segment[offset:]
	if len(frame) < frameHeaderBytes {
		return nil, 0, nil
	}
	encoding := binary.LittleEndian.Uint64(frame) - salt - uint64(offset)
	if encoding > encodingS2 {
		return nil, 0, nil
	}
	bodyBytes := int(binary.LittleEndian.Uint32(frame[12:]))
	frameBytes = computeFrameBytes(bodyBytes)
	if frameBytes > len(frame) || crc32.Update(uint32(encoding), castagnoli, frame[12:frameBytes]) != binary.LittleEndian.Uint32(frame[8:]) {
		return nil, 0, nil
	}
	if payload = frame[frameHeaderBytes:][:bodyBytes]; encoding == encodingS2 {
		payload, err = s2.Decode(nil, payload)
	}
	return payload, frameBytes, err
}
