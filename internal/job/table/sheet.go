// Package table is the source of the tasks of stage 0. It reads the sheet of --tasks and the values of --each, encodes
// them for a hidden object that the job pins, and turns that or a listing into tasks. See journal/task-tables.md.
package table

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

const (
	byteOrderMark = "\ufeff"
	separators    = ",\t;"
)

// sheetReader splits a text into the records of RFC 4180. Unlike encoding/csv, it keeps a quote inside an unquoted
// cell without accepting an unterminated quoted one, and its cells share the text's memory.
type sheetReader struct {
	remainder string
	// separator is zero if the header has one column. Each of separators then makes a row ragged: it may be a row of
	// a table below a title.
	separator byte
	// endsCell is set for the separators and the line ends.
	endsCell [256]bool
	// lineNumber is that of the start of remainder.
	lineNumber int
	// isFirstCellQuoted describes the last record.
	isFirstCellQuoted bool
}

func newSheetReader(text string) *sheetReader {
	r := &sheetReader{remainder: strings.TrimPrefix(text, byteOrderMark), lineNumber: 1}
	r.detectSeparator()
	for character := range r.endsCell {
		r.endsCell[character] = r.isSeparator(byte(character)) || character == '\n' || character == '\r'
	}
	return r
}

// detectSeparator takes the separator from the header, since no valid name contains one.
func (r *sheetReader) detectSeparator() {
	if rest, hasHint := strings.CutPrefix(r.remainder, "sep="); hasHint && strings.IndexAny(rest, "\r\n") == 1 {
		r.separator, r.remainder = rest[0], rest[1:] // Excel's declaration.
		return
	}
	for line := range strings.FieldsFuncSeq(r.remainder, func(c rune) bool { return c == '\r' || c == '\n' }) {
		if strings.Trim(line, separators+` "`) == "" {
			continue
		}
		if index := strings.IndexAny(line, separators); index >= 0 {
			r.separator = line[index]
		}
		break
	}
}

// readRecord appends the cells of the next record, without the invisible characters around them that are outside quotes.
// remainder is not empty.
func (r *sheetReader) readRecord(cells []string) ([]string, error) {
	for {
		end := r.findCellEnd()
		cell := strings.TrimLeftFunc(r.remainder[:end], isInvisible)
		isQuoted := strings.HasPrefix(cell, `"`)
		if isQuoted {
			r.remainder = r.remainder[end-len(cell):]
			var err error
			if cell, err = r.readQuotedCell(); err != nil {
				return nil, err
			}
		} else {
			cell, r.remainder = strings.TrimRightFunc(cell, isInvisible), r.remainder[end:]
		}
		if len(cells) == 0 {
			r.isFirstCellQuoted = isQuoted
		}
		cells = append(cells, cell)
		if r.remainder == "" || !r.isSeparator(r.remainder[0]) {
			r.remainder, r.lineNumber = strings.TrimPrefix(strings.TrimPrefix(r.remainder, "\r"), "\n"), r.lineNumber+1
			return cells, nil
		}
		r.remainder = r.remainder[1:]
	}
}

func (r *sheetReader) isSeparator(character byte) bool {
	if r.separator == 0 {
		return strings.IndexByte(separators, character) >= 0
	}
	return character == r.separator
}

func (r *sheetReader) findCellEnd() int {
	for index, character := range []byte(r.remainder) {
		if r.endsCell[character] {
			return index
		}
	}
	return len(r.remainder)
}

func (r *sheetReader) readQuotedCell() (string, error) {
	end := 1
	for ; ; end += 2 {
		offset := strings.IndexByte(r.remainder[end:], '"')
		if offset < 0 {
			return "", errors.New(`a quoted cell has no closing quote; write a lone quote as """"`)
		}
		if end += offset; !strings.HasPrefix(r.remainder[end:], `""`) {
			break
		}
	}
	cell := r.remainder[1:end]
	r.remainder = r.remainder[end+1:]
	if end = r.findCellEnd(); strings.TrimLeftFunc(r.remainder[:end], isInvisible) != "" {
		return "", errors.New("text follows the closing quote of a cell; quote the whole cell, and double its quotes")
	}
	r.remainder = r.remainder[end:]
	r.lineNumber += strings.Count(cell, "\n") + strings.Count(cell, "\r") - strings.Count(cell, "\r\n")
	return strings.ReplaceAll(cell, `""`, `"`), nil
}

func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

// mayEncloseRows reports whether a cell has several lines, and its first and last ones would each complete a row without the quotes.
// A table that was read with one separator may have been written with another.
func mayEncloseRows(cells []string) bool {
	for index, cell := range cells {
		if strings.IndexByte(cell, '\n') < 0 && strings.IndexByte(cell, '\r') < 0 {
			continue
		}
		first, last := cell[:strings.IndexAny(cell, "\r\n")], cell[strings.LastIndexAny(cell, "\r\n"):]
		for separator := range strings.SplitSeq(separators+"|", "") {
			if strings.Count(first, separator) == len(cells)-1-index && strings.Count(last, separator) == index {
				return true
			}
		}
	}
	return false
}

// repeatsHeader reports whether cells are names, in any case and order. Single letters are usual values, so they must be equal.
func repeatsHeader(cells, names []string) bool {
	containsAll := func(values, others []string) bool {
		return !slices.ContainsFunc(others, func(other string) bool {
			return !slices.ContainsFunc(values, func(value string) bool { return strings.EqualFold(value, other) })
		})
	}
	isWord := func(name string) bool { return len(name) > 1 }
	return slices.Equal(cells, names) || containsAll(names, cells) && containsAll(cells, names) && slices.ContainsFunc(names, isWord)
}

// scanSheet visits the header and then each row that is not blank. cells is valid only during the call.
// Its errors, and those of the visitors, name the line.
func scanSheet(text string, visitHeader, visitRow func(cells []string) error) (err error) {
	reader := newSheetReader(text)
	var cells, names []string
	var isHeaderQuoted bool
	// A spreadsheet may save empty columns after the named ones.
	var width, columnCount, rowCount int
	visitRecord := func() error {
		switch {
		case isBlank(cells):
			return nil
		case slices.ContainsFunc(cells, isInvalidText):
			return errors.New("it has a NUL byte or invalid UTF-8; save the table as UTF-8")
		case !reader.isFirstCellQuoted && strings.HasPrefix(cells[0], "#"):
			return errors.New("it starts with #, but a table has no comments; delete the line or its #, or quote the cell if the # is part of a value")
		case !isHeaderQuoted && strings.HasPrefix(cells[0], "#") && strings.ContainsAny(cells[0], separators+"\"\r\n"):
			// A spreadsheet quotes such a cell by itself.
			return errors.New("it starts with #, but a table has no comments; delete the line, or quote the header's names if the # is part of a value")
		case width == 0:
			for width, columnCount = len(cells), len(cells); cells[columnCount-1] == ""; {
				columnCount--
			}
			names, isHeaderQuoted = slices.Clone(cells[:columnCount]), reader.isFirstCellQuoted
			return visitHeader(names)
		case len(cells) != width:
			return fmt.Errorf("the row has %d cells and the header has %d; quote a cell that contains a separator, "+
				"and remove any title above the header", len(cells), width)
		case !isBlank(cells[columnCount:]):
			return errors.New("the row has a cell in a column without a name; remove any title above the header")
		case !isHeaderQuoted && mayEncloseRows(cells):
			return fmt.Errorf(`a quote joins the lines up to line %d, which could be rows of their own; write a lone quote as """", `+
				"or quote the header's names if a cell has several lines", reader.lineNumber-1)
		case (columnCount > 1 || !reader.isFirstCellQuoted) && repeatsHeader(cells[:columnCount], names):
			return errors.New("the row repeats the header, as in two joined tables; delete it, or rename the column")
		}
		rowCount++
		return visitRow(cells[:columnCount])
	}
	lineNumber := 1
	for reader.remainder != "" && err == nil {
		lineNumber = reader.lineNumber
		if cells, err = reader.readRecord(cells[:0]); err == nil {
			err = visitRecord()
		}
	}
	if rowCount == 0 {
		err = cmp.Or(err, errors.New("the table is empty: it needs a header and at least one row"))
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return nil
}

func isInvalidText(text string) bool {
	return strings.IndexByte(text, 0) >= 0 || !utf8.ValidString(text)
}
