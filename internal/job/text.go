package job

import (
	"bytes"
	"context"
	"io"
	"unicode"
	"unicode/utf8"

	"github.com/mobula-store/mobula/internal/object"
)

// TextDetector reports whether the bytes written to it are text: valid UTF-8 with no control character but tab, CR and LF.
type TextDetector struct {
	isBinary bool
	// partialRune holds the start of a character that the next write continues.
	partialRune []byte
}

func (d *TextDetector) Write(data []byte) (int, error) {
	remainder := data
	for len(d.partialRune) > 0 && len(remainder) > 0 && !d.isBinary {
		d.partialRune, remainder = d.scanRunes(append(d.partialRune, remainder[0])), remainder[1:]
	}
	if len(remainder) > 0 && !d.isBinary {
		d.partialRune = bytes.Clone(d.scanRunes(remainder))
	}
	return len(data), nil
}

// scanRunes checks the complete characters of data, and returns an incomplete last one.
func (d *TextDetector) scanRunes(data []byte) []byte {
	for index := 0; index < len(data); {
		if first := data[index]; first >= ' ' && first <= '~' || first == '\n' || first == '\t' || first == '\r' {
			index++
			continue
		}
		if !utf8.FullRune(data[index:]) {
			return data[index:]
		}
		character, size := utf8.DecodeRune(data[index:])
		if size == 1 || unicode.IsControl(character) {
			d.isBinary = true
			return nil
		}
		index += size
	}
	return nil
}

// IsText reports whether everything written so far is text.
func (d *TextDetector) IsText() bool { return !d.isBinary && len(d.partialRune) == 0 }

// terminateText writes the non-empty extent, whose bytes are data unless that is nil, and then a newline if it is text
// without a last one. It looks at the last byte first, so that a terminated extent is never scanned.
func terminateText(ctx context.Context, objects *object.Service, extent Extent, data []byte, output io.Writer) error {
	ending := data
	if data == nil {
		var lastByte bytes.Buffer
		last := Extent{Blob: extent.Blob, Offset: extent.Offset + extent.Length - 1, Length: 1, Source: extent.Source}
		if err := CopyExtent(ctx, objects, last, &lastByte); err != nil {
			return err
		}
		ending = lastByte.Bytes()
	}
	if ending[len(ending)-1] == '\n' {
		return writeExtent(ctx, objects, extent, data, output)
	}
	var detector TextDetector
	if err := writeExtent(ctx, objects, extent, data, io.MultiWriter(output, &detector)); err != nil || !detector.IsText() {
		return err
	}
	_, err := io.WriteString(output, "\n")
	return err
}
