// Package split cuts text, gzip and BGZF files into pieces of whole records.
//
// Text and BGZF can be read from the middle. The records of such a file are divided into chunks without reading their
// bytes, and each piece runs from the boundary after its chunk's start to the one after its chunk's end. Where a
// boundary depends on earlier bytes, each chunk is summarized first. Plain gzip can only be cut in one pass, by a
// Cutter. See journal/split.md.
package split

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

const (
	bufferSize = 256 << 10
	// sampleSize is the start of a file's content that tells text from other data.
	sampleSize = 4 << 10

	gzipTrailerSize = 8
)

var (
	// ErrMalformed means that the file's bytes cannot be split, whoever reads them.
	ErrMalformed   = errors.New("the input cannot be split")
	errNoEOFMarker = fmt.Errorf("%w: it is truncated BGZF, which lacks the EOF marker", ErrMalformed)
)

// Chunk is a range of a file.
type Chunk struct {
	// Offset and End are in the file. Its uncompressed bytes are SkipSize of the header, and then Size of records.
	Offset, End, SkipSize, Size int64
	IsCompressed                bool
}

// Piece is the records between the boundaries that follow a chunk's start and its end.
type Piece struct {
	Chunk
	StartState, EndState State
	// The first piece starts with the first record. It has the header even if it has no record.
	IsFirst bool
}

// openStream returns the uncompressed bytes of the file between two offsets.
func openStream(file *io.SectionReader, offset, end int64, isCompressed bool) (*bufio.Reader, error) {
	source := io.NewSectionReader(file, offset, end-offset)
	if !isCompressed || offset == end {
		return bufio.NewReaderSize(source, bufferSize), nil
	}
	reader := &gzipReader{endsFile: end == file.Size()}
	reader.Reset(source)
	return bufio.NewReaderSize(reader, bufferSize), nil
}

// gzipReader decodes a range of whole members, and reports damage as ErrMalformed.
type gzipReader struct {
	gunzip.Reader
	// endsFile is set if the range ends where the file does.
	endsFile bool
}

func (r *gzipReader) Read(data []byte) (int, error) {
	count, err := r.Reader.Read(data)
	switch _, isCorrupt := errors.AsType[gunzip.CorruptionError](err); {
	case errors.Is(err, gunzip.ErrNoEOFMarker) && r.endsFile:
		return count, errNoEOFMarker
	case errors.Is(err, gunzip.ErrNoEOFMarker):
		return count, io.EOF
	case isCorrupt, errors.Is(err, io.ErrUnexpectedEOF):
		return count, fmt.Errorf("%w: it is truncated or damaged gzip: %w", ErrMalformed, err)
	}
	return count, err
}

// openContent returns the uncompressed bytes of the whole file.
func openContent(file *io.SectionReader) (stream *bufio.Reader, isCompressed bool, err error) {
	header := make([]byte, compression.HeaderSize)
	count, err := file.ReadAt(header, 0)
	if ignoreEOF(err) != nil {
		return nil, false, err
	}
	format := compression.DetectFormat(header[:count])
	// A command gets the content, so it could not notice that the first byte of gzip is all that is left.
	isCompressed = format == compression.Gzip || format == compression.BGZF || string(header[:count]) == gunzip.Magic[:1]
	if format != "" && !isCompressed {
		return nil, false, fmt.Errorf("%w: it is %s, and neither text nor gzip or BGZF of text", ErrMalformed, format)
	}
	stream, err = openStream(file, 0, file.Size(), isCompressed)
	return stream, isCompressed, err
}

// Divide returns the chunks of the file's records, which have about chunkSize bytes. There is at least one.
// For plain gzip it returns a Cutter instead.
func (l *Layout) Divide(file *io.SectionReader, chunkSize int64) (chunks []Chunk, _ *Cutter, _ error) {
	stream, isCompressed, err := openContent(file)
	if err != nil {
		return nil, nil, err
	}
	if !isCompressed {
		for offset := l.HeaderSize; offset < file.Size() || chunks == nil; offset = chunks[len(chunks)-1].End {
			size := min(chunkSize, file.Size()-offset)
			chunks = append(chunks, Chunk{Offset: offset, End: offset + size, Size: size})
		}
		return chunks, nil, nil
	}
	if chunks, err = divideBlocks(file, chunkSize); err != nil {
		return nil, nil, err
	}
	if chunks == nil {
		_, err := io.CopyN(io.Discard, stream, l.HeaderSize)
		return nil, &Cutter{layout: l, file: file, stream: stream, pieceSize: chunkSize}, err
	}
	skipSize := l.HeaderSize
	for len(chunks) > 1 && chunks[0].Size <= skipSize {
		chunks, skipSize = chunks[1:], skipSize-chunks[0].Size
	}
	chunks[0].SkipSize, chunks[0].Size = skipSize, chunks[0].Size-skipSize
	return chunks, nil, nil
}

// divideBlocks returns nil unless the whole file is BGZF blocks. It reads only their headers and trailers, which
// decompression checks later.
func divideBlocks(file *io.SectionReader, chunkSize int64) (chunks []Chunk, err error) {
	var buffer [4 + gunzip.BlockHeaderBytes]byte
	dataSize, header := buffer[:4], buffer[4:]
	count, _ := file.ReadAt(header, 0)
	for offset := int64(0); offset < file.Size(); {
		blockSize := gunzip.ParseBlockSize(header[:count])
		if blockSize < gunzip.BlockHeaderBytes+gzipTrailerSize {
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

// copyBytes copies size bytes, or to the end of stream, without a buffer of its own.
func copyBytes(output io.Writer, stream *bufio.Reader, size int64) error {
	for size > 0 {
		data, err := stream.Peek(int(min(size, bufferSize)))
		if ignoreEOF(err) != nil || len(data) == 0 {
			return ignoreEOF(err)
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
		size -= int64(len(data))
		_, _ = stream.Discard(len(data))
	}
	return nil
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// openChunk returns the uncompressed bytes from the chunk's first record up to the offset end in the file.
func openChunk(file *io.SectionReader, chunk Chunk, end int64) (*bufio.Reader, error) {
	stream, err := openStream(file, chunk.Offset, end, chunk.IsCompressed)
	if err != nil {
		return nil, err
	}
	return stream, copyBytes(io.Discard, stream, chunk.SkipSize)
}

// SummarizeChunk writes the chunk's uncompressed bytes, and returns their summary.
func (l *Layout) SummarizeChunk(output io.Writer, file *io.SectionReader, chunk Chunk) (Summary, error) {
	stream, err := openChunk(file, chunk, chunk.End)
	if err != nil {
		return nil, err
	}
	summary := newSummarizer(l)
	err = copyBytes(io.MultiWriter(output, summary), stream, math.MaxInt64)
	return Summary(slices.Concat(summary.states...)), err
}

// CopyPiece writes the piece's header and records. Unless it is the first, it writes nothing if no boundary belongs to
// its chunk. content, unless nil, is what SummarizeChunk has written.
func (l *Layout) CopyPiece(output io.Writer, file *io.SectionReader, piece Piece, content io.Reader) error {
	source := piece.Chunk
	if content != nil {
		source.Offset, source.SkipSize = piece.End, 0
	}
	stream, err := openChunk(file, source, file.Size())
	if err != nil {
		return err
	}
	if content != nil {
		stream = bufio.NewReaderSize(io.MultiReader(content, stream), bufferSize)
	}
	head := newLineReader(stream, io.Discard)
	if head.limit = piece.Size; !piece.IsFirst {
		l.copyToBoundary(head, piece.StartState)
	}
	if errors.Is(head.err, errBeyondLimit) {
		return nil
	} else if head.err != nil {
		return ignoreEOF(head.err)
	}
	remainder, err := openStream(file, piece.End, file.Size(), piece.IsCompressed)
	if err != nil {
		return err
	}
	tail := newLineReader(remainder, io.Discard)
	l.copyToBoundary(tail, piece.EndState)
	size := piece.Size + tail.offset - head.offset
	if tail.err != nil && !errors.Is(tail.err, io.EOF) || size == 0 && !piece.IsFirst {
		return ignoreEOF(tail.err)
	}
	if err := l.writeHeader(output, file, piece.IsFirst); err != nil {
		return err
	}
	if err := copyBytes(output, stream, size); err != nil || tail.err == nil {
		return err
	}
	// Only the end of the stream shows that its last blocks are intact.
	_, err = stream.Peek(1)
	return ignoreEOF(err)
}

// Cutter cuts one stream into consecutive pieces.
type Cutter struct {
	layout    *Layout
	file      *io.SectionReader
	stream    *bufio.Reader
	pieceSize int64
	// state is that at the next piece's start.
	state State
}

// CopyNext writes the next piece, and reports whether another follows.
func (c *Cutter) CopyNext(output io.Writer) (hasMore bool, err error) {
	if err := c.layout.writeHeader(output, c.file, c.state == nil); err != nil {
		return false, err
	}
	summary := &summarizer{c.layout, []State{c.layout.copyState(c.state)}}
	output = io.MultiWriter(output, summary)
	if err := copyBytes(output, c.stream, c.pieceSize); err != nil {
		return false, err
	}
	buffered := bufio.NewWriter(output)
	tail := newLineReader(c.stream, buffered)
	c.layout.copyToBoundary(tail, summary.states[0])
	hasMore, c.state = tail.peekByte() >= 0, summary.states[0]
	return hasMore, cmp.Or(ignoreEOF(tail.err), buffered.Flush())
}
