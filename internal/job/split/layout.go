package split

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/mobula-store/mobula/api"
)

const (
	byteOrderMark = "\ufeff"
	// fastqCycleLineCount is two records, so that interleaved mates stay together whatever their names.
	fastqCycleLineCount = 8
)

// Format is what the user has declared about an input: Name, or RecordLineCount.
type Format struct {
	Name            api.SplitFormat
	RecordLineCount int64
	// LacksHeader and HeaderLineCount apply to CSV and TSV. Without either, the header is the first record.
	LacksHeader     bool
	HeaderLineCount int64
}

// Layout is a Format and what the start of one file adds to it.
type Layout struct {
	Format
	// HeaderSize is the number of uncompressed bytes before the first record.
	HeaderSize int64
	// Delimiters has the bytes that may separate a table's fields. A boundary is outside quotes with each of them.
	Delimiters string
}

// delimitersByFormat has an entry for each format. That of a table lists the delimiters that it may use.
var delimitersByFormat = map[api.SplitFormat]string{
	api.SplitFASTQ: "", api.SplitFASTA: "", api.SplitVCF: "", api.SplitSAM: "", api.SplitCSV: ",;", api.SplitTSV: "\t",
}

// headerMarkers has the first byte of the lines that precede a format's records.
var headerMarkers = map[api.SplitFormat]string{api.SplitVCF: "#", api.SplitSAM: "@", api.SplitFASTA: ";"}

// IsFormat reports whether name is one of the formats.
func IsFormat(name api.SplitFormat) bool {
	_, isFound := delimitersByFormat[name]
	return isFound
}

// IsTable reports whether the format's fields may be quoted.
func IsTable(name api.SplitFormat) bool { return delimitersByFormat[name] != "" }

// repeatsHeader is false where the bytes before the first record are only a byte order mark, blank lines or comments.
func (f Format) repeatsHeader() bool {
	return f.Name == api.SplitVCF || f.Name == api.SplitSAM || IsTable(f.Name) && !f.LacksHeader
}

// getCycleLineCount returns the number of lines between two offsets at which the search for a boundary may start.
func (f Format) getCycleLineCount() int64 {
	if f.Name == api.SplitFASTQ {
		return fastqCycleLineCount
	}
	return max(1, f.RecordLineCount)
}

// ReadLayout reads the header of file. It fails with ErrMalformed unless the content is text that starts as format
// requires.
func ReadLayout(file *io.SectionReader, format Format) (*Layout, error) {
	stream, _, err := openContent(file)
	if err != nil {
		return nil, err
	}
	sample, err := stream.Peek(sampleSize)
	if ignoreEOF(err) != nil {
		return nil, err
	}
	if bytes.IndexByte(sample, 0) >= 0 {
		return nil, fmt.Errorf("%w: it has a NUL byte, so it is neither text nor gzip or BGZF of text", ErrMalformed)
	}
	layout := &Layout{Format: format, Delimiters: delimitersByFormat[format.Name]}
	if format.Name == "" {
		return layout, nil
	}
	r := newLineReader(stream, io.Discard)
	r.skipByteOrderMark()
	r.skipMarkedLines(headerMarkers[format.Name])
	switch layout.HeaderSize = r.offset; {
	case r.peekByte() < 0:
	case format.Name == api.SplitFASTQ:
		r.copyFASTQRecord()
	case format.Name == api.SplitFASTA && r.peekByte() != '>':
		r.recordError(fmt.Errorf("%w: it is not FASTA, because its first record does not start with >", ErrMalformed))
	case IsTable(format.Name):
		r.recordError(layout.readTableHeader(file))
	}
	return layout, ignoreEOF(r.err)
}

func (r *lineReader) skipByteOrderMark() {
	if string(r.peekBytes(len(byteOrderMark))) == byteOrderMark {
		size, _ := r.stream.Discard(len(byteOrderMark))
		r.offset += int64(size)
	}
}

// skipMarkedLines skips blank lines, and those that start with one of markers.
func (r *lineReader) skipMarkedLines(markers string) {
	for first := r.peekByte(); first >= 0 && strings.IndexByte(markers+"\r\n", byte(first)) >= 0; first = r.peekByte() {
		r.copyLine(nil)
	}
}

// writeHeader writes what precedes the records of a piece.
func (l *Layout) writeHeader(output io.Writer, file *io.SectionReader, isFirst bool) error {
	if l.HeaderSize == 0 || !isFirst && !l.repeatsHeader() {
		return nil
	}
	stream, _, err := openContent(file)
	if err == nil {
		_, err = io.CopyN(output, stream, l.HeaderSize)
	}
	return err
}

// lineReader copies a stream line by line. Its first error, which is io.EOF at the end, makes all further calls do
// nothing.
type lineReader struct {
	stream *bufio.Reader
	output io.Writer
	// offset counts the bytes that have been copied. Beyond limit, err becomes errBeyondLimit.
	offset, limit int64
	err           error
}

func newLineReader(stream *bufio.Reader, output io.Writer) *lineReader {
	return &lineReader{stream: stream, output: output, limit: math.MaxInt64}
}

// recordError keeps an earlier error, except for io.EOF.
func (r *lineReader) recordError(err error) { r.err = cmp.Or(ignoreEOF(r.err), err, r.err) }

// peekBytes returns up to size next bytes.
func (r *lineReader) peekBytes(size int) []byte {
	if r.err != nil {
		return nil
	}
	data, err := r.stream.Peek(size)
	if len(data) == 0 || ignoreEOF(err) != nil {
		r.err = err
		return nil
	}
	return data
}

// peekByte returns -1 at the end or after an error.
func (r *lineReader) peekByte() int {
	if data := r.peekBytes(1); len(data) > 0 {
		return int(data[0])
	}
	return -1
}

// copyLine copies through the next newline, and returns the number of bytes. visit, unless nil, sees them in parts.
func (r *lineReader) copyLine(visit func([]byte)) (size int64) {
	for isComplete := false; !isComplete && r.err == nil; {
		data, err := r.stream.ReadSlice('\n')
		if isComplete = err != bufio.ErrBufferFull; isComplete { //nolint:errorlint // ReadSlice returns it unwrapped.
			r.err = err
		}
		if visit != nil {
			visit(data)
		}
		_, err = r.output.Write(data)
		r.recordError(err)
		if size, r.offset = size+int64(len(data)), r.offset+int64(len(data)); r.offset > r.limit {
			r.recordError(errBeyondLimit)
		}
	}
	return size
}
