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
	ErrMalformed   = errors.New("the input cannot be split")
	errNoEOFMarker = fmt.Errorf("%w: it is truncated BGZF, which lacks the EOF marker", ErrMalformed)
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
	return bufio.NewReaderSize(&gzipReader{source: source, endsFile: end == file.Size()}, bufferSize), nil
}

// gzipReader decodes BGZF blocks whole, which is faster. It streams each member that is no intact block, which names the error.
type gzipReader struct {
	source *bufio.Reader
	// endsFile is set if source ends where the file does.
	endsFile bool
	decoder  gunzip.Decoder
	decoded  []byte
	member   gzip.Reader
	// These describe the current member.
	isStreamed, isBlock, hasData bool
	err                          error
}

func (r *gzipReader) Read(data []byte) (count int, _ error) {
	for count == 0 && r.err == nil && len(data) > 0 {
		switch {
		case len(r.decoded) > 0:
			count = copy(data, r.decoded)
			r.decoded = r.decoded[count:]
		case r.isStreamed:
			count, r.err = r.member.Read(data)
			r.isStreamed, r.err = r.err == nil, ignoreEOF(r.err)
		default:
			r.err = r.startMember()
		}
	}
	r.hasData = r.hasData || count > 0
	return count, classifyError(r.err)
}

// startMember returns io.EOF only at the end of an intact file, which like zcat it lets end in zeros.
func (r *gzipReader) startMember() error {
	header, err := r.source.Peek(bgzfHeaderSize)
	if ignoreEOF(err) != nil {
		return err
	}
	if len(header) == 0 || header[0] == 0 {
		if r.endsFile && r.isBlock && r.hasData {
			return errNoEOFMarker
		}
		return r.skipPadding()
	}
	if r.isBlock, r.hasData = parseBlockSize(header) > 0, false; r.decodeBlock() {
		return nil
	}
	// The library reports a header that ends inside its file name or comment as io.EOF.
	if err = r.member.Reset(r.source); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	r.member.Multistream(false)
	r.isStreamed = true
	return err
}

func (r *gzipReader) skipPadding() error {
	for {
		value, err := r.source.ReadByte()
		if err != nil {
			return err
		}
		if value != 0 {
			return gzip.ErrHeader
		}
	}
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

// openContent returns the uncompressed bytes of the whole file. A file that ends inside gzip's magic number is gzip.
func openContent(file *io.SectionReader) (stream *bufio.Reader, isCompressed bool, err error) {
	magic := make([]byte, len(gzipMagic))
	count, err := file.ReadAt(magic, 0)
	if ignoreEOF(err) != nil {
		return nil, false, err
	}
	isCompressed = count > 0 && bytes.HasPrefix(gzipMagic, magic[:count])
	stream, err = openStream(file, 0, file.Size(), isCompressed)
	return stream, isCompressed, err
}

// Divide returns the file's chunks of about chunkSize bytes, of which there is at least one. For plain gzip it returns a Cutter instead.
func Divide(file *io.SectionReader, chunkSize int64) ([]Chunk, *Cutter, error) {
	stream, isCompressed, err := openContent(file)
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
	if chunks, err := divideBlocks(file, chunkSize); chunks != nil || err != nil {
		return chunks, nil, err
	}
	return nil, &Cutter{stream: stream, pieceSize: chunkSize}, nil
}

// divideBlocks returns nil unless the whole file is BGZF blocks. It reads only their headers and trailers, which decompression checks later.
func divideBlocks(file *io.SectionReader, chunkSize int64) (chunks []Chunk, err error) {
	var buffer [4 + bgzfHeaderSize]byte
	dataSize, header := buffer[:4], buffer[4:]
	count, _ := file.ReadAt(header, 0)
	for offset := int64(0); offset < file.Size(); {
		blockSize := int64(parseBlockSize(header[:count]))
		if blockSize < bgzfHeaderSize+gzipTrailerSize {
			return nil, nil
		}
		if count, _ = file.ReadAt(buffer[:], offset+blockSize-4); count < len(dataSize) {
			return nil, nil
		}
		size := int64(binary.LittleEndian.Uint32(dataSize))
		if len(chunks) == 0 || chunks[len(chunks)-1].Size >= chunkSize && size > 0 {
			chunks = append(chunks, Chunk{Offset: offset, IsCompressed: true})
		}
		chunks[len(chunks)-1].Size += size
		offset, count = offset+blockSize, count-len(dataSize)
		chunks[len(chunks)-1].End = offset
	}
	if binary.LittleEndian.Uint32(dataSize) > 0 {
		return nil, errNoEOFMarker
	}
	return chunks, nil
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
