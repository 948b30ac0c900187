package shuffle

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/object"
)

// Among random pieces of minCertainTextSize bytes, fewer than one in ten million pass for text.
const minCertainTextSize = 256

// ErrAmbiguousJoin means that only the user knows whether a piece must gain a newline.
var ErrAmbiguousJoin = errors.New("give --join text to end each piece of text with a newline, or --join bytes to join the pieces exactly")

// TextDetector reports whether the bytes written to it are text, in UTF-8 or any 8-bit encoding. Text has no NUL byte, which every
// compressed file has. Its rare control bytes are less than a quarter of it, and it has none unless it is valid UTF-8.
type TextDetector struct {
	hasNUL, isInvalidUTF8  bool
	size, rareControlCount int64
	// unusualCount counts the bytes that are neither printable ASCII nor white space or ESC.
	unusualCount int64
	// partialRune holds the start of a character that the next write continues.
	partialRune []byte
}

// isRareControl excludes the control bytes of terminals, and those that separate fields and records.
func isRareControl(value byte) bool {
	return 0x02 <= value && value <= 0x06 || 0x10 <= value && value <= 0x19
}

// isPlainASCII reports whether each byte of word is from 0x07 to 0x0f, or from 0x20 to 0x7f. None is then a rare control byte.
func isPlainASCII(word uint64) bool {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	// Without high bits in word, no sum carries into the next byte, and its high bit is set from the subtrahend on.
	isAllowed := (word + ones*(0x80-0x20)) | (word+ones*(0x80-0x07))&^(word+ones*(0x80-0x10))
	return (isAllowed&^word)&highBits == highBits
}

func (d *TextDetector) Write(data []byte) (int, error) {
	if d.hasNUL = d.hasNUL || bytes.IndexByte(data, 0) >= 0; d.hasNUL {
		return len(data), nil
	}
	d.size += int64(len(data))
	for index := 0; index < len(data) && d.size < minCertainTextSize; index++ {
		if value := data[index]; value > '~' || value < ' ' && (value < '\t' || value > '\r') && value != 0x1b {
			d.unusualCount++
		}
	}
	remainder := data
	for len(d.partialRune) > 0 && len(remainder) > 0 {
		d.partialRune, remainder = d.scanRunes(append(d.partialRune, remainder[0])), remainder[1:]
	}
	if len(remainder) > 0 {
		d.partialRune = bytes.Clone(d.scanRunes(remainder))
	}
	return len(data), nil
}

// scanRunes checks the complete characters of data, and returns an incomplete last one.
func (d *TextDetector) scanRunes(data []byte) []byte {
	for index := 0; index < len(data); {
		if index+8 <= len(data) && isPlainASCII(binary.LittleEndian.Uint64(data[index:])) {
			index += 8
			continue
		}
		if first := data[index]; first < utf8.RuneSelf {
			if index++; isRareControl(first) {
				d.rareControlCount++
			}
			continue
		}
		if !utf8.FullRune(data[index:]) {
			return data[index:]
		}
		_, size := utf8.DecodeRune(data[index:])
		index, d.isInvalidUTF8 = index+size, d.isInvalidUTF8 || size == 1
	}
	return nil
}

// IsText reports whether everything written so far is text.
func (d *TextDetector) IsText() bool {
	return !d.hasNUL && (d.rareControlCount == 0 || d.isUTF8() && 4*d.rareControlCount < d.size)
}

func (d *TextDetector) isUTF8() bool { return !d.isInvalidUTF8 && len(d.partialRune) == 0 }

// Joiner decides which pieces of one stream gain a newline. It sees only those that lack a last one.
type Joiner struct {
	// isExplicit is set if the user has chosen the rule of text.
	isExplicit         bool
	hasText, hasBinary bool
}

// NewJoiner returns nil if plan joins all pieces exactly.
func NewJoiner(plan *jobpb.Plan) *Joiner {
	if plan.JoinsBytes {
		return nil
	}
	return &Joiner{isExplicit: plan.JoinsText}
}

// HasPieces reports whether NeedsNewline has been called.
func (j *Joiner) HasPieces() bool { return j.hasText || j.hasBinary }

// NeedsNewline reports whether the piece that was written to detector is text. It fails with ErrAmbiguousJoin if that would be a guess.
func (j *Joiner) NeedsNewline(detector *TextDetector) (bool, error) {
	isText := detector.IsText()
	j.hasText, j.hasBinary = j.hasText || isText, j.hasBinary || !isText
	switch {
	case j.isExplicit:
	case j.hasText && j.hasBinary:
		return false, fmt.Errorf("some pieces without a last newline look like text and others binary; %w", ErrAmbiguousJoin)
	case isText && detector.size < minCertainTextSize && !detector.isUTF8() && detector.unusualCount > max(1, detector.size/4):
		return false, fmt.Errorf("a piece of %d bytes without a last newline could be 8-bit text or binary; %w", detector.size, ErrAmbiguousJoin)
	}
	return isText, nil
}

var errBinary = errors.New("the piece has a NUL byte")

// binaryDetector fails with errBinary once further bytes cannot change the result of its TextDetector.
type binaryDetector struct{ *TextDetector }

func (d binaryDetector) Write(data []byte) (int, error) {
	if _, _ = d.TextDetector.Write(data); d.hasNUL {
		return len(data), errBinary
	}
	return len(data), nil
}

// terminateText writes the non-empty extent, whose bytes are data unless that is nil, and then a newline if it is text
// without a last one. It looks at the last byte first, so that a terminated extent is never scanned.
func terminateText(ctx context.Context, objects *object.Service, extent Extent, data []byte, output *skipWriter) error {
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
	if data == nil {
		// Of the bytes that output discards, only those up to the first NUL are read.
		skipped := Extent{Blob: extent.Blob, Offset: extent.Offset, Length: output.skipBytes(extent.Length), Source: extent.Source}
		if err := CopyExtent(ctx, objects, skipped, binaryDetector{&detector}); err != nil && !errors.Is(err, errBinary) {
			return err
		}
		extent.Offset, extent.Length = extent.Offset+skipped.Length, extent.Length-skipped.Length
	}
	if err := writeExtent(ctx, objects, extent, data, &skipWriter{output: io.MultiWriter(output, &detector)}); err != nil {
		return err
	}
	if needsNewline, err := extent.joiner.NeedsNewline(&detector); !needsNewline {
		return err
	}
	_, err := io.WriteString(output, "\n")
	return err
}
