package filter

import (
	"bytes"
	"slices"
)

// inputUnit is what each part of a filter's input must consist of, except for the last.
type inputUnit int

const (
	// wholeInput rules out a Stream.
	wholeInput inputUnit = iota
	wholeLines
	anyBytes
)

// Stream is a filter for an input of any size, which it takes in parts. It refuses a line of over MaxOutputBytes.
type Stream struct {
	run        Filter
	needsLines bool
	call       Call
	// partialLine is the end of the input so far, if that lacks its newline.
	partialLine []byte
}

// NewStream takes the arguments of Compile, and the operand that names the input. It returns nil where Compile does,
// and for a call that needs all of its input at once.
func NewStream(name string, arguments []string, operand string) *Stream {
	run, unit := compileCall(name, arguments)
	if run == nil || unit == wholeInput {
		return nil
	}
	return &Stream{run: run, needsLines: unit == wholeLines, call: Call{Name: operand}}
}

// NewSummary returns nil unless the call, with all these arguments, reads all of stdin and only then prints one line.
func NewSummary(name string, arguments []string) *Stream {
	operand := ""
	if last := len(arguments) - 1; last >= 0 && arguments[last] == "-" {
		arguments, operand = arguments[:last], "-"
	}
	options, _ := programs[name].parseOptions(arguments)
	isCount := name == "grep" && options.has('c') && !options.has('q')
	if !isCount && !slices.Contains([]string{"wc", "md5sum", "sha256sum"}, name) {
		return nil
	}
	return NewStream(name, arguments, operand)
}

// Process returns the output for the next part of the input. That is valid until the next call.
// After a refusal the earlier output is void too.
func (s *Stream) Process(input []byte, hasMore bool) (output []byte, ok bool) {
	s.call.Output = s.call.Output[:0]
	if s.needsLines {
		ok = s.processLines(input, hasMore)
	} else {
		ok = s.runCall(input, hasMore)
	}
	return s.call.Output, ok
}

// IsDone reports whether the program would have exited without reading further. Process must not follow.
func (s *Stream) IsDone() bool { return s.call.IsDone }

// GetStatus returns the program's status, after the last part.
func (s *Stream) GetStatus() int { return s.call.Status }

func (s *Stream) runCall(input []byte, hasMore bool) bool {
	s.call.Input, s.call.HasMore = input, hasMore
	return s.run(&s.call)
}

// processLines copies only the lines that span two parts.
func (s *Stream) processLines(input []byte, hasMore bool) bool {
	if end := bytes.IndexByte(input, '\n') + 1; end > 0 && len(s.partialLine) > 0 {
		line := append(s.partialLine, input[:end]...)
		if s.partialLine, input = line[:0], input[end:]; !s.runCall(line, true) {
			return false
		}
	}
	end := bytes.LastIndexByte(input, '\n') + 1
	s.partialLine = append(s.partialLine, input[end:]...)
	ok := s.runCall(input[:end], true) && len(s.partialLine) <= MaxOutputBytes
	return ok && (hasMore || s.runCall(s.partialLine, false))
}
