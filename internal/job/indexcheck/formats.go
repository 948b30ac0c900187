package indexcheck

// Each check looks at the data in a few places that the index names: the first, the last and one between.
// An index or data of another format than the suffix suggests passes, and so does truncated data, which has a check of its own.

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
	"unicode"

	"github.com/klauspost/compress/gzip"
)

const (
	maxBufferSize = 1 << 20
	// maxContentSize bounds the decompressed bytes of an index that are read.
	maxContentSize = 1 << 30
	// textWindowSize is how much of a FASTA file is read before and after a sequence.
	textWindowSize = 1024

	gzipMagic = "\x1f\x8b"
	bgzfMagic = gzipMagic + "\x08\x04"
	bgzfEnd   = bgzfMagic + "\x00\x00\x00\x00\x00\xff\x06\x00BC\x02\x00\x1b\x00\x03\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	// multipleReferences is the reference ID of a CRAM container whose records have several.
	multipleReferences = -2
)

// findMismatch returns an offset at which data differs from what the index with this extension says.
func findMismatch(extension string, index, data *io.SectionReader) (offset int64, isMismatch bool) {
	buffered := bufio.NewReaderSize(index, int(min(maxBufferSize, index.Size())))
	var content io.Reader = buffered
	if magic, _ := buffered.Peek(len(gzipMagic)); string(magic) == gzipMagic && extension != ".gzi" {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return 0, false
		}
		content = bufio.NewReader(io.LimitReader(decompressed, maxContentSize))
	}
	switch extension {
	case ".fai":
		return findSequenceMismatch(content, data)
	case ".crai":
		return findContainerMismatch(content, data)
	case ".gzi":
		return findBlockMismatch(sampleGZIOffsets(content, index.Size()), data)
	}
	return findBlockMismatch(sampleChunkOffsets(content), data)
}

// readText returns the part of a range that data has.
func readText(data *io.SectionReader, offset, size int64) string {
	buffer := make([]byte, size)
	count, _ := data.ReadAt(buffer, offset) // The reader keeps an error of the store.
	return string(buffer[:count])
}

// sampler keeps the first and the last of its values, and one from their second half.
type sampler[Value any] struct {
	values [3]Value
	count  uint
}

func (s *sampler[Value]) addValue(value Value) {
	if s.count++; s.count == 1 {
		s.values[0] = value
	}
	if s.values[2] = value; bits.OnesCount(s.count) == 1 {
		s.values[1] = value
	}
}

func (s *sampler[Value]) listValues() []Value { return s.values[3-min(3, s.count):] }

func findBlockMismatch(offsets []int64, data *io.SectionReader) (offset int64, isMismatch bool) {
	if len(offsets) == 0 || readText(data, data.Size()-int64(len(bgzfEnd)), int64(len(bgzfEnd))) != bgzfEnd {
		return 0, false
	}
	for _, offset := range slices.Compact(offsets) {
		if offset != data.Size() && readText(data, offset, int64(len(bgzfMagic))) != bgzfMagic {
			return offset, true
		}
	}
	return 0, false
}

// fieldReader reads little-endian fields, and zeros after an error.
type fieldReader struct {
	source io.Reader
	buffer [8]byte
	err    error
}

func (r *fieldReader) readInteger(size int) uint64 {
	if clear(r.buffer[:]); r.err == nil {
		_, r.err = io.ReadFull(r.source, r.buffer[:size])
	}
	return binary.LittleEndian.Uint64(r.buffer[:])
}

func (r *fieldReader) skipBytes(size uint64) {
	if r.err == nil {
		_, r.err = io.CopyN(io.Discard, r.source, int64(size))
	}
}

// sampleGZIOffsets returns starts of blocks.
func sampleGZIOffsets(content io.Reader, size int64) []int64 {
	r, offsets := fieldReader{source: content}, sampler[int64]{}
	if count := r.readInteger(8); count != uint64(size/16) || size%16 != 8 {
		return nil
	}
	for range size / 16 {
		offsets.addValue(int64(r.readInteger(8)))
		r.readInteger(8)
	}
	return offsets.listValues()
}

// sampleChunkOffsets returns blocks in which the chunks of a BAI, TBI or CSI index start or end, among them the last such block.
func sampleChunkOffsets(content io.Reader) []int64 {
	r, depth, isCSI := fieldReader{source: content}, uint64(5), false
	var referenceCount uint64
	switch r.readInteger(4); string(r.buffer[:4]) {
	case "BAI\x01":
		referenceCount = r.readInteger(4)
	case "TBI\x01":
		referenceCount = r.readInteger(4)
		r.skipBytes(24)
		r.skipBytes(r.readInteger(4))
	case "CSI\x01":
		r.skipBytes(4)
		depth, isCSI = r.readInteger(4), true
		r.skipBytes(r.readInteger(4))
		referenceCount = r.readInteger(4)
	}
	// The bins from this one on hold statistics.
	firstPseudoBin := (uint64(1)<<(3*depth+3) - 1) / 7
	var starts sampler[int64]
	var lastEnd int64
	for ; referenceCount > 0 && r.err == nil; referenceCount-- {
		for binCount := r.readInteger(4); binCount > 0 && r.err == nil; binCount-- {
			bin := r.readInteger(4)
			if isCSI {
				r.readInteger(8)
			}
			for chunkCount := r.readInteger(4); chunkCount > 0 && r.err == nil; chunkCount-- {
				// The low 16 bits of a virtual offset count within its block.
				if start, end := r.readInteger(8), r.readInteger(8); bin < firstPseudoBin && int64(start) < int64(end) {
					starts.addValue(int64(start >> 16))
					lastEnd = max(lastEnd, int64(end>>16))
				}
			}
		}
		if !isCSI {
			r.skipBytes(8 * r.readInteger(4))
		}
	}
	if r.err != nil || starts.count == 0 {
		return nil
	}
	return append(starts.listValues(), lastEnd)
}

func sampleLines(content io.Reader) []string {
	var lines sampler[string]
	scanner := bufio.NewScanner(content)
	for scanner.Scan() {
		lines.addValue(scanner.Text())
	}
	if scanner.Err() != nil {
		return nil
	}
	return lines.listValues()
}

// findContainerMismatch expects a container of CRAM 2 or 3 with the reference ID of each line at its offset.
func findContainerMismatch(content io.Reader, data *io.SectionReader) (offset int64, isMismatch bool) {
	if magic := readText(data, 0, 5); magic != "CRAM\x02" && magic != "CRAM\x03" {
		return 0, false
	}
	for _, line := range sampleLines(content) {
		var referenceID, start, span int64
		if _, err := fmt.Sscan(line, &referenceID, &start, &span, &offset); err != nil {
			continue
		}
		// The container's length precedes its reference ID.
		field := readText(data, offset+4, 5)
		if len(field) == 5 && !strings.HasPrefix(field, encodeITF8(referenceID)) && !strings.HasPrefix(field, encodeITF8(multipleReferences)) {
			return offset, true
		}
	}
	return 0, false
}

// encodeITF8 returns the shortest form, but only the first four of five bytes: writers differ in the unused bits of the last.
func encodeITF8(value int64) string {
	encoded := binary.BigEndian.AppendUint32(nil, uint32(value))
	for size := 1; size <= 4; size++ {
		if uint32(value) < 1<<(7*size) {
			encoded[4-size] |= ^byte(0xff >> (size - 1))
			return string(encoded[4-size:])
		}
	}
	return string(binary.BigEndian.AppendUint32(nil, 0xf<<28|uint32(value)>>4))
}

// findSequenceMismatch expects each sequence of an uncompressed FASTA or FASTQ file after a line with its name, and no base after it.
func findSequenceMismatch(content io.Reader, data *io.SectionReader) (offset int64, isMismatch bool) {
	if first := readText(data, 0, 1); first != ">" && first != "@" {
		return 0, false
	}
	for _, line := range sampleLines(content) {
		var length, lineLength, lineSize int64
		name, numbers, _ := strings.Cut(line, "\t")
		if _, err := fmt.Sscan(numbers, &length, &offset, &lineLength, &lineSize); err != nil || min(length, offset, lineLength) <= 0 {
			continue
		}
		terminator, hasHeader := readHeaderTerminator(data, offset, name)
		if !hasHeader {
			return offset, true
		}
		// Indexers differ in whether a space is a base, so a line that has one leaves the sequence's end unknown.
		lastLine := offset + (length-1)/lineLength*lineSize
		lastBase := lastLine + (length-1)%lineLength
		if lineSize == lineLength+int64(len(terminator)) && !endsSequence(data, lastLine, lastBase) {
			return lastBase, true
		}
	}
	return 0, false
}

// isNotBase is true for whitespace, control characters and all beyond ASCII.
func isNotBase(character rune) bool { return character <= ' ' || character > '~' }

// readHeaderTerminator returns the line terminator before offset, and whether that line may have name.
func readHeaderTerminator(data *io.SectionReader, offset int64, name string) (terminator string, hasHeader bool) {
	windowSize := min(offset, textWindowSize)
	window := readText(data, offset-windowSize, windowSize+1)
	if int64(len(window)) <= windowSize || window[windowSize-1:] == "\r\n" {
		return "", false
	}
	before := window[:windowSize]
	header := strings.TrimRight(before, "\r\n")
	if terminator = before[len(header):]; strings.HasSuffix(before, "\r\n") {
		terminator = "\r\n"
	} else if terminator != "" {
		terminator = "\n"
	}
	// htsjdk encodes a name's bytes beyond ASCII again, and bedtools keeps its carriage return.
	if end := strings.IndexFunc(name, isNotBase); end >= 0 {
		name = name[:end]
	}
	lineStart := strings.LastIndexByte(header, '\n') + 1
	isWholeLine := lineStart > 0 || windowSize == offset
	return terminator, terminator != "" && (!isWholeLine || strings.Contains(header[lineStart:], name))
}

// endsSequence reports whether a sequence may end at lastBase, in the line that starts at lastLine.
func endsSequence(data *io.SectionReader, lastLine, lastBase int64) bool {
	beforeSize := min(lastBase-lastLine, textWindowSize)
	window := readText(data, lastBase-beforeSize, beforeSize+textWindowSize)
	if int64(len(window)) <= beforeSize {
		return false
	}
	line := window[:beforeSize+1]
	if strings.ContainsAny(line, "\r\n") {
		return false
	}
	next := strings.TrimSpace(window[len(line):])
	return strings.ContainsFunc(line, isNotBase) || next == "" || next[0] > unicode.MaxASCII || !unicode.IsLetter(rune(next[0]))
}
