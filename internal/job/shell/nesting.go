package shell

import (
	"fmt"
	"io"
	"runtime"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

const (
	// maxTreeDepth bounds the syntax tree, and so each recursion over it. A nested command takes two to four levels, and each |, && or || of a chain two.
	maxTreeDepth = 1000
	// maxParserFrames bounds the parser's own recursion, which has no limit. No tree of maxTreeDepth needs as many frames.
	maxParserFrames = 25 * maxTreeDepth
)

var errNestedTooDeeply = fmt.Errorf("command is nested too deeply: its syntax tree has over %d levels; pass a script as an asset", maxTreeDepth)

// stackLimitedReader fails when the parser, which reads 1 KiB at a time, calls it from too deep a stack.
type stackLimitedReader struct{ io.Reader }

func (r stackLimitedReader) Read(buffer []byte) (int, error) {
	if runtime.Callers(maxParserFrames, make([]uintptr, 1)) > 0 {
		return 0, errNestedTooDeeply
	}
	return r.Reader.Read(buffer)
}

// parseBounded parses bash with memory that is bounded whatever the nesting.
func parseBounded(text string, options ...syntax.ParserOption) (*syntax.File, error) {
	file, err := syntax.NewParser(append(options, syntax.Variant(syntax.LangBash))...).Parse(stackLimitedReader{strings.NewReader(text)}, "")
	if err != nil {
		return nil, err
	}
	depth := 0
	syntax.Walk(file, func(node syntax.Node) bool {
		switch {
		case node == nil:
			depth--
		case depth == maxTreeDepth:
			err = errNestedTooDeeply
			return false
		default:
			depth++
		}
		return true
	})
	return file, err
}
