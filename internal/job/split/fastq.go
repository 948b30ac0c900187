package split

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"regexp"
)

const (
	// FASTQLineCount is the number of lines in a FASTQ record that is not wrapped.
	FASTQLineCount = 4
	// lineStartSize is the part of a line that recognizes its kind.
	lineStartSize   = 64
	blankCharacters = " \t\r\n\ufeff"
)

var (
	// fastqPattern also matches a first record that is wrapped.
	fastqPattern = regexp.MustCompile(`^@.*\n(.*\n\+|(?i:[ACGTUN]+)\r?\n)`)
	// recordPattern also matches the blank lines that may end a file.
	recordPattern = regexp.MustCompile(`^(@.*\n.*\n\+|\s*$)`)
)

// matchLineStarts matches pattern against the stream's next three lines, each cut after lineStartSize bytes.
func matchLineStarts(pattern *regexp.Regexp, stream *bufio.Reader) (bool, error) {
	var lines []byte
	for range 3 {
		start, err := stream.Peek(lineStartSize)
		if ignoreEOF(err) != nil {
			return false, err
		}
		start, _, _ = bytes.Cut(start, []byte("\n"))
		lines = append(append(lines, start...), '\n')
		if _, _, err := copyLines(io.Discard, stream, 1, math.MaxInt64); err != nil {
			return false, err
		}
	}
	return pattern.Match(lines), nil
}

// IsFASTQ reports whether the file's content starts like FASTQ, after any blank characters.
func IsFASTQ(file *io.SectionReader) (bool, error) {
	stream, _, err := openContent(file)
	if err != nil {
		return false, err
	}
	sample, err := stream.Peek(sampleSize)
	if ignoreEOF(err) != nil {
		return false, err
	}
	_, _ = stream.Discard(len(sample) - len(bytes.TrimLeft(sample, blankCharacters)))
	return matchLineStarts(fastqPattern, stream)
}

// CheckFASTQPiece fails with ErrMalformed unless piece starts with a record of FASTQLineCount lines.
func CheckFASTQPiece(piece *io.SectionReader) error {
	isRecord, err := matchLineStarts(recordPattern, bufio.NewReader(piece))
	if err == nil && !isRecord {
		return fmt.Errorf("%w: it starts like FASTQ, but its records do not all have %d lines; give --record-lines", ErrMalformed, FASTQLineCount)
	}
	return err
}
