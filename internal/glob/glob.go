// Package glob decides which keys the text of an argument selects, for jobs, ls and rm.
//
// Braces are a list of names and not a wildcard: each alternative is a selection of its own, so that the caller can report
// one that selects nothing. Brackets and braces that are part of stored keys stand for themselves.
package glob

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

const (
	wildcards = "*?"
	// recursiveSuffix is the translation of a pattern's trailing slash.
	recursiveSuffix = "/**/*"
)

var (
	// ErrInvalid marks a pattern that is malformed, too large or ambiguous.
	ErrInvalid = errors.New("invalid glob")

	// literalPattern matches the text before the first unescaped special character.
	literalPattern = regexp.MustCompile(`(?s)^(?:[^*?[\\]|\\.)*`)
	escapePattern  = regexp.MustCompile(`(?s)\\(.)`)
	specialPattern = regexp.MustCompile(`[*?[\]{}\\]`)
)

// IsPattern reports whether text has a special character. In any other text a backslash stands for itself.
func IsPattern(text string) bool { return strings.ContainsAny(text, "*?[{") }

// Escape returns the pattern that matches only text.
func Escape(text string) string { return specialPattern.ReplaceAllString(text, `\$0`) }

// Selection is one key, a prefix or a glob.
type Selection struct {
	// Prefix starts every selected key. Without Glob it is the one key, unless it is empty or ends in a slash.
	Prefix string
	// Glob matches whole keys, in the syntax of doublestar.
	Glob string
	// DotElementCount is the number of Glob's path elements that start with a literal dot.
	DotElementCount int
	// SelectsDirectories is set if the pattern ends in a slash. Glob then ends in recursiveSuffix.
	SelectsDirectories bool
	// Text names the selection in messages.
	Text string
}

// IsKey reports whether the selection is the one key Prefix.
func (s Selection) IsKey() bool { return s.Glob == "" && !isDirectory(s.Prefix) }

func isDirectory(text string) bool { return text == "" || strings.HasSuffix(text, "/") }

// Matches reports whether the selection includes key.
func (s Selection) Matches(key string) bool {
	if s.IsKey() {
		return key == s.Prefix
	}
	return strings.HasPrefix(key, s.Prefix) && (s.Glob == "" || MatchAfterPrefix(s.Prefix, s.Glob, key) && !s.IsHidden(key))
}

// MatchAfterPrefix reports whether pattern, the Glob of a selection, matches a key that starts with its prefix.
// It skips the prefix's directories, which doublestar would compare rune by rune. With an escape in them, pattern starts differently.
func MatchAfterPrefix(prefix, pattern, key string) bool {
	directory := prefix[:strings.LastIndexByte(prefix, '/')+1]
	if remainder, isLiteral := strings.CutPrefix(pattern, directory); isLiteral {
		pattern, key = remainder, key[len(directory):]
	}
	return doublestar.MatchUnvalidated(pattern, key)
}

// IsHidden reports whether a wildcard of Glob, which matches key, has to match a leading dot for that.
// Each element with a literal dot consumes one such element of key, so any further one is matched by a wildcard.
func (s Selection) IsHidden(key string) bool {
	if s.Glob == "" || countDotElements(key) <= s.DotElementCount {
		return false
	}
	if !s.SelectsDirectories {
		return true
	}
	// A matching directory is a prefix, which selects every key.
	directoryGlob := strings.TrimSuffix(s.Glob, recursiveSuffix)
	for index := range len(key) {
		if key[index] == '/' && doublestar.MatchUnvalidated(directoryGlob, key[:index]) {
			return countDotElements(key[:index]) > s.DotElementCount
		}
	}
	return true
}

func countDotElements(key string) int {
	count := strings.Count(key, "/.")
	if strings.HasPrefix(key, ".") {
		count++
	}
	return count
}

// Keys is the bucket against which a pattern is read.
type Keys interface {
	HasKey(key string) (bool, error)
	ListKeys(prefix string) iter.Seq2[string, error]
}

// Resolve returns a selection for each alternative of the pattern text. Brackets and braces before the first
// wildcard are literal if keys, which may be nil, has them.
func Resolve(text string, keys Keys) ([]Selection, error) {
	text, err := escapeStoredPrefix(text, keys)
	if err != nil {
		return nil, err
	}
	alternatives, err := expandBraces(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	selections := make([]Selection, len(alternatives))
	for index, alternative := range alternatives {
		if len(alternatives) > 1 && strings.Contains(alternative, "[") {
			if alternative, err = escapeStoredPrefix(alternative, keys); err != nil {
				return nil, err
			}
		}
		if selections[index], err = parseAlternative(alternative); err != nil {
			return nil, err
		}
	}
	return selections, nil
}

// escapeStoredPrefix escapes the longest start of text that stored keys have literally: all
// the text before the first wildcard, or else a directory in it. keys may be nil.
func escapeStoredPrefix(text string, keys Keys) (string, error) {
	end := len(text)
	if index := strings.IndexAny(text, wildcards); index >= 0 {
		end = index
	}
	for ; keys != nil && IsPattern(text[:end]); end = strings.LastIndexByte(text[:end-1], '/') + 1 {
		var exists bool
		var err error
		if end == len(text) && !isDirectory(text) {
			exists, err = keys.HasKey(text)
		} else {
			exists, err = HasPrefix(keys, text[:end])
		}
		if exists || err != nil {
			return Escape(text[:end]) + text[end:], err
		}
	}
	return text, nil
}

// HasPrefix reports whether any key starts with prefix.
func HasPrefix(keys Keys, prefix string) (bool, error) {
	for _, err := range keys.ListKeys(prefix) {
		return err == nil, err
	}
	return false, nil
}

func parseAlternative(text string) (Selection, error) {
	literal := literalPattern.FindString(text)
	selection := Selection{Prefix: escapePattern.ReplaceAllString(literal, "$1"), Text: text}
	if literal == text {
		selection.Text = selection.Prefix
		return selection, nil
	}
	selection.DotElementCount = countDotElements(strings.ReplaceAll("/"+text, `/\.`, "/."))
	if selection.SelectsDirectories = isDirectory(text); selection.SelectsDirectories {
		text += "**"
	}
	var err error
	selection.Glob, err = translatePattern(text)
	return selection, err
}

// ResolveUnambiguous is Resolve for a caller that must not read more than was named. If text has a wildcard and is also
// a stored key or directory, it selects that if the glob adds nothing, and fails otherwise.
func ResolveUnambiguous(text string, keys Keys) ([]Selection, error) {
	return ResolveUnambiguousFunc(text, keys, Selection.Matches)
}

// ResolveUnambiguousFunc is ResolveUnambiguous for a caller that takes the keys for which isSelected is true.
func ResolveUnambiguousFunc(text string, keys Keys, isSelected func(Selection, string) bool) ([]Selection, error) {
	selections, resolveErr := Resolve(text, keys)
	if resolveErr != nil && !errors.Is(resolveErr, ErrInvalid) {
		return nil, resolveErr
	}
	literal := Selection{Prefix: text, Text: text}
	if !strings.ContainsAny(text, wildcards) {
		// Resolve has looked for the key text, but the caller may also take the directory of that name.
		if IsPattern(text) && literal.IsKey() && isSelected(literal, text+"/name") {
			if exists, err := HasPrefix(keys, text+"/"); exists || err != nil {
				return []Selection{literal}, err
			}
		}
		return selections, cmp.Or(resolveErr, checkLiteralBrackets(selections, keys, isSelected))
	}
	var exists bool
	var err error
	if literal.IsKey() {
		if exists, err = keys.HasKey(text); err == nil && !exists && isSelected(literal, text+"/name") {
			exists, err = HasPrefix(keys, text+"/")
		}
	} else {
		exists, err = HasPrefix(keys, text)
	}
	if err != nil {
		return nil, err
	} else if !exists {
		return selections, cmp.Or(resolveErr, checkLiteralBrackets(selections, keys, isSelected))
	}
	for _, selection := range selections {
		for key, err := range keys.ListKeys(selection.Prefix) {
			if err != nil {
				return nil, err
			}
			if isSelected(selection, key) && !isSelected(literal, key) && !isDirectory(key) {
				return nil, fmt.Errorf("%w: it is ambiguous, because it is a stored name and also matches %q; write %s for that name alone, or rename it",
					ErrInvalid, key, Escape(text))
			}
		}
	}
	return []Selection{literal}, nil
}
