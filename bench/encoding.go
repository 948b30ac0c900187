package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	fastgzip "github.com/klauspost/compress/gzip"
)

// Encoding says how the even and the odd inputs of a Dataset are stored.
type Encoding int

// Encodings.
const (
	TextOnly Encoding = iota
	TextAndGzip
	GzipAndBGZF
)

const (
	// bgzfBlockSize is the text in a block, as bgzip writes it.
	bgzfBlockSize = 0xff00
	// bgzfSizeOffset locates the block's size, less one, in its header.
	bgzfSizeOffset = 16
	// scanLevel is the library's lowest level with lazy matching, which gzip and bgzip use by default.
	scanLevel = 7
)

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return writer
}}

type pooledGzipWriter struct{ *gzip.Writer }

func (w pooledGzipWriter) Close() error {
	defer gzipWriters.Put(w.Writer)
	return w.Writer.Close()
}

func (e Encoding) isCompressed(number int) bool {
	return e == GzipAndBGZF || e == TextAndGzip && number%2 == 1
}

// newCompressor takes the number of an input that is compressed.
func (e Encoding) newCompressor(number int, output io.Writer) io.WriteCloser {
	if e == TextAndGzip {
		compressor := gzipWriters.Get().(*gzip.Writer)
		compressor.Reset(output)
		return pooledGzipWriter{compressor}
	}
	compressor, _ := fastgzip.NewWriterLevel(output, scanLevel) // The level is valid.
	if number%2 == 0 {
		return compressor
	}
	return bgzfWriter{compressor, output}
}

// bgzfWriter ends a block at the end of each Write.
type bgzfWriter struct {
	compressor *fastgzip.Writer
	output     io.Writer
}

func (w bgzfWriter) Write(text []byte) (int, error) {
	for part := range slices.Chunk(text, bgzfBlockSize) {
		var block bytes.Buffer
		w.compressor.Reset(&block)
		w.compressor.Extra = []byte("BC\x02\x00\x00\x00")
		_, _ = w.compressor.Write(part) // A buffer takes every write.
		_ = w.compressor.Close()
		binary.LittleEndian.PutUint16(block.Bytes()[bgzfSizeOffset:], uint16(block.Len()-1))
		if _, err := block.WriteTo(w.output); err != nil {
			return 0, err
		}
	}
	return len(text), nil
}

// Close writes the EOF marker.
func (w bgzfWriter) Close() error {
	_, err := io.WriteString(w.output,
		"\x1f\x8b\x08\x04\x00\x00\x00\x00\x00\xff\x06\x00BC\x02\x00\x1b\x00\x03\x00\x00\x00\x00\x00\x00\x00\x00\x00")
	return err
}
