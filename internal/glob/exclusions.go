package glob

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// exclusion is one alternative of a pattern's braces.
type exclusion struct {
	// glob matches whole relative paths, in the syntax of doublestar.
	glob            string
	segments        []string
	isDirectoryOnly bool
}

func newExclusion(segments []string, isDirectoryOnly bool) exclusion {
	return exclusion{strings.Join(segments, "/"), segments, isDirectoryOnly}
}

// Exclusions match paths below a root. The syntax is that of Resolve, but a wildcard also matches a leading dot,
// a pattern without a slash matches a name at any depth, and a trailing slash matches only directories.
type Exclusions []exclusion

// ParseExclusions compiles pattern. Brackets and braces before the first wildcard also match themselves,
// and braces around one item also match that item.
func ParseExclusions(pattern string) (exclusions Exclusions, err error) {
	texts := []string{pattern}
	if literal := pattern[:strings.IndexAny(pattern+"*", wildcards)]; IsPattern(literal) {
		texts = append(texts, Escape(literal)+pattern[len(literal):])
	}
	if unwrapped := unwrapSingleItems(pattern); unwrapped != pattern && unwrapped != "" {
		texts = append(texts, unwrapped)
	}
	for _, text := range texts {
		alternatives, err := expandBraces(text)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		for _, alternative := range alternatives {
			alternative, isDirectoryOnly := strings.CutSuffix(alternative, "/")
			if !strings.Contains(alternative, "/") {
				alternative = "**/" + alternative
			}
			segments, err := translateSegments(strings.TrimPrefix(strings.TrimPrefix(alternative, "./"), "/"))
			// The first wildcard may be a member of a class, whose start the second text has escaped.
			if err != nil && text == pattern {
				return nil, err
			} else if err == nil {
				exclusions = append(exclusions, newExclusion(segments, isDirectoryOnly))
			}
			// A directory of which everything is excluded need not be readable. X/**/ matches the directory X too.
			isRecursive := strings.HasSuffix(strings.Join(segments, "/"), recursiveSuffix)
			if isRecursive && (!isDirectoryOnly || strings.HasSuffix(alternative, "/**")) {
				exclusions = append(exclusions, newExclusion(segments[:len(segments)-2], true))
			}
		}
	}
	return exclusions, nil
}

// unwrapSingleItems removes the braces that enclose neither a list nor a range.
func unwrapSingleItems(text string) string {
	var unwrapped strings.Builder
	for text != "" {
		if items, size := splitList(text); len(items) == 1 && !numberRangePattern.MatchString(items[0]) && !letterRangePattern.MatchString(items[0]) {
			text = items[0] + text[size:]
			continue
		}
		token := tokenPattern.FindString(text)
		unwrapped.WriteString(token)
		text = text[len(token):]
	}
	return unwrapped.String()
}

// Matches reports whether relativePath or one of its directories is excluded. A directory's path ends in a slash.
func (e Exclusions) Matches(relativePath string) bool {
	return slices.ContainsFunc(e, func(alternative exclusion) bool {
		for index := range len(relativePath) {
			if relativePath[index] == '/' && doublestar.MatchUnvalidated(alternative.glob, relativePath[:index]) {
				return true
			}
		}
		return !alternative.isDirectoryOnly && doublestar.MatchUnvalidated(alternative.glob, relativePath)
	})
}

// SelectsPartOf reports whether an alternative starts with the literal directory, which ends in a slash, and excludes only a part of it.
func (e Exclusions) SelectsPartOf(directory string) bool {
	// Only a wildcard matches a name that is a NUL.
	return slices.ContainsFunc(e, func(alternative exclusion) bool {
		return strings.HasPrefix(escapePattern.ReplaceAllString(alternative.glob, "$1"), directory) && !Exclusions{alternative}.Matches(directory+"\x00")
	})
}
