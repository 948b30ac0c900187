package inputcheck

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"

	"github.com/mobula-store/mobula/internal/job/fastpath/gunzip"
)

// Damage is the first defect of a file.
type Damage struct {
	Format Format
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
	// fullLimits admit zstd --long=31, and the largest dictionary of xz.
	fullLimits = limits{windowSize: 2 << 30, decodedSize: math.MaxInt64}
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
	// errUnsupported is a valid feature that the decoder lacks. Such a file counts as intact.
	errUnsupported = errors.New("unsupported feature")
	errChecksum    = errors.New("wrong checksum")
	errGarbage     = errors.New("other data follows the compressed data")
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
	xzReader   *xz.Reader
	// zstdReader and xzReader have limits.windowSize.
	zstdReader *zstd.Decoder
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
	if DetectFormat(data) == "" {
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
	header, _ := d.source.Peek(HeaderSize)
	format := DetectFormat(header)
	var err error
	switch format {
	case Gzip, BGZF:
		err = d.decodeGzip(func(int64) bool { return false })
	case CRAM:
		err = d.decodeCRAM()
	case Bzip2:
		err = d.decodeBzip2()
	case XZ:
		err = d.decodeXZ()
	case Zstd:
		err = d.decodeZstd()
	}
	switch {
	case d.input.err != nil:
		return nil, d.input.err
	case err == nil, errors.Is(err, errUnsupported):
		return nil, nil
	case errors.Is(err, ErrTooCostly), ctx.Err() != nil:
		return nil, errors.Join(ctx.Err(), err)
	}
	return d.describeDamage(format, err), nil
}

func (d *decoder) describeDamage(format Format, cause error) *Damage {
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

// skipPadding consumes the rest of the file, which must be zeros, as a tape or a block device leaves them.
func (d *decoder) skipPadding() error {
	for d.ctx.Err() == nil {
		if value, err := d.source.ReadByte(); err != nil {
			return nil //nolint:nilerr // countingReader keeps an error other than io.EOF.
		} else if value != 0 {
			return errGarbage
		}
	}
	return d.ctx.Err()
}

// recentBytesReader keeps the last bytes that the bzip2 decoder, which takes single ones, has read.
type recentBytesReader struct {
	*bufio.Reader
	// recentBytes has the last eight, and earlierBytes the eight before them.
	earlierBytes, recentBytes uint64
}

func (r *recentBytesReader) ReadByte() (byte, error) {
	value, err := r.Reader.ReadByte()
	if err == nil {
		r.earlierBytes, r.recentBytes = r.earlierBytes<<8|r.recentBytes>>56, r.recentBytes<<8|uint64(value)
	}
	return value, err
}

// endsWithOneZero reports whether the last bytes are the end magic of a stream, its checksum, up to seven bits of padding
// and a zero. The decoder has then verified that checksum, and has taken the zero for the start of another stream.
func (r *recentBytesReader) endsWithOneZero() bool {
	const checksumBits, magicBits = 32, 48
	endMagic := binary.BigEndian.Uint64([]byte("\x00\x00" + bzip2EndMagic))
	for shift := 8 + checksumBits; shift < 16+checksumBits && byte(r.recentBytes) == 0; shift++ {
		if (r.earlierBytes<<(64-shift)|r.recentBytes>>shift)&(1<<magicBits-1) == endMagic {
			return true
		}
	}
	return false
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

func (d *decoder) decodeBzip2() error {
	source := &recentBytesReader{Reader: d.source}
	_, err := d.copyContent(io.Discard, bzip2BlockTracker{d, bzip2.NewReader(source)})
	if errors.Is(err, io.ErrUnexpectedEOF) && source.endsWithOneZero() {
		return nil
	}
	if !errors.Is(err, bzip2.StructuralError("bad magic value in continuation file")) {
		return err
	}
	if uint16(source.recentBytes) != 0 {
		return errGarbage
	}
	return d.skipPadding()
}

func (d *decoder) decodeXZ() (err error) {
	if d.margin = maxMargin; d.xzReader == nil {
		d.xzReader, _ = xz.NewReader(nil, uint32(d.limits.windowSize)) // It has nothing to read yet.
	}
	if err = d.xzReader.Reset(d.source); err == nil {
		_, err = d.copyContent(io.Discard, d.xzReader)
	}
	switch {
	case errors.Is(err, xz.ErrMemlimit) && d.limits.windowSize < fullLimits.windowSize:
		return ErrTooCostly
	// A CRC protects each of these options, so no corruption has caused them.
	case errors.Is(err, xz.ErrMemlimit), errors.Is(err, xz.ErrOptions), errors.Is(err, xz.ErrUnsupportedCheck):
		return errUnsupported
	case errors.Is(err, xz.ErrBuf) && d.isAtEnd():
		return io.ErrUnexpectedEOF
	}
	return err
}

// shortReadDetector notes an end of the file inside a field. The zstd decoder takes that for a regular end if the field
// is a frame's magic number, whose first byte it reads alone.
type shortReadDetector struct {
	reader       io.Reader
	hasShortRead bool
	lastSize     int
}

func (r *shortReadDetector) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if err != nil {
		r.hasShortRead = r.hasShortRead || len(buffer) > 1 || r.lastSize > 0
	}
	r.lastSize = len(buffer) - count
	return count, err
}

func (d *decoder) decodeZstd() (err error) {
	if d.margin = maxMargin; d.zstdReader == nil {
		d.zstdReader, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
			zstd.WithDecoderMaxWindow(uint64(d.limits.windowSize)))
	}
	source := &shortReadDetector{reader: d.source}
	if err == nil {
		err = d.zstdReader.Reset(source)
	}
	if err == nil {
		_, err = d.copyContent(io.Discard, d.zstdReader)
	}
	exceedsWindow := errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded)
	switch {
	case exceedsWindow && d.limits.windowSize < fullLimits.windowSize:
		return ErrTooCostly
	case errors.Is(err, zstd.ErrUnknownDictionary):
		return errUnsupported
	case err == nil && source.hasShortRead:
		return io.ErrUnexpectedEOF
	}
	return err
}
