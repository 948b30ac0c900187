package fastpath

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/compression/gunzip"
	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
)

const (
	// maxReadCount bounds the reads for one chunk, which a file of empty blocks would otherwise make endless.
	maxReadCount = 8
	// damageMargin is how far before the decoder's offset the check of inputs may place damage that it finds later.
	damageMargin = gunzip.MaxBlockBytes + 32
)

var errDeclined = errors.New("the program's result for this input is not known")

// readerBuffers are kept from one task to the next.
type readerBuffers struct {
	decoder gunzip.Reader
	chunk   []byte
}

// fileReader returns the content of a read-only file in chunks.
type fileReader struct {
	*execution
	*readerBuffers
	path       string
	descriptor int
	// decompression is nil if the file is read as it is.
	decompression *filter.Decompression
	size, offset  int64
	// readSize is how much the program reads: all of the file, until stop.
	readSize  int64
	readCount int
	isIntact  bool
}

// openFileReader returns errDeclined for a file that decompression, which may be nil, neither decodes nor copies.
func (e *execution) openFileReader(path string, decompression *filter.Decompression) (*fileReader, error) {
	descriptor, err := e.OpenStreamedFile(path)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	header := make([]byte, gunzip.BlockHeaderBytes)
	count, err := unix.Pread(descriptor, header, 0)
	if header = header[:max(count, 0)]; decompression != nil && decompression.CopiesFile(header) {
		decompression = nil
	}
	switch err = errors.Join(err, unix.Fstat(descriptor, &stat)); {
	case err != nil:
	case stat.Mode&unix.S_IFMT != unix.S_IFREG, count == 0:
		err = errDeclined
	case decompression == nil:
	case !filter.IsGzip(header), decompression.NeedsBlocks && gunzip.ParseBlockSize(header) == 0:
		err = errDeclined
	default:
		err = e.AnnounceDecoding(path)
	}
	if err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	r := &fileReader{
		execution: e, path: path, descriptor: descriptor, decompression: decompression, size: stat.Size, readSize: stat.Size,
	}
	if last := len(e.idleBuffers) - 1; last >= 0 {
		r.readerBuffers, e.idleBuffers = e.idleBuffers[last], e.idleBuffers[:last]
	} else {
		r.readerBuffers = &readerBuffers{chunk: make([]byte, gunzip.InputBufferBytes)}
	}
	r.decoder.Reset(r)
	e.RecordMemoryUse(4 * gunzip.InputBufferBytes)
	return r, nil
}

// Read is the decoder's source.
func (r *fileReader) Read(buffer []byte) (int, error) {
	if r.readCount++; r.readCount > maxReadCount {
		return 0, errDeclined
	}
	if r.offset == r.size {
		return 0, io.EOF
	}
	count, err := unix.Pread(r.descriptor, buffer, r.offset)
	if count <= 0 {
		return 0, errors.Join(errDeclined, err)
	}
	r.offset += int64(count)
	return count, nil
}

// readChunk returns io.EOF at the end of the file. After stop it does so once it is known that the program would
// have met no damage.
func (r *fileReader) readChunk() (chunk []byte, err error) {
	if r.getConsumedSize() > r.readSize+damageMargin {
		return nil, io.EOF
	}
	if r.readCount = 0; r.decompression == nil {
		count, err := r.Read(r.chunk)
		return r.chunk[:count], err
	}
	chunk, err = r.decoder.Next()
	r.isIntact = errors.Is(err, io.EOF)
	if r.decoder.HasPadding() || r.decompression.NeedsBlocks && !r.decoder.HasOnlyBlocks() {
		return nil, errDeclined
	}
	if r.decompression.DiscardsOutput {
		chunk = nil
	}
	return chunk, err
}

func (r *fileReader) getConsumedSize() int64 {
	if r.decompression == nil {
		return r.offset
	}
	return r.decoder.GetOffset()
}

// stop says that the program ends now. It has then read the rest of its buffer too.
func (r *fileReader) stop() {
	r.readSize = min(r.readSize, (r.getConsumedSize()/filter.GzipBufferBytes+1)*filter.GzipBufferBytes)
}

func (r *fileReader) close() {
	var intactSize int64
	if r.stop(); r.isIntact {
		intactSize = r.size
	} else if r.decompression != nil {
		intactSize = r.decoder.GetOffset() - damageMargin
	}
	r.RecordStreamRead(r.path, r.readSize, intactSize)
	unix.Close(r.descriptor)
	r.idleBuffers = append(r.idleBuffers, r.readerBuffers)
}
