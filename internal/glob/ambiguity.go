package glob

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// maxInspectedKeyCount bounds the listing of checkLiteralBrackets, which precedes a submission.
const maxInspectedKeyCount = 100_000

// maxEscapedClassCount bounds the subsets that are tried for one key.
const maxEscapedClassCount = 10

// plainClassPattern matches an escape, or a class that could be part of a name because it has no negation and no special character.
var plainClassPattern = regexp.MustCompile(`(?s)\\.|\[[^][!^*?\\/:][^][*?\\/]*\]`)

// escapeStoredClasses yields text with each nonempty subset escaped of those classes that occur literally in key.
func escapeStoredClasses(text string, classes [][]int, key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		stored := slices.DeleteFunc(slices.Clone(classes), func(class []int) bool { return !strings.Contains(key, text[class[0]:class[1]]) })
		stored = stored[:min(len(stored), maxEscapedClassCount)]
		for subset := 1<<len(stored) - 1; subset > 0; subset-- {
			escaped := text
			for index, class := range slices.Backward(stored) {
				if subset>>index&1 == 1 {
					escaped = escaped[:class[0]] + Escape(escaped[class[0]:class[1]]) + escaped[class[1]:]
				}
			}
			if !yield(escaped) {
				return
			}
		}
	}
}

// checkLiteralBrackets fails if a stored key is omitted only because its own brackets were read as a class, as s[1].fq is by **/s[1].fq.
func checkLiteralBrackets(selections []Selection, keys Keys, isSelected func(Selection, string) bool) error {
	inspectedCount, subsetCount := 0, 0
	for _, selection := range selections {
		text := selection.Text
		classes := slices.DeleteFunc(plainClassPattern.FindAllStringIndex(text, -1), func(match []int) bool { return text[match[0]] == '\\' })
		if selection.Glob == "" || len(classes) == 0 || inspectedCount > maxInspectedKeyCount {
			continue
		}
		listing, err := getBracketListing(keys, selection.Prefix)
		if err != nil {
			return err
		}
		inspectedCount += listing.inspectedCount
		for _, key := range listing.keys {
			for escaped := range escapeStoredClasses(text, classes, key) {
				if subsetCount++; subsetCount > maxInspectedKeyCount {
					return nil
				}
				literal, err := parseAlternative(escaped)
				if err == nil && isSelected(literal, key) && !isDirectory(key) && !slices.ContainsFunc(selections, func(s Selection) bool { return isSelected(s, key) }) {
					return fmt.Errorf("%w: it is ambiguous, because its brackets are a character class, which omits the stored key %q; "+
						"write %s for such keys, or braces for the class", ErrInvalid, key, escaped)
				}
			}
		}
	}
	return nil
}
