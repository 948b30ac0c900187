package split

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/mobula-store/mobula/api"
)

// maxNameSize is the start of a record that is searched for its name. Names that agree in it count as equal.
const maxNameSize = 1024

// errBeyondLimit means that the search for a boundary would find the same one if it started at the reader's limit.
var errBeyondLimit = errors.New("the boundary is beyond the limit")

// quoteState is the state of a table's parser. As in RFC 4180, a quote opens a field only at its start.
type quoteState int64

const (
	// beforeField also follows a closing quote, where a second quote continues the field.
	beforeField quoteState = iota
	inPlainField
	inQuotes
)

func (s quoteState) advanceByte(value, delimiter byte) quoteState {
	switch {
	case s == inQuotes && value == '"':
		return beforeField
	case s == inQuotes || s == beforeField && value == '"':
		return inQuotes
	case value == delimiter || value == '\n':
		return beforeField
	}
	return inPlainField
}

// advance is advanceByte for each byte of data. Between two quotes only the last byte matters.
func (s quoteState) advance(data []byte, delimiter byte) quoteState {
	for len(data) > 0 {
		index := bytes.IndexByte(data, '"')
		if index < 0 {
			return s.advanceByte(data[len(data)-1], delimiter)
		}
		if index > 0 {
			s = s.advanceByte(data[index-1], delimiter)
		}
		s, data = s.advanceByte('"', delimiter), data[index+1:]
	}
	return s
}

// State is what the search for a boundary must know about the bytes between the header and an offset: the number of
// their lines modulo the format's cycle, or a table's quoteState for each delimiter. It is empty directly after the
// header.
type State []int64

// Summary is the effect of a chunk on a State: its number of lines, or for each delimiter the quoteState that each one
// leads to.
type Summary []int64

// NeedsSummaries reports whether a boundary depends on the bytes before the chunk.
func (l *Layout) NeedsSummaries() bool { return l.Delimiters != "" || l.getCycleLineCount() > 1 }

// copyState returns a copy of state in which every element is present.
func (l *Layout) copyState(state State) State {
	copied := make(State, max(1, len(l.Delimiters)))
	copy(copied, state)
	return copied
}

func (l *Layout) advanceState(state State, data []byte) {
	for index, delimiter := range []byte(l.Delimiters) {
		state[index] = int64(quoteState(state[index]).advance(data, delimiter))
	}
	if l.Delimiters == "" {
		state[0] = (state[0] + int64(bytes.Count(data, []byte("\n")))) % l.getCycleLineCount()
	}
}

// summarizer holds the state that each start state has led to. Element i started with i for every delimiter.
type summarizer struct {
	layout *Layout
	states []State
}

func newSummarizer(layout *Layout) *summarizer {
	s := &summarizer{layout, []State{layout.copyState(nil)}}
	if layout.Delimiters != "" {
		for _, start := range []quoteState{inPlainField, inQuotes} {
			s.states = append(s.states, slices.Repeat(State{int64(start)}, len(layout.Delimiters)))
		}
	}
	return s
}

func (s *summarizer) Write(data []byte) (int, error) {
	for _, state := range s.states {
		s.layout.advanceState(state, data)
	}
	return len(data), nil
}

// ApplySummary returns the state at the end of a chunk that starts with state.
func (l *Layout) ApplySummary(state State, summary Summary) State {
	state = l.copyState(state)
	if l.Delimiters == "" {
		state[0] = (state[0] + summary[0]) % l.getCycleLineCount()
	}
	for index := range len(l.Delimiters) {
		state[index] = summary[int(state[index])*len(state)+index]
	}
	return state
}

// copyToBoundary copies through the first boundary after the reader's offset, at which the state is state. A later
// offset never has an earlier boundary, so the pieces between the boundaries of consecutive offsets tile the file.
func (l *Layout) copyToBoundary(r *lineReader, state State) {
	state = l.copyState(state)
	for isAtRecord := false; !isAtRecord && r.err == nil; {
		r.copyLine(func(data []byte) { l.advanceState(state, data) })
		isAtRecord = slices.Max(state) == 0 && (l.Name != api.SplitFASTA || r.peekByte() == '>')
	}
	limit := r.limit
	r.limit = math.MaxInt64
	switch l.Name {
	case api.SplitFASTQ:
		// A read without a mate shifts the later pairs by one record.
		if first, second := r.copyFASTQRecord(), r.copyFASTQRecord(); first != second && second == r.peekName() {
			r.copyFASTQRecord()
		}
	case api.SplitFASTA, api.SplitSAM:
		l.copyNameGroup(r, limit)
	}
}

// copyNameGroup copies consecutive FASTA or SAM records with one name.
func (l *Layout) copyNameGroup(r *lineReader, limit int64) {
	for name := r.peekName(); name != "*" && r.err == nil && r.peekName() == name; {
		if r.offset > limit {
			r.recordError(errBeyondLimit)
		}
		r.copyLine(nil)
		for l.Name == api.SplitFASTA && r.peekByte() >= 0 && r.peekByte() != '>' {
			r.copyLine(nil)
		}
	}
}

// peekName returns the first word of the next line, without a mate's /1 or /2.
func (r *lineReader) peekName() string {
	name := r.peekBytes(maxNameSize)
	if index := bytes.IndexAny(name, " \t\r\n"); index >= 0 {
		name = name[:index]
	}
	return string(bytes.TrimSuffix(bytes.TrimSuffix(name, []byte("/1")), []byte("/2")))
}

// copyFASTQRecord copies four lines and returns the name in the first. Unless they are blank or end the file, they must
// be a record.
func (r *lineReader) copyFASTQRecord() (name string) {
	name = r.peekName()
	var firstBytes [4]int
	var sizes [4]int64
	for index := range sizes {
		firstBytes[index] = r.peekByte()
		sizes[index] = r.copyLine(nil)
	}
	isRecord := firstBytes[0] == '@' && firstBytes[2] == '+' && sizes[1] == sizes[3]
	isBlank := !slices.ContainsFunc(firstBytes[:], func(first int) bool { return first != '\n' && first != '\r' })
	if r.err == nil && !isRecord && !isBlank {
		r.err = fmt.Errorf("%w: it is not FASTQ with four lines in each record and no blank line between records, near %.100q",
			ErrMalformed, name)
	}
	return name
}
