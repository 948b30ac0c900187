package filter

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"strings"
)

// skipLines returns the input that follows the first count lines of all runs.
func (c *Call) skipLines(count int) []byte {
	rest := c.Input
	for ; c.count < count; c.count++ {
		index := bytes.IndexByte(rest, '\n')
		if index < 0 {
			return nil
		}
		rest = rest[index+1:]
	}
	return rest
}

func compileHead(options optionValues, operands []string) Filter {
	if len(options) == 0 {
		options['n'] = "10"
	}
	count, ok := parseCount(options['c'] + options['n'])
	if !ok || len(operands) > 0 || len(options) > 1 {
		return nil
	}
	countsLines := options.has('n')
	return func(call *Call) bool {
		if countsLines {
			call.UnreadSize = len(call.skipLines(count))
		} else {
			size := min(len(call.Input), count-call.count)
			call.UnreadSize, call.count = len(call.Input)-size, call.count+size
		}
		call.IsDone = call.count == count
		call.Output = append(call.Output, call.Input[:len(call.Input)-call.UnreadSize]...)
		return true
	}
}

func compileTail(options optionValues, operands []string) Filter {
	if len(options) == 0 {
		options['n'] = "10"
	}
	number, isFromStart := strings.CutPrefix(options['n'], "+")
	count, ok := parseCount(number)
	if !ok || len(operands) > 0 {
		return nil
	}
	return func(call *Call) bool {
		skippedCount := count - 1
		if call.MaySeek = !isFromStart; !isFromStart {
			skippedCount = bytes.Count(call.Input, []byte{'\n'}) - count
		}
		call.Output = append(call.Output, call.skipLines(skippedCount)...)
		return isFromStart || hasWholeLines(call.Input)
	}
}

// selection is a range of bytes or fields, counted from 0, that excludes end.
type selection struct{ start, end int }

// parseSelections returns nil unless the list's ranges ascend and do not overlap.
func parseSelections(list string) (selections []selection) {
	previousEnd := 0
	for item := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		first, isFirstValid := parseCount(cmp.Or(firstText, "1"))
		last, isLastValid := parseCount(lastText)
		if !isRange {
			last, isLastValid = first, true
		} else if lastText == "" {
			last, isLastValid = math.MaxInt, true
		}
		if !isFirstValid || !isLastValid || firstText+lastText == "" || first <= previousEnd || last < first {
			return nil
		}
		selections, previousEnd = append(selections, selection{first - 1, last}), last
	}
	return selections
}

func compileCut(options optionValues, operands []string) Filter {
	selections, delimiter := parseSelections(options['b']+options['c']+options['f']), "\t"
	cutsFields, skipsUndelimited := options.has('f'), options.has('s')
	if options.has('d') {
		delimiter = options['d']
	}
	if selections == nil || len(operands) > 0 || len(delimiter) != 1 || delimiter == "\n" ||
		cutsFields && (options.has('b') || options.has('c')) || !cutsFields && len(options) > 1 {
		return nil
	}
	return func(call *Call) bool {
		for rest := call.Input; len(rest) > 0; {
			var line []byte
			switch line, rest = cutLine(rest); {
			case !cutsFields:
				for _, selected := range selections {
					call.Output = append(call.Output, line[min(selected.start, len(line)):min(selected.end, len(line))]...)
				}
				call.appendLine(nil)
			case bytes.IndexByte(line, delimiter[0]) >= 0:
				call.appendFields(line, delimiter[0], selections)
			case !skipsUndelimited:
				call.appendLine(line)
			}
		}
		return hasWholeLines(call.Input)
	}
}

func (c *Call) appendFields(line []byte, delimiter byte, selections []selection) {
	firstIndex := selections[0].start
	for index, hasField := 0, true; hasField && len(selections) > 0; index++ {
		var field []byte
		field, line, hasField = bytes.Cut(line, []byte{delimiter})
		if index < selections[0].start {
			continue
		}
		if index > firstIndex {
			c.Output = append(c.Output, delimiter)
		}
		if c.Output = append(c.Output, field...); index+1 == selections[0].end {
			selections = selections[1:]
		}
	}
	c.appendLine(nil)
}

func compileUniq(options optionValues, operands []string) Filter {
	if len(operands) > 0 {
		return nil
	}
	printsCount, skipsUnique, skipsRepeated := options.has('c'), options.has('d'), options.has('u')
	return func(call *Call) bool {
		for rest := call.Input; len(rest) > 0 && len(call.Output) <= MaxOutputBytes; {
			line, _ := cutLine(rest)
			count := 0
			for ; len(rest) > 0; count++ {
				next, afterNext := cutLine(rest)
				if !bytes.Equal(next, line) {
					break
				}
				rest = afterNext
			}
			if count == 1 && skipsUnique || count > 1 && skipsRepeated {
				continue
			}
			if printsCount {
				call.Output = fmt.Appendf(call.Output, "%7d ", count)
			}
			call.appendLine(line)
		}
		return true
	}
}
