// Package inputcheck decides whether a compressed file is intact, and whether a task has read as far as its damage.
// See journal/damaged-inputs.md.
package inputcheck

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

// Damage is the first defect of a file.
type Damage struct {
	Format compression.Format
	// Offset is how many bytes a program must read before it can find the defect. It is the size of a truncated file.
	Offset int64
	// IsTruncation means that the file ends too early.
	IsTruncation bool
	Reason       string
}

// String completes a sentence whose subject is the file.
func (d *Damage) String() string {
	return fmt.Sprintf("is truncated or corrupt (%s: %s)", d.Format, d.Reason)
}

// limits bound what one file may cost.
type limits struct{ windowSize, decodedSize int64 }

var (
	// smallLimits admit the default levels of all formats, for about 10 MiB of memory and at most a second of CPU time.
	smallLimits = limits{windowSize: 8 << 20, decodedSize: 32 << 20}
	fullLimits  = limits{windowSize: compression.MaxWindowSize, decodedSize: math.MaxInt64}
)

const (
	sourceBufferSize = 64 << 10
	// A defect can lie in any byte of the unit that a decoder reads before it reports one, where another decoder may
	// stop sooner. maxMargin is the largest such unit, a block of zstd. minMargin covers a header or a trailer.
	maxMargin, minMargin = 128 << 10, 16
)

var (
	// ErrTooCostly means that CheckSmall has left the decision to Check.
	ErrTooCostly = errors.New("the file exceeds the limits of a small check")
	errChecksum  = errors.New("wrong checksum")
)

// missingEndError is a truncation between two units of a format.
type missingEndError string

func (e missingEndError) Error() string { return "the file lacks its " + string(e) }

func (missingEndError) Unwrap() error { return io.ErrUnexpectedEOF }

// decoder reads one file, and discards its content. Its buffers are reused.
type decoder struct {
	source *bufio.Reader
	input  countingReader
	ctx    context.Context
	limits limits
	// margin is subtracted from the offset at which an error occurs.
	margin int64
	// readAheadSize is what gzipReader has taken from source and has not decoded.
	readAheadSize int64
	// bzip2BlockStart is the offset of the bzip2 block that is being read, which can exceed maxMargin, or math.MaxInt64.
	bzip2BlockStart int64

	buffer     [32 << 10]byte
	gzipReader *gunzip.Reader
	streams    compression.Decoder
}

// countingReader keeps the reader's own error apart from those of the format.
type countingReader struct {
	reader io.Reader
	offset int64
	err    error
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if r.offset += int64(count); err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure.
		r.err = err
	}
	return count, err
}

var smallDecoders = sync.Pool{New: func() any { return new(decoder) }}

// Check decodes source in the calling goroutine, with up to 2 GiB of memory. It returns nil for an intact file, and for
// one that is not compressed. An error is that of ctx or source.
func Check(ctx context.Context, source io.Reader) (*Damage, error) {
	return new(decoder).checkFile(ctx, source, fullLimits)
}

// CheckSmall is Check with a bound on its time and memory. Beyond that it returns ErrTooCostly.
func CheckSmall(data []byte) (*Damage, error) {
	if compression.DetectFormat(data) == "" {
		return nil, nil
	}
	d := smallDecoders.Get().(*decoder)
	defer smallDecoders.Put(d)
	return d.checkFile(context.Background(), bytes.NewReader(data), smallLimits)
}

func (d *decoder) reset(ctx context.Context, source io.Reader, bounds limits) {
	d.ctx, d.input, d.limits, d.margin = ctx, countingReader{reader: source}, bounds, minMargin
	d.bzip2BlockStart, d.readAheadSize = math.MaxInt64, 0
	if d.source == nil {
		d.source = bufio.NewReaderSize(nil, sourceBufferSize)
	}
	d.source.Reset(&d.input)
}

// checkFile must get the same bounds.windowSize in each call.
func (d *decoder) checkFile(ctx context.Context, source io.Reader, bounds limits) (*Damage, error) {
	d.reset(ctx, source, bounds)
	header, _ := d.source.Peek(compression.HeaderSize)
	format := compression.DetectFormat(header)
	var err error
	switch format {
	case compression.Gzip, compression.BGZF:
		err = d.decodeGzip(func(int64) bool { return false })
	case compression.CRAM:
		err = d.decodeCRAM()
	case compression.Bzip2, compression.XZ, compression.Zstd:
		err = d.decodeStreams(format)
	}
	switch {
	case d.input.err != nil:
		return nil, d.input.err
	case err == nil, errors.Is(err, compression.ErrUnsupported):
		return nil, nil
	case errors.Is(err, ErrTooCostly), ctx.Err() != nil:
		return nil, errors.Join(ctx.Err(), err)
	}
	return d.describeDamage(format, err), nil
}

func (d *decoder) describeDamage(format compression.Format, cause error) *Damage {
	offset := d.getOffset()
	if !errors.Is(cause, io.ErrUnexpectedEOF) && !errors.Is(cause, io.EOF) {
		reason := strings.TrimPrefix(cause.Error(), string(format)+": ")
		reason = fmt.Sprintf("%s, before byte %d", reason, offset)
		return &Damage{Format: format, Offset: max(1, min(offset-d.margin, d.bzip2BlockStart)), Reason: reason}
	}
	if _, isMissingEnd := errors.AsType[missingEndError](cause); !isMissingEnd {
		cause = errors.New("the file ends inside its data")
	}
	return &Damage{Format: format, Offset: d.input.offset, IsTruncation: true, Reason: cause.Error()}
}

// getOffset returns the number of bytes that have been consumed.
func (d *decoder) getOffset() int64 {
	return d.input.offset - int64(d.source.Buffered()) - d.readAheadSize
}

func (d *decoder) isAtEnd() bool {
	_, err := d.source.Peek(1)
	return err != nil
}

// copyContent copies decoded data to its end, within the limits.
func (d *decoder) copyContent(output io.Writer, content io.Reader) (size int64, _ error) {
	for d.ctx.Err() == nil {
		count, err := content.Read(d.buffer[:])
		_, _ = output.Write(d.buffer[:count])
		if size, d.limits.decodedSize = size+int64(count), d.limits.decodedSize-int64(count); d.limits.decodedSize < 0 {
			return size, ErrTooCostly
		}
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a truncation.
			return size, nil
		} else if err != nil {
			return size, err
		}
	}
	return size, d.ctx.Err()
}

// bzip2BlockTracker sets bzip2BlockStart. One Read consumes a whole block, in whose tables libbz2 may stop much sooner.
type bzip2BlockTracker struct {
	*decoder
	content io.Reader
}

func (r bzip2BlockTracker) Read(buffer []byte) (int, error) {
	r.bzip2BlockStart = r.getOffset()
	return r.content.Read(buffer)
}

// decodeStreams decodes bzip2, xz or zstd.
func (d *decoder) decodeStreams(format compression.Format) error {
	d.streams.WindowSize = d.limits.windowSize
	content, err := d.streams.Open(format, d.source)
	if format == compression.Bzip2 {
		content = bzip2BlockTracker{d, content}
	} else {
		d.margin = maxMargin
	}
	if err == nil {
		_, err = d.copyContent(io.Discard, content)
	}
	switch exceedsWindow := errors.Is(err, compression.ErrWindowTooLarge); {
	case exceedsWindow && d.limits.windowSize < fullLimits.windowSize:
		return ErrTooCostly
	case exceedsWindow && format == compression.XZ: // A CRC protects that field, so no corruption has caused it.
		return compression.ErrUnsupported
	}
	return err
}
