package glob

import (
	"iter"
	"slices"
	"strings"
)

// MinIndexedCount is the number of selections from which a LiteralIndex is faster than a test of each.
const MinIndexedCount = 16

// LiteralIndex finds the few of many selections that can match a key. It gives each selection
// one literal, which all its keys contain and which the fewest other selections have.
type LiteralIndex struct {
	// Literals has that of each selection.
	Literals         []string
	indexesByLiteral map[string][]int
	// lengths has the distinct lengths of Literals.
	lengths []int
}

// NewLiteralIndex reads the Prefix and Glob of selections.
func NewLiteralIndex(selections []Selection) *LiteralIndex {
	choices, countByLiteral := make([][]string, len(selections)), make(map[string]int, len(selections))
	for index, selection := range selections {
		choices[index] = append(listLiterals(selection.Glob), selection.Prefix)
		for _, literal := range choices[index] {
			countByLiteral[literal]++
		}
	}
	countByLiteral[""] = len(selections) + 1 // Every key has it.
	x := &LiteralIndex{indexesByLiteral: make(map[string][]int, len(selections))}
	for index, literals := range choices {
		literal := slices.MinFunc(literals, func(first, second string) int {
			if order := countByLiteral[first] - countByLiteral[second]; order != 0 {
				return order
			}
			return len(second) - len(first)
		})
		x.Literals, x.indexesByLiteral[literal] = append(x.Literals, literal), append(x.indexesByLiteral[literal], index)
		if !slices.Contains(x.lengths, len(literal)) {
			x.lengths = append(x.lengths, len(literal))
		}
	}
	return x
}

// listLiterals returns runs of text that every match of a valid pattern contains. It stops at the first brace.
func listLiterals(pattern string) (literals []string) {
	for {
		end := strings.IndexAny(pattern, `*?[{\`)
		if end < 0 {
			end = len(pattern)
		}
		// A slash beside ** is optional.
		literals = append(literals, strings.Trim(pattern[:end], "/"))
		if end == len(pattern) || pattern[end] == '{' {
			return literals
		}
		for isClass := pattern[end] == '['; end < len(pattern); end++ {
			if pattern[end] == '\\' {
				end++
			} else if pattern[end] == ']' {
				break
			}
			if !isClass {
				break
			}
		}
		pattern = pattern[min(end+1, len(pattern)):]
	}
}

// CountLookups returns about how many map lookups FindLiterals makes for key.
func (x *LiteralIndex) CountLookups(key string) int { return len(x.lengths) * len(key) }

// FindLiterals yields once each of Literals that key contains, with the ascending indexes of its selections.
func (x *LiteralIndex) FindLiterals(key string) iter.Seq2[string, []int] {
	return func(yield func(string, []int) bool) {
		for _, length := range x.lengths {
			for start := 0; start+length <= len(key); start++ {
				literal := key[start : start+length]
				if indexes := x.indexesByLiteral[literal]; indexes != nil && strings.Index(key, literal) == start && !yield(literal, indexes) {
					return
				}
			}
		}
	}
}
