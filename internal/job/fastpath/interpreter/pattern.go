package interpreter

import (
	"math/bits"
	"regexp"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// maxPatternItems lets one word hold a bit for each position in a pattern.
const maxPatternItems = 63

// patternItem matches one of a set of bytes, or with isStar any text.
type patternItem struct {
	set                [4]uint64
	isStar, isWildcard bool
}

func (p *patternItem) add(value byte)           { p.set[value/64] |= 1 << (value % 64) }
func (p *patternItem) contains(value byte) bool { return p.set[value/64]&(1<<(value%64)) != 0 }

func (p *patternItem) invert() {
	for index := range p.set {
		p.set[index] = ^p.set[index]
	}
}

// bracketPattern matches a bracket expression of plain characters and ranges.
var bracketPattern = regexp.MustCompile(`^\[([!^]?)((?:[[:alnum:]]-[[:alnum:]]|[\w.,@#+>])+)\]`)

var singleEscapeRemover = strings.NewReplacer(`$'\t'`, "", `$'\n'`, "", `$'\r'`, "")

// compileOperandPattern compiles the pattern within ${...}, where single quotes depend on the context unless they hold one escape.
func (i *interpreter) compileOperandPattern(word *syntax.Word) []patternItem {
	if !i.require(word != nil) {
		return nil
	}
	source := i.getSource(word)
	i.require(!strings.ContainsAny(singleEscapeRemover.Replace(source), "\\'(`"))
	return i.compilePattern(word)
}

func (i *interpreter) compilePattern(word *syntax.Word) (items []patternItem) {
	for _, part := range i.listParts(word) {
		var text string
		isQuoted := false
		switch part := part.(type) {
		case *syntax.Lit:
			text = part.Value
			i.require(!strings.ContainsAny(text, "~$"))
		case *syntax.SglQuoted, *syntax.DblQuoted:
			text, isQuoted = i.expandPart(part, false), true
		default:
			text = i.expandPart(part, false)
		}
		for text != "" && i.require(len(items) < maxPatternItems) {
			item, length := patternItem{}, 1
			if isQuoted || strings.IndexByte(globCharacters, text[0]) < 0 {
				item.add(text[0])
			} else {
				item, length = i.compileWildcard(text)
			}
			if text = text[length:]; !item.isStar || len(items) == 0 || !items[len(items)-1].isStar {
				items = append(items, item)
			}
		}
	}
	return items
}

// compileWildcard returns the item at the start of text, and its length.
func (i *interpreter) compileWildcard(text string) (item patternItem, length int) {
	if item.isWildcard, item.isStar = true, text[0] == '*'; item.isStar || text[0] == '?' {
		item.invert()
		return item, 1
	}
	match := bracketPattern.FindStringSubmatch(text)
	if !i.require(match != nil) {
		return item, 1
	}
	for members := match[2]; members != ""; members = members[1:] {
		first := members[0]
		if len(members) > 2 && members[1] == '-' {
			members = members[2:]
		}
		for i.require(first <= members[0]); first <= members[0]; first++ {
			item.add(first)
		}
	}
	if match[1] != "" {
		item.invert()
	}
	return item, len(match[0])
}

func (i *interpreter) matchesPattern(text string, word *syntax.Word) bool {
	return i.matchEnd(i.compilePattern(word), text, false, true) == len(text)
}

// matchEnd returns the length of the shortest or longest prefix or suffix of text that the items match, or -1.
func (i *interpreter) matchEnd(items []patternItem, text string, isSuffix, isLongest bool) (matchLength int) {
	getIndex := func(position, count int) int {
		if isSuffix {
			return count - 1 - position
		}
		return position
	}
	var stars uint64
	for position := range items {
		if items[getIndex(position, len(items))].isStar {
			stars |= 1 << position
		}
	}
	// Bit N of states is set if the text so far matches the first N items. No star follows another.
	matchLength = -1
	for length, states := 0, uint64(1); states != 0 && i.addWork(1); length++ {
		if states |= states & stars << 1; states>>len(items) != 0 {
			if matchLength = length; !isLongest {
				break
			}
		}
		if length == len(text) {
			break
		}
		value, next := text[getIndex(length, len(text))], states&stars
		for pending := states &^ stars &^ (1 << len(items)); pending != 0; pending &= pending - 1 {
			if position := bits.TrailingZeros64(pending); items[getIndex(position, len(items))].contains(value) {
				next |= 2 << position
			}
		}
		states = next
	}
	return matchLength
}
