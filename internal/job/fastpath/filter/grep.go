package filter

import (
	"bytes"
	"strings"
)

// search is a call of grep whose one pattern is a literal, with or without anchors.
type search struct {
	*literal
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
	s.literal = newLiteral(pattern)
	return s.run
}

func (s *search) run(call *Call) bool {
	// A NUL byte makes the input binary.
	if bytes.IndexByte(call.Input, 0) >= 0 {
		return false
	}
	skipsLines := !s.isInverted && !s.isAnchoredAtStart
	for rest := call.Input; len(rest) > 0 && !call.IsDone; {
		if skipsLines {
			index := s.findIn(rest)
			if index < 0 {
				break
			}
			rest = rest[bytes.LastIndexByte(rest[:index], '\n')+1:]
		}
		var line []byte
		if line, rest = cutLine(rest); s.matchesLine(line) == s.isInverted {
			continue
		}
		switch call.count++; {
		case s.isQuiet:
			call.UnreadSize, call.IsDone = len(rest), true
		case s.printsMatch:
			for range bytes.Count(line, s.text) {
				call.appendLine(s.text)
			}
		case !s.printsCount:
			call.appendLine(line)
		}
	}
	if call.HasMore {
		return true
	}
	if s.printsCount && !s.isQuiet {
		call.appendCount(call.count)
		call.appendLine(nil)
	}
	if call.count == 0 {
		call.Status = 1
	}
	return true
}

func (s *search) matchesLine(line []byte) bool {
	switch {
	case s.isAnchoredAtStart && s.isAnchoredAtEnd:
		return bytes.Equal(line, s.text)
	case s.isAnchoredAtStart:
		return bytes.HasPrefix(line, s.text)
	case s.isAnchoredAtEnd:
		return bytes.HasSuffix(line, s.text)
	}
	return s.findIn(line) >= 0
}
