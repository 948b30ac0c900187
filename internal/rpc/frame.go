package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/mobula-store/mobula/internal/chunkpool"
)

// MaxMessageSize bounds an encoded request or response.
const MaxMessageSize = 64 << 20

// A frame is a little-endian header followed by a payload:
//
//	payload size u32 | kind u8 | code u8 | method u32 | timeout ms u32 | call ID u64
//
// The payload of a response whose code is not OK is the error's text. The size may have compressedBit.
const frameHeaderSize = 22

type frameKind uint8

const (
	requestFrame frameKind = iota + 1
	oneWayFrame
	responseFrame
	pingFrame
	pongFrame
)

type frameHeader struct {
	kind    frameKind
	code    Code
	method  uint32
	timeout time.Duration
	callID  uint64
	// buffer holds the payload of a received frame, if that is pooled.
	buffer *chunkpool.Buffer
}

// encodable is the encoding half of a vtprotobuf message.
type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Empty is a message without fields.
type Empty struct{}

// SizeVT returns 0.
func (*Empty) SizeVT() int { return 0 }

// MarshalToSizedBufferVT writes nothing.
func (*Empty) MarshalToSizedBufferVT([]byte) (int, error) { return 0, nil }

// UnmarshalVT ignores its input, as protobuf does with unknown fields.
func (*Empty) UnmarshalVT([]byte) error { return nil }

// errorText is the payload of a failed response.
type errorText string

func (e errorText) SizeVT() int { return len(e) }

func (e errorText) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, e), nil }

// encodeFrame fills frame, whose size is frameHeaderSize + payload.SizeVT().
func encodeFrame(frame []byte, header frameHeader, payload encodable) error {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize+len(getUnencodedBytes(payload).Data)))
	frame[4], frame[5] = byte(header.kind), byte(header.code)
	binary.LittleEndian.PutUint32(frame[6:], header.method)
	binary.LittleEndian.PutUint32(frame[10:], uint32(min(header.timeout.Milliseconds(), 1<<32-1)))
	binary.LittleEndian.PutUint64(frame[14:], header.callID)
	_, err := payload.MarshalToSizedBufferVT(frame[frameHeaderSize:])
	return err
}

// decodeHeader reads the first frameHeaderSize bytes of frame. sizeField may have compressedBit.
func decodeHeader(frame []byte) (header frameHeader, sizeField uint32) {
	return frameHeader{
		kind:    frameKind(frame[4]),
		code:    Code(frame[5]),
		method:  binary.LittleEndian.Uint32(frame[6:]),
		timeout: time.Duration(binary.LittleEndian.Uint32(frame[10:])) * time.Millisecond,
		callID:  binary.LittleEndian.Uint64(frame[14:]),
	}, binary.LittleEndian.Uint32(frame)
}

// frameReader decodes frames. The receiver owns each payload.
type frameReader struct {
	source io.Reader
	header [frameHeaderSize]byte
}

func (r *frameReader) readFrame() (frameHeader, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return frameHeader{}, nil, err
	}
	header, sizeField := decodeHeader(r.header[:])
	size := sizeField &^ compressedBit
	if size > MaxMessageSize {
		return frameHeader{}, nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, MaxMessageSize)
	}
	var payload []byte
	var err error
	if size == sizeField {
		payload, header.buffer = allocatePayload(header.callID, size)
		_, err = io.ReadFull(r.source, payload)
	} else {
		payload, err = readCompressedPayload(r.source, int(size))
	}
	return header, payload, err
}
