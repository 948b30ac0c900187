package glob

import (
	"fmt"
	"iter"
	"regexp"
	"slices"
)

// maxInspectedKeyCount bounds the listing of checkLiteralBrackets, which precedes a submission.
const maxInspectedKeyCount = 100_000

// plainClassPattern matches an escape, or a class that could be part of a name because it has no negation and no special character.
var plainClassPattern = regexp.MustCompile(`(?s)\\.|\[[^][!^*?\\/:][^][*?\\/]*\]`)

// listingCost is the number of inspected keys that the start of a listing counts as.
const listingCost = 10

// escapeClasses yields text with all of its plain classes escaped, and then with each one alone.
func escapeClasses(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		classes := slices.DeleteFunc(plainClassPattern.FindAllStringIndex(text, -1), func(match []int) bool { return text[match[0]] == '\\' })
		escapeClass := func(text string, class []int) string {
			return text[:class[0]] + Escape(text[class[0]:class[1]]) + text[class[1]:]
		}
		escaped := text
		for _, class := range slices.Backward(classes) {
			escaped = escapeClass(escaped, class)
		}
		if len(classes) > 1 && !yield(escaped) {
			return
		}
		for _, class := range classes {
			if !yield(escapeClass(text, class)) {
				return
			}
		}
	}
}

// checkLiteralBrackets fails if a stored key is omitted only because its own brackets were read as a class, as s[1].fq is by **/s[1].fq.
func checkLiteralBrackets(selections []Selection, keys Keys, isSelected func(Selection, string) bool) error {
	inspectedCount := 0
	for _, selection := range selections {
		if selection.Glob == "" {
			continue
		}
		for escaped := range escapeClasses(selection.Text) {
			if inspectedCount += listingCost; inspectedCount > maxInspectedKeyCount {
				return nil
			}
			literal, err := parseAlternative(escaped)
			if err != nil {
				continue
			}
			for key, err := range keys.ListKeys(literal.Prefix) {
				if inspectedCount++; err != nil || inspectedCount > maxInspectedKeyCount {
					return err
				}
				if isSelected(literal, key) && !isDirectory(key) && !slices.ContainsFunc(selections, func(s Selection) bool { return isSelected(s, key) }) {
					return fmt.Errorf("%w: it is ambiguous, because its brackets are a character class, which omits the stored key %q; "+
						"write %s for such keys, or braces for the class", ErrInvalid, key, escaped)
				}
			}
		}
	}
	return nil
}
