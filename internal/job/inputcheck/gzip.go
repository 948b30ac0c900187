package inputcheck

import (
	"errors"
	"io"

	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

// decodeGzip decodes until the input ends, or isComplete holds for the offset that it has reached.
func (d *decoder) decodeGzip(isComplete func(offset int64) bool) (err error) {
	if d.gzipReader == nil {
		d.gzipReader = new(gunzip.Reader)
	}
	reader, start := d.gzipReader, d.getOffset()
	for reader.Reset(d.source); err == nil && !isComplete(start+reader.GetOffset()); {
		var chunk []byte
		chunk, err = reader.Next()
		if d.limits.decodedSize -= int64(len(chunk)); d.limits.decodedSize < 0 {
			return ErrTooCostly
		}
		if d.ctx.Err() != nil {
			return d.ctx.Err()
		}
	}
	if d.readAheadSize = d.getOffset() - start - reader.GetOffset(); reader.IsInBlock() {
		d.margin = gunzip.MaxBlockBytes
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case errors.Is(err, gunzip.ErrNoEOFMarker):
		return missingEndError("EOF marker")
	}
	return err
}
