// Package gunzip decompresses a small gzip file (RFC 1952 and 1951) that is in memory, faster than a streaming decoder can
// (journal/persistent-processes.md). It reports no errors: it refuses whatever is damaged or unusual, and the caller then runs gzip.
package gunzip

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const (
	// Magic starts each member: two identifying bytes and the method, DEFLATE.
	Magic = "\x1f\x8b\x08"

	headerBytes, trailerBytes = 10, 8
	textFlag                  = 1 << 0
	extraFlag                 = 1 << 2
	nameFlag                  = 1 << 3
	commentFlag               = 1 << 4

	// inputPaddingBytes lets the decoder load eight bytes beyond those that it has buffered.
	inputPaddingBytes = 16
)

// Decoder keeps its buffers from one call to the next. The zero value is ready to use.
type Decoder struct {
	bitReader
	output []byte
	// size is the length of the output so far, and memberStart where the current member's began.
	size, memberStart           int
	literals, distances, levels huffmanCode
}

// Decompress accepts one or more intact members with nothing after them, and at most maxSize bytes of output. output is valid until the next call.
func (d *Decoder) Decompress(input []byte, maxSize int) (output []byte, ok bool) {
	return d.DecompressInto(d.output, input, maxSize)
}

// DecompressInto is Decompress with the memory of buffer, if that is large enough.
func (d *Decoder) DecompressInto(buffer, input []byte, maxSize int) (output []byte, ok bool) {
	if cap(buffer) < maxSize+outputPaddingBytes {
		buffer = make([]byte, maxSize+outputPaddingBytes)
	}
	d.output = buffer[:maxSize+outputPaddingBytes]
	d.input = append(append(d.input[:0], input...), make([]byte, inputPaddingBytes)...)
	d.size = 0
	for rest := input; ; {
		if rest, ok = skipHeader(rest); !ok {
			return buffer[:0], false
		}
		d.bitReader, d.memberStart = bitReader{input: d.input, position: len(input) - len(rest)}, d.size
		if !d.inflateBlocks() || d.alignToByte()+trailerBytes > len(input) || d.size > maxSize {
			return buffer[:0], false
		}
		trailer, content := input[d.position:], d.output[d.memberStart:d.size]
		if binary.LittleEndian.Uint32(trailer) != crc32.ChecksumIEEE(content) || binary.LittleEndian.Uint32(trailer[4:]) != uint32(len(content)) {
			return buffer[:0], false
		}
		if rest = trailer[trailerBytes:]; len(rest) == 0 {
			return d.output[:d.size], true
		}
	}
}

func skipHeader(member []byte) (rest []byte, ok bool) {
	if len(member) < headerBytes+trailerBytes || !bytes.HasPrefix(member, []byte(Magic)) {
		return nil, false
	}
	flags, rest := member[len(Magic)], member[headerBytes:]
	if flags&extraFlag != 0 {
		rest = rest[min(2+int(binary.LittleEndian.Uint16(rest)), len(rest)):]
	}
	for _, flag := range []byte{nameFlag, commentFlag} {
		if flags&flag != 0 {
			_, rest, _ = bytes.Cut(rest, []byte{0})
		}
	}
	return rest, len(rest) > trailerBytes && flags&^(textFlag|extraFlag|nameFlag|commentFlag) == 0
}
