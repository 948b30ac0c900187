package filter

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"strings"
)

// search is a call of grep whose one pattern is a literal, with or without anchors.
type search struct {
	literal                                       []byte
	isAnchoredAtStart, isAnchoredAtEnd            bool
	isInverted, printsCount, printsMatch, isQuiet bool
}

func compileGrep(options optionValues, operands []string) Filter {
	if options.has('e') {
		operands = append(operands, options['e'])
	}
	if len(operands) != 1 || options.has('E') && options.has('F') {
		return nil
	}
	s := &search{isInverted: options.has('v'), printsCount: options.has('c'), printsMatch: options.has('o'), isQuiet: options.has('q')}
	pattern, operators := operands[0], "\n"
	if !options.has('F') {
		pattern, s.isAnchoredAtStart = strings.CutPrefix(pattern, "^")
		pattern, s.isAnchoredAtEnd = strings.CutSuffix(pattern, "$")
		operators += `\.[]*^$`
	}
	if options.has('E') {
		operators += "+?{}()|"
	}
	// grep may not read its input if the pattern matches every line.
	matchesAllLines := pattern == "" && (!s.isAnchoredAtStart || !s.isAnchoredAtEnd)
	if matchesAllLines || strings.ContainsAny(pattern, operators) ||
		s.printsMatch && (s.isAnchoredAtStart || s.isAnchoredAtEnd || s.isInverted || s.printsCount) {
		return nil
	}
	s.literal = []byte(pattern)
	return s.run
}

func (s *search) run(call *Call) bool {
	// A NUL byte makes the input binary.
	if bytes.IndexByte(call.Input, 0) >= 0 {
		return false
	}
	skipsLines := !s.isInverted && !s.isAnchoredAtStart
	selectedCount := 0
	for rest := call.Input; len(rest) > 0; {
		if skipsLines {
			index := findLiteral(rest, s.literal)
			if index < 0 {
				break
			}
			rest = rest[bytes.LastIndexByte(rest[:index], '\n')+1:]
		}
		var line []byte
		if line, rest = cutLine(rest); s.matchesLine(line) == s.isInverted {
			continue
		}
		switch selectedCount++; {
		case s.isQuiet:
			call.UnreadSize = len(rest)
			return true
		case s.printsMatch:
			for range bytes.Count(line, s.literal) {
				call.appendLine(s.literal)
			}
		case !s.printsCount:
			call.appendLine(line)
		}
	}
	if s.printsCount && !s.isQuiet {
		call.appendCount(selectedCount)
		call.appendLine(nil)
	}
	if selectedCount == 0 {
		call.Status = 1
	}
	return true
}

func (s *search) matchesLine(line []byte) bool {
	switch {
	case s.isAnchoredAtStart && s.isAnchoredAtEnd:
		return bytes.Equal(line, s.literal)
	case s.isAnchoredAtStart:
		return bytes.HasPrefix(line, s.literal)
	case s.isAnchoredAtEnd:
		return bytes.HasSuffix(line, s.literal)
	}
	return findLiteral(line, s.literal) >= 0
}

// findLiteral is bytes.Index, which looks for a literal's first byte, and is slow on a small alphabet such as that of DNA.
// This compares the first two and the last two bytes at eight offsets at once.
func findLiteral(text, literal []byte) int {
	// A longer literal could make the comparisons of candidates slow.
	const ones, wordBytes, maxComparedBytes = 0x0101010101010101, 8, 64
	offset := 0
	if last := len(literal) - 2; last >= 2 && len(literal) <= maxComparedBytes {
		first, second, third, fourth := ones*uint64(literal[0]), ones*uint64(literal[1]), ones*uint64(literal[last]), ones*uint64(literal[last+1])
		for ; offset+last+1+wordBytes <= len(text); offset += wordBytes {
			start, end := text[offset:offset+1+wordBytes], text[offset+last:offset+last+1+wordBytes]
			differences := (binary.LittleEndian.Uint64(start) ^ first) | (binary.LittleEndian.Uint64(start[1:]) ^ second) |
				(binary.LittleEndian.Uint64(end) ^ third) | (binary.LittleEndian.Uint64(end[1:]) ^ fourth)
			// The high bit of each zero byte is set, and perhaps that of some others.
			for candidates := (differences - ones) &^ differences & (ones << 7); candidates != 0; candidates &= candidates - 1 {
				if index := offset + bits.TrailingZeros64(candidates)/8; bytes.HasPrefix(text[index:], literal) {
					return index
				}
			}
		}
	}
	if index := bytes.Index(text[offset:], literal); index >= 0 {
		return offset + index
	}
	return -1
}
