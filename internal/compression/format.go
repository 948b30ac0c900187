// Package compression recognizes and decodes the compressed formats of inputs, of --split and of images. It knows a format
// by its magic bytes, never by a name. What may follow a stream is what the format's own program accepts without a message.
package compression

import (
	"bytes"
	"encoding/binary"

	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

// Format is the name of a compressed format. It is empty for any other data.
type Format string

const (
	Gzip  Format = "gzip"
	BGZF  Format = "BGZF"
	CRAM  Format = "CRAM"
	Bzip2 Format = "bzip2"
	XZ    Format = "xz"
	Zstd  Format = "zstd"
)

// HeaderSize is the length of the prefix that DetectFormat examines.
const HeaderSize = 512

const (
	xzMagic   = "\xfd7zXZ\x00"
	zstdMagic = "\x28\xb5\x2f\xfd"
	// A bzip2 stream has "BZh", a digit, and then one of these.
	bzip2BlockMagic, bzip2EndMagic = "1AY&SY", "\x17\x72\x45\x38\x50\x90"
	// A skippable frame of zstd or lz4 has one of 16 magic numbers, and then its length.
	skippableMagic, skippableMagicMask, skippableHeaderSize = 0x184d2a50, 0xfffffff0, 8
	// minMagicSize is how much of its magic number a truncated file must have to be recognized.
	minMagicSize = 2
)

// DetectFormat takes the first HeaderSize bytes of a file, or all of a shorter one.
func DetectFormat(header []byte) Format {
	header = header[:min(len(header), HeaderSize)]
	hasMagic := func(magic string) bool {
		size := min(len(header), len(magic))
		return size >= minMagicSize && string(header[:size]) == magic[:size]
	}
	switch {
	case gunzip.ParseBlockSize(header) > 0:
		return BGZF
	case hasMagic(gunzip.Magic):
		return Gzip
	case hasMagic(xzMagic):
		return XZ
	case hasMagic(zstdMagic), bytes.HasPrefix(skipSkippableFrames(header), []byte(zstdMagic)):
		return Zstd
	case isBzip2(header):
		return Bzip2
	}
	switch string(header[:min(len(header), len("CRAM")+2)]) {
	case "CRAM\x02\x01", "CRAM\x03\x00", "CRAM\x03\x01":
		return CRAM
	}
	return ""
}

// isBzip2 needs all ten bytes, because the first ones are text.
func isBzip2(header []byte) bool {
	rest, hasPrefix := bytes.CutPrefix(header, []byte("BZh"))
	if !hasPrefix || len(rest) <= len(bzip2BlockMagic) {
		return false
	}
	level, magic := rest[0], string(rest[1:1+len(bzip2BlockMagic)])
	return '1' <= level && level <= '9' && (magic == bzip2BlockMagic || magic == bzip2EndMagic)
}

// skipSkippableFrames returns what follows the leading skippable frames, such as the one that pzstd writes.
func skipSkippableFrames(header []byte) []byte {
	for len(header) >= skippableHeaderSize && binary.LittleEndian.Uint32(header)&skippableMagicMask == skippableMagic {
		size := skippableHeaderSize + int64(binary.LittleEndian.Uint32(header[4:]))
		header = header[min(size, int64(len(header))):]
	}
	return header
}

// IsSeekable reports whether programs read parts of the format through an index.
func (f Format) IsSeekable() bool { return f == BGZF || f == CRAM }
