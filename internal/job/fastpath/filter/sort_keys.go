package filter

import (
	"bytes"
	"encoding/binary"
	"strings"
)

// Each line of a sort becomes a record: bytes that encode its keys, and then the line. No encoding is a prefix of
// another, so the bytewise order of records is that of GNU sort, or with its option -r the reverse.

// sortKey is the value of one option -k.
type sortKey struct {
	// firstField counts from 1. lastField is 0 for the end of the line.
	firstField, lastField int
	isNumeric, isReversed bool
}

// sortOrder is what the options of a sort say.
type sortOrder struct {
	keys []sortKey
	// separator is empty if a field is some blanks and the other bytes after them.
	separator            string
	isReversed, isUnique bool
	// isStable leaves lines with equal keys in their order. The encoding then ends in a sequence number.
	isStable bool
}

const (
	sequenceNumberBytes = 4
	// maxKeyCount bounds the size of a record, in which each key may repeat the whole line.
	maxKeyCount = 8
)

// parseSortOrder returns nil for a key with a character position, or with a letter other than n and r.
func parseSortOrder(options optionValues, operands []string) *sortOrder {
	o := &sortOrder{separator: options['t'], isReversed: options.has('r'), isUnique: options.has('u')}
	if len(operands) > 0 || options.has('t') && len(o.separator) != 1 || o.separator == "\n" {
		return nil
	}
	global := sortKey{firstField: 1, isNumeric: options.has('n'), isReversed: o.isReversed}
	if options.has('k') {
		for text := range strings.SplitSeq(options['k'], valueSeparator) {
			key, ok := parseSortKey(text, global)
			if !ok || len(o.keys) == maxKeyCount {
				return nil
			}
			o.keys = append(o.keys, key)
		}
	} else if global.isNumeric {
		o.keys = []sortKey{global}
	}
	o.isStable = len(o.keys) > 0 && (o.isUnique || options.has('s'))
	return o
}

// parseSortKey gives a key without letters those of global.
func parseSortKey(text string, global sortKey) (key sortKey, ok bool) {
	if key = global; strings.ContainsAny(text, "nr") {
		key.isNumeric, key.isReversed = strings.Contains(text, "n"), strings.Contains(text, "r")
	}
	first, last, hasLast := strings.Cut(text, ",")
	if key.firstField, ok = parseCount(strings.TrimRight(first, "nr")); ok && hasLast {
		key.lastField, ok = parseCount(strings.TrimRight(last, "nr"))
	}
	return key, ok
}

// appendKeys encodes the keys of line. sequenceNumber ascends with the position in the input.
func (o *sortOrder) appendKeys(record, line []byte, sequenceNumber int) (_ []byte, ok bool) {
	for _, key := range o.keys {
		start, text := len(record), o.cutKey(line, key)
		if !key.isNumeric {
			record = appendText(record, text)
		} else if record, ok = appendNumber(record, text); !ok {
			return record, false
		}
		if key.isReversed != o.isReversed {
			invertBytes(record[start:])
		}
	}
	if o.isStable {
		if record = binary.BigEndian.AppendUint32(record, uint32(sequenceNumber)); o.isReversed {
			invertBytes(record[len(record)-sequenceNumberBytes:])
		}
	}
	return record, true
}

func (o *sortOrder) cutKey(line []byte, key sortKey) []byte {
	start := o.skipFields(line, key.firstField-1)
	if key.lastField == 0 {
		return line[start:]
	} else if key.lastField < key.firstField {
		return nil
	}
	rest := line[start:]
	end := o.skipFields(rest, key.lastField-key.firstField)
	return rest[:end+o.measureField(rest[end:])]
}

// skipFields returns the offset of the field that follows the first count.
func (o *sortOrder) skipFields(line []byte, count int) (offset int) {
	for ; count > 0 && offset < len(line); count-- {
		offset = min(offset+o.measureField(line[offset:])+len(o.separator), len(line))
	}
	return offset
}

// measureField returns the size of the first field of text.
func (o *sortOrder) measureField(text []byte) int {
	if o.separator != "" {
		if index := bytes.IndexByte(text, o.separator[0]); index >= 0 {
			return index
		}
		return len(text)
	}
	size := countBlanks(text)
	for size < len(text) && !isBlank(text[size]) {
		size++
	}
	return size
}

func isBlank(character byte) bool { return character == ' ' || character == '\t' }

func countBlanks(text []byte) (count int) {
	for count < len(text) && isBlank(text[count]) {
		count++
	}
	return count
}

func countDigits(text []byte) (count int) {
	for count < len(text) && isDigit(text[count]) {
		count++
	}
	return count
}

func invertBytes(data []byte) {
	for index := range data {
		data[index] ^= 0xff
	}
}

// appendText ends text with two NUL bytes, and adds a 1 to each of its own.
func appendText(record, text []byte) []byte {
	for index := bytes.IndexByte(text, 0); index >= 0; index = bytes.IndexByte(text, 0) {
		record, text = append(append(record, text[:index]...), 0, 1), text[index+1:]
	}
	return append(append(record, text...), 0, 0)
}

// appendNumber encodes the decimal number with which text starts, or else zero: one byte for its sign and the number
// of its integer's digits, its digits, and a NUL byte.
func appendNumber(record, text []byte) (_ []byte, ok bool) {
	const zeroClass, maxDigitCount = 0x80, 0x7e
	// Some versions of sort take this byte for a thousands separator.
	const ambiguousByte = 0x80
	text, isNegative := bytes.CutPrefix(text[countBlanks(text):], []byte{'-'})
	size := countDigits(text)
	integer, rest := bytes.TrimLeft(text[:size], "0"), text[size:]
	if len(integer) > maxDigitCount || len(rest) > 0 && rest[0] == ambiguousByte {
		return record, false
	}
	var fraction []byte
	if len(rest) > 0 && rest[0] == '.' {
		fraction = bytes.TrimRight(rest[1:1+countDigits(rest[1:])], "0")
	}
	if len(integer)+len(fraction) == 0 {
		return append(record, zeroClass), true
	}
	start := len(record)
	record = append(append(record, zeroClass+1+byte(len(integer))), integer...)
	if record = append(append(record, fraction...), 0); isNegative {
		invertBytes(record[start:])
	}
	return record, true
}
