package glob

import (
	"fmt"
	"regexp"
	"slices"
)

// maxInspectedKeyCount bounds the listing of checkLiteralBrackets, which precedes a submission.
const maxInspectedKeyCount = 100_000

// plainClassPattern matches an escape, or a class that could be part of a name because it has no negation and no special character.
var plainClassPattern = regexp.MustCompile(`(?s)\\.|\[[^][!^*?\\/:][^][*?\\/]*\]`)

// checkLiteralBrackets fails if a stored key is omitted only because its own brackets were read as a class, as s[1].fq is by **/s[1].fq.
func checkLiteralBrackets(selections []Selection, keys Keys) error {
	inspectedCount := 0
	for _, selection := range selections {
		escaped := plainClassPattern.ReplaceAllStringFunc(selection.Text, func(match string) string {
			if match[0] == '\\' {
				return match
			}
			return Escape(match)
		})
		literal, err := parseAlternative(escaped)
		if selection.Glob == "" || escaped == selection.Text || err != nil {
			continue
		}
		for key, err := range keys.ListKeys(literal.Prefix) {
			if inspectedCount++; err != nil || inspectedCount > maxInspectedKeyCount {
				return err
			}
			if literal.Matches(key) && !isDirectory(key) && !slices.ContainsFunc(selections, func(s Selection) bool { return s.Matches(key) }) {
				return fmt.Errorf("%w: it is ambiguous, because its brackets are a character class, which omits the stored key %q; "+
					"write %s for such keys, or braces for the class", ErrInvalid, key, escaped)
			}
		}
	}
	return nil
}
