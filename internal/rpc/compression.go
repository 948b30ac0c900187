package rpc

// A job's inputs and results repeat most of their bytes, and a large message delays the small ones behind it on the
// connection and on the host's link. So large messages of some types are compressed. See journal/admission.md.

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"

	"github.com/mobula-store/mobula/internal/counter"
)

const (
	// compressedBit marks the payload size of a frame whose payload is an S2 block.
	compressedBit = 1 << 31
	// A smaller message fills few packets. A larger one would occupy its sender for over a millisecond.
	minCompressibleSize, maxCompressibleSize = 8 << 10, 512 << 10
)

var compressibleByteCount, compressedByteCount = counter.Get("rpc_compressible_bytes"), counter.Get("rpc_compressed_bytes")

// Compressible is a message type whose large messages are compressed. IsCompressible is false for one with a secret, since the size reveals repetitions.
type Compressible interface{ IsCompressible() bool }

func shouldCompress(payload encodable, payloadSize int) bool {
	message, isCompressible := payload.(Compressible)
	return isCompressible && payloadSize >= minCompressibleSize && payloadSize <= maxCompressibleSize && message.IsCompressible()
}

// compressFrame shortens an encoded frame in place, unless its payload does not compress.
func compressFrame(frame []byte) []byte {
	payload := frame[frameHeaderSize:]
	buffer := allocateBuffer(s2.MaxEncodedLen(len(payload)))
	defer releaseBuffer(buffer)
	block := s2.Encode(buffer, payload)
	compressibleByteCount.Add(int64(len(payload)))
	compressedByteCount.Add(int64(min(len(block), len(payload))))
	if len(block) >= len(payload) {
		return frame
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(block))|compressedBit)
	return append(frame[:frameHeaderSize], block...)
}

func readCompressedPayload(source io.Reader, blockSize int) ([]byte, error) {
	block := allocateBuffer(blockSize)
	defer releaseBuffer(block)
	if _, err := io.ReadFull(source, block); err != nil {
		return nil, err
	}
	if size, err := s2.DecodedLen(block); err == nil && size > maxCompressibleSize {
		return nil, fmt.Errorf("compressed frame of %d bytes exceeds the limit of %d", size, maxCompressibleSize)
	}
	return s2.Decode(nil, block)
}
