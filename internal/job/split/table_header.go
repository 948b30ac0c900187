package split

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
)

const (
	// sampledRowCount is the number of a table's first records that show its delimiters and check its header.
	sampledRowCount = 32
	// maxNumberSize is the start of a field that is matched with numberPattern.
	maxNumberSize = 64
	// maxSampledFieldCount bounds the columns in which a name above a number is sought.
	maxSampledFieldCount = 1024
)

var (
	numberPattern = regexp.MustCompile(`^ *"?[-+]?[.,]?\d[\d.,]*([eE][-+]?\d+)?"? *$`)
	// nonNamePattern matches what stands in for a number: no letter, a comparison, an error of a spreadsheet, or the spelling of a missing or infinite value.
	nonNamePattern = regexp.MustCompile(`(?i)^\PL*$|^[ "]*([<>]|#[\pL/\d]+[!?]|err:\d)|^\PL*(n[./]?[ad]|nan|nil|null|none|missing|unknown|inf|infinity)\PL*$`)
)

// tableRow describes one of the first records of a table.
type tableRow struct {
	endOffset int64
	// usedCount is fieldCount without the empty last fields.
	fieldCount, usedCount int
	isComment             bool
	// numberIndexes are those of the fields that are numbers, and nameIndexes of those that may name a column.
	numberIndexes, nameIndexes []int
}

func (r tableRow) hasNumber() bool { return len(r.numberIndexes) > 0 }

// readTableRow reads a record, or a line that starts with #.
func readTableRow(r *lineReader, delimiter byte) tableRow {
	row := tableRow{fieldCount: 1, isComment: r.peekByte() == '#'}
	var state quoteState
	var field []byte
	endField := func() {
		switch {
		case row.fieldCount > maxSampledFieldCount && row.hasNumber():
		case numberPattern.Match(field):
			row.numberIndexes = append(row.numberIndexes, row.fieldCount-1)
		case row.fieldCount <= maxSampledFieldCount && !nonNamePattern.Match(field):
			row.nameIndexes = append(row.nameIndexes, row.fieldCount-1)
		}
		field = field[:0]
	}
	countFields := func(data []byte) {
		for _, value := range data {
			if value == delimiter && state != inQuotes {
				endField()
				row.fieldCount++
			} else if value != '\r' && value != '\n' {
				row.usedCount, field = row.fieldCount, append(field, value)[:min(len(field)+1, maxNumberSize)]
			}
			state = state.advanceByte(value, delimiter)
		}
	}
	for r.copyLine(countFields); state == inQuotes && !row.isComment && r.err == nil; {
		r.copyLine(countFields)
	}
	endField()
	row.endOffset = r.offset
	return row
}

// tableSample is the first records after a table's declared header lines, as one delimiter divides them.
type tableSample struct {
	// declaredSize is the number of bytes in the byte order mark and the declared header lines.
	declaredSize int64
	// leadingBlankCount counts the blank lines with which the declared ones start.
	leadingBlankCount int64
	// endsInQuotes is set if the declared lines end inside a field.
	endsInQuotes bool
	first        tableRow
	laterRows    []tableRow
	// These are the maxima in laterRows.
	maxFieldCount, maxUsedCount int
}

func readTableSample(file *io.SectionReader, headerLineCount int64, delimiter byte) (s tableSample, _ error) {
	stream, _, err := openContent(file)
	if err != nil {
		return s, err
	}
	r := newLineReader(stream, io.Discard)
	r.skipByteOrderMark()
	var state quoteState
	for index := range headerLineCount {
		isComment, isBlank := r.peekByte() == '#' && state != inQuotes, true
		size := r.copyLine(func(data []byte) {
			// A spreadsheet saves an empty row as its delimiters, and some quote each cell.
			if isBlank = isBlank && len(bytes.Trim(data, " \t\r\n,;\"")) == 0; !isComment {
				state = state.advance(data, delimiter)
			}
		})
		if isBlank && size > 0 && index == s.leadingBlankCount {
			s.leadingBlankCount++
		}
	}
	s.declaredSize, s.endsInQuotes = r.offset, state == inQuotes
	r.skipMarkedLines("")
	s.first = readTableRow(r, delimiter)
	for r.skipMarkedLines(""); r.err == nil && len(s.laterRows) < sampledRowCount; r.skipMarkedLines("") {
		row := readTableRow(r, delimiter)
		s.laterRows = append(s.laterRows, row)
		s.maxFieldCount, s.maxUsedCount = max(s.maxFieldCount, row.fieldCount), max(s.maxUsedCount, row.usedCount)
	}
	return s, ignoreEOF(r.err)
}

// isNumericColumn reports whether the column with this index has a number in the second record, and no text in the later ones.
func (s tableSample) isNumericColumn(index int) bool {
	hasText := func(row tableRow) bool { return slices.Contains(row.nameIndexes, index) }
	return slices.Contains(s.laterRows[0].numberIndexes, index) && !slices.ContainsFunc(s.laterRows, hasText)
}

// describeAmbiguity returns why the first record may not be the whole header, or "".
func (s tableSample) describeAmbiguity() string {
	rows := s.laterRows
	switch {
	case len(rows) == 0:
		return ""
	case s.first.isComment || rows[0].isComment:
		return "its first or second record starts with #, and may be a comment or the header"
	case s.first.usedCount < s.maxUsedCount || s.first.usedCount > s.maxFieldCount:
		return fmt.Sprintf("the field count is %d in its first record and up to %d in the next ones, "+
			"so the first may be a title or a sep= line", s.first.usedCount, s.maxUsedCount)
	case s.first.hasNumber():
		return "a field of its first record is a number, so that record may be data"
	case len(rows) > 1 && !rows[0].hasNumber() && rows[1].hasNumber():
		return "its third record has a number and its second has none, so the second may belong to the header"
	case !slices.ContainsFunc(s.first.nameIndexes, s.isNumericColumn):
		return "no column has a name in its first record and only numbers below, so that record may be data"
	}
	return ""
}

// describeMisfit returns why headerLineCount lines, which count blank ones too, may not be the whole header, or "".
func (s tableSample) describeMisfit(headerLineCount int64) string {
	switch {
	case s.endsInQuotes:
		return "they end inside a quoted field"
	case s.leadingBlankCount == 0:
		return ""
	case s.leadingBlankCount == headerLineCount:
		return "they are blank"
	case len(s.laterRows) > 0 && s.describeAmbiguity() == "":
		return "they start with a blank line, and the next record has a name above a column of numbers"
	}
	return ""
}

// readTableHeader sets HeaderSize and Delimiters. The header is as declared, or else the first record. The content can
// make it fail with ErrMalformed, but never selects other lines.
func (l *Layout) readTableHeader(file *io.SectionReader) error {
	isDeclared := l.LacksHeader || l.HeaderLineCount > 0
	var widest tableSample
	var delimiters []byte
	for _, delimiter := range []byte(l.Delimiters) {
		s, err := readTableSample(file, l.HeaderLineCount, delimiter)
		if err != nil {
			return err
		}
		if s.first.fieldCount > 1 || isDeclared && s.maxFieldCount > 1 {
			delimiters = append(delimiters, delimiter)
		}
		if cmp.Or(s.first.fieldCount-widest.first.fieldCount, s.maxFieldCount-widest.maxFieldCount) > 0 {
			widest = s
		}
	}
	if l.Delimiters = cmp.Or(string(delimiters), l.Delimiters); isDeclared {
		if cause := widest.describeMisfit(l.HeaderLineCount); cause != "" {
			return fmt.Errorf("%w: the lines of --header-lines %d may not be its whole header, because %s; "+
				"count every line before the first data row, or delete the leading blank lines", ErrMalformed, l.HeaderLineCount, cause)
		}
		l.HeaderSize = widest.declaredSize
		return nil
	}
	if cause := widest.describeAmbiguity(); cause != "" {
		return fmt.Errorf("%w: its header is ambiguous, because %s; declare the number of lines before the first data row "+
			"with --header-lines N, or give --no-header", ErrMalformed, cause)
	}
	l.HeaderSize = widest.first.endOffset
	return nil
}
