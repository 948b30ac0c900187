// Package split cuts text, gzip and BGZF files into pieces of whole records.
//
// Text and BGZF can be read from the middle. Such a file is divided into chunks without reading their bytes, and each piece runs from the
// first record boundary after its chunk's start to the first after its chunk's end. A boundary is a number of newlines after that offset,
// so with records of several lines each chunk's newlines are counted first. Plain gzip can only be cut in one pass, by a Cutter.
package split

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"

	"github.com/mobula-store/mobula/internal/job/sandbox/gunzip"
)

const (
	bufferSize = 256 << 10
	// sampleSize is the start of a file's content that tells text from other data.
	sampleSize = 4 << 10

	// A BGZF block is a gzip member whose header ends in the block's size less one.
	bgzfHeaderSize   = 18
	gzipTrailerSize  = 8
	maxBlockDataSize = 64 << 10
)

var (
	gzipMagic = []byte{0x1f, 0x8b}
	// ErrMalformed means that the file's bytes cannot be split, whoever reads them.
	ErrMalformed = errors.New("the input cannot be split")
)

// Chunk is a range of a file.
type Chunk struct {
	// Offset and End are in the file, and Size counts uncompressed bytes.
	Offset, End, Size int64
	IsCompressed      bool
}

// Piece is the records that follow HeadLineCount newlines from the chunk's start, up to TailLineCount newlines after its end.
type Piece struct {
	Chunk
	HeadLineCount, TailLineCount int64
}

// openStream returns the uncompressed bytes of the file between two offsets.
func openStream(file *io.SectionReader, offset, end int64, isCompressed bool) (*bufio.Reader, error) {
	source := bufio.NewReaderSize(io.NewSectionReader(file, offset, end-offset), bufferSize)
	if !isCompressed || offset == end {
		return source, nil
	}
	return bufio.NewReaderSize(&gzipReader{source: source}, bufferSize), nil
}

// gzipReader decodes BGZF blocks whole, which is faster. From the first member that is no intact block it streams, which names the error.
type gzipReader struct {
	source  *bufio.Reader
	decoder gunzip.Decoder
	decoded []byte
	members *gzip.Reader
}

func (r *gzipReader) Read(data []byte) (count int, err error) {
	for len(r.decoded) == 0 && r.members == nil {
		if !r.decodeBlock() {
			members, err := gzip.NewReader(r.source)
			if err != nil {
				return 0, classifyError(err)
			}
			r.members = members
		}
	}
	if r.members != nil {
		count, err = r.members.Read(data)
		return count, classifyError(err)
	}
	count = copy(data, r.decoded)
	r.decoded = r.decoded[count:]
	return count, nil
}

func (r *gzipReader) decodeBlock() (isDecoded bool) {
	header, _ := r.source.Peek(bgzfHeaderSize)
	blockSize := parseBlockSize(header)
	if blockSize == 0 {
		return false
	}
	block, _ := r.source.Peek(blockSize)
	decoded, isDecoded := r.decoder.Decompress(block, maxBlockDataSize)
	if isDecoded {
		r.decoded = decoded
		_, _ = r.source.Discard(len(block))
	}
	return isDecoded
}

// parseBlockSize returns 0 unless header is that of a BGZF block.
func parseBlockSize(header []byte) int {
	if len(header) < bgzfHeaderSize || string(header[:4]) != "\x1f\x8b\x08\x04" || string(header[10:16]) != "\x06\x00BC\x02\x00" {
		return 0
	}
	return int(binary.LittleEndian.Uint16(header[16:])) + 1
}

func classifyError(err error) error {
	_, isCorrupt := errors.AsType[flate.CorruptInputError](err)
	if isCorrupt || errors.Is(err, gzip.ErrHeader) || errors.Is(err, gzip.ErrChecksum) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it is truncated or damaged gzip: %w", ErrMalformed, err)
	}
	return err
}

// Divide returns the file's chunks of about chunkSize bytes, of which there is at least one. For plain gzip it returns a Cutter instead.
func Divide(file *io.SectionReader, chunkSize int64) ([]Chunk, *Cutter, error) {
	magic := make([]byte, len(gzipMagic))
	if _, err := file.ReadAt(magic, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	isCompressed := bytes.Equal(magic, gzipMagic)
	stream, err := openStream(file, 0, file.Size(), isCompressed)
	if err != nil {
		return nil, nil, err
	}
	sample, err := stream.Peek(sampleSize)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, nil, err
	case bytes.IndexByte(sample, 0) >= 0:
		return nil, nil, fmt.Errorf("%w: it has a NUL byte, so it is neither text nor gzip or BGZF of text", ErrMalformed)
	case !isCompressed:
		var chunks []Chunk
		for offset := int64(0); offset < file.Size() || chunks == nil; offset += chunkSize {
			size := min(chunkSize, file.Size()-offset)
			chunks = append(chunks, Chunk{Offset: offset, End: offset + size, Size: size})
		}
		return chunks, nil, nil
	}
	if chunks := divideBlocks(file, chunkSize); chunks != nil {
		return chunks, nil, nil
	}
	return nil, &Cutter{stream: stream, pieceSize: chunkSize}, nil
}

// divideBlocks returns nil unless the whole file is BGZF blocks. It reads only their headers and trailers, which decompression checks later.
func divideBlocks(file *io.SectionReader, chunkSize int64) (chunks []Chunk) {
	var buffer [4 + bgzfHeaderSize]byte
	dataSize, header := buffer[:4], buffer[4:]
	count, _ := file.ReadAt(header, 0)
	for offset := int64(0); offset < file.Size(); {
		blockSize := int64(parseBlockSize(header[:count]))
		if blockSize < bgzfHeaderSize+gzipTrailerSize {
			return nil
		}
		if count, _ = file.ReadAt(buffer[:], offset+blockSize-4); count < len(dataSize) {
			return nil
		}
		size := int64(binary.LittleEndian.Uint32(dataSize))
		if len(chunks) == 0 || chunks[len(chunks)-1].Size >= chunkSize && size > 0 {
			chunks = append(chunks, Chunk{Offset: offset, IsCompressed: true})
		}
		chunks[len(chunks)-1].Size += size
		offset, count = offset+blockSize, count-len(dataSize)
		chunks[len(chunks)-1].End = offset
	}
	return chunks
}

// copyBytes copies up to size bytes. It returns how many it has copied, and how many of them are newlines.
func copyBytes(output io.Writer, stream *bufio.Reader, size int64) (copied, lineCount int64, err error) {
	for copied < size {
		data, err := stream.Peek(int(min(size-copied, bufferSize)))
		if err != nil && !errors.Is(err, io.EOF) || len(data) == 0 {
			return copied, lineCount, ignoreEOF(err)
		}
		if _, err := output.Write(data); err != nil {
			return copied, lineCount, err
		}
		copied, lineCount = copied+int64(len(data)), lineCount+int64(bytes.Count(data, []byte("\n")))
		_, _ = stream.Discard(len(data))
	}
	return copied, lineCount, nil
}

// copyLines copies through lineCount newlines, or to the end. It returns the count of bytes, and stops early once that exceeds limit.
func copyLines(output io.Writer, stream *bufio.Reader, lineCount, limit int64) (copied, remainingLineCount int64, err error) {
	for lineCount > 0 && copied <= limit {
		data, err := stream.ReadSlice('\n')
		if _, err := output.Write(data); err != nil {
			return copied, lineCount, err
		}
		if copied += int64(len(data)); err == nil {
			lineCount--
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return copied, lineCount, ignoreEOF(err)
		}
	}
	return copied, lineCount, nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// CopyChunk writes the chunk's uncompressed bytes, and returns the number of its newlines.
func CopyChunk(output io.Writer, file *io.SectionReader, chunk Chunk) (lineCount int64, err error) {
	stream, err := openStream(file, chunk.Offset, chunk.End, chunk.IsCompressed)
	if err != nil {
		return 0, err
	}
	_, lineCount, err = copyBytes(output, stream, math.MaxInt64)
	return lineCount, err
}

// Align returns the piece of a chunk that has this many newlines before its start and before its end. For records of one line any counts do.
func Align(chunk Chunk, startLineCount, endLineCount, recordLineCount int64) Piece {
	piece := Piece{Chunk: chunk, TailLineCount: recordLineCount - endLineCount%recordLineCount}
	if chunk.Offset > 0 {
		piece.HeadLineCount = recordLineCount - startLineCount%recordLineCount
	}
	return piece
}

// CopyPiece writes the piece's bytes. It is empty if one record covers its whole chunk. content, unless nil, is what CopyChunk has written.
func CopyPiece(output io.Writer, file *io.SectionReader, piece Piece, content io.Reader) error {
	offset := piece.Offset
	if content != nil {
		offset = piece.End
	}
	stream, err := openStream(file, offset, file.Size(), piece.IsCompressed)
	if err != nil {
		return err
	}
	if content != nil {
		stream = bufio.NewReaderSize(io.MultiReader(content, stream), bufferSize)
	}
	// If the first boundary lies beyond the chunk, it is the next piece's first too.
	headSize, remainingLineCount, err := copyLines(io.Discard, stream, piece.HeadLineCount, piece.Size)
	if err != nil || remainingLineCount > 0 || headSize > piece.Size {
		return err
	}
	if _, _, err := copyBytes(output, stream, piece.Size-headSize); err != nil {
		return err
	}
	_, _, err = copyLines(output, stream, piece.TailLineCount, math.MaxInt64)
	return err
}

// Cutter cuts one stream into consecutive pieces.
type Cutter struct {
	stream    *bufio.Reader
	pieceSize int64
}

// CopyNext writes the next piece, and reports whether another follows.
func (c *Cutter) CopyNext(output io.Writer, recordLineCount int64) (hasMore bool, err error) {
	_, lineCount, err := copyBytes(output, c.stream, c.pieceSize)
	if err == nil {
		_, _, err = copyLines(output, c.stream, recordLineCount-lineCount%recordLineCount, math.MaxInt64)
	}
	if err == nil {
		_, err = c.stream.Peek(1)
	}
	return err == nil, ignoreEOF(err)
}
