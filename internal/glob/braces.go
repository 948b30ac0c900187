package glob

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// MaxAlternativeCount bounds the expansion of one pattern's braces.
const MaxAlternativeCount = 10_000

var (
	errTooManyAlternatives = fmt.Errorf("its braces have more than the limit of %d alternatives", MaxAlternativeCount)
	numberRangePattern     = regexp.MustCompile(`^(\d{1,9})\.\.(\d{1,9})$`)
	letterRangePattern     = regexp.MustCompile(`^([a-z]\.\.[a-z]|[A-Z]\.\.[A-Z])$`)
)

// expandBraces expands lists and ranges as bash does. It escapes every other brace, which therefore stands for itself.
func expandBraces(text string) ([]string, error) {
	var terms [][]string
	count := 1
	for text != "" {
		alternatives, size, err := expandLeadingTerm(text)
		if err != nil {
			return nil, err
		}
		if count *= len(alternatives); count > MaxAlternativeCount {
			return nil, errTooManyAlternatives
		}
		terms, text = append(terms, alternatives), text[size:]
	}
	expansions := make([]string, count)
	var expansion []byte
	for index := range expansions {
		expansion = expansion[:0]
		period := count
		for _, alternatives := range terms {
			period /= len(alternatives)
			expansion = append(expansion, alternatives[index/period%len(alternatives)]...)
		}
		expansions[index] = string(expansion)
	}
	return expansions, nil
}

// CountAlternatives returns the number of expansions of text's braces, at most MaxAlternativeCount, without building them.
func CountAlternatives(text string) int {
	count := 1
	for text != "" {
		items, size := splitList(text)
		termCount := 0
		if len(items) > 1 {
			for _, item := range items {
				termCount += CountAlternatives(item)
			}
		} else if len(items) == 1 {
			if match := numberRangePattern.FindStringSubmatch(items[0]); match != nil {
				first, _ := strconv.Atoi(match[1])
				last, _ := strconv.Atoi(match[2])
				termCount = max(first-last, last-first) + 1
			} else if letters, _ := expandRange(items[0]); letters != nil {
				termCount = len(letters)
			}
		}
		if termCount == 0 {
			termCount, size = 1, 1
			if text[0] == '\\' {
				size = min(2, len(text))
			}
		}
		count, text = min(count*termCount, MaxAlternativeCount), text[size:]
	}
	return count
}

// expandLeadingTerm expands the first size bytes of text: an escape, a brace expression, or the text before either.
func expandLeadingTerm(text string) (alternatives []string, size int, err error) {
	switch size = strings.IndexAny(text, `\{}`); {
	case size < 0:
		return []string{text}, len(text), nil
	case size > 0:
		return []string{text[:size]}, size, nil
	case text[0] == '\\':
		size = min(2, len(text))
		return []string{text[:size]}, size, nil
	}
	items, size := splitList(text)
	if len(items) == 1 {
		alternatives, err = expandRange(items[0])
	} else {
		for _, item := range items {
			nested, err := expandBraces(item)
			if err != nil {
				return nil, 0, err
			}
			if alternatives = append(alternatives, nested...); len(alternatives) > MaxAlternativeCount {
				return nil, 0, errTooManyAlternatives
			}
		}
	}
	if alternatives == nil && err == nil {
		return []string{`\` + text[:1]}, 1, nil
	}
	return alternatives, size, err
}

// splitList returns the comma-separated items between the brace that starts text and its partner, or nil if there is no such pair.
func splitList(text string) (items []string, size int) {
	depth, start := 0, 1
	for index := 0; index < len(text) && text[0] == '{'; index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '{':
			depth++
		case character == ',' && depth == 1:
			items, start = append(items, text[start:index]), index+1
		case character == '}':
			if depth--; depth == 0 {
				return append(items, text[start:index]), index + 1
			}
		}
	}
	return nil, 0
}

// expandRange expands 1..10, 01..10 or a..f, from the first bound to the second. It returns nil for any other text.
func expandRange(text string) (values []string, err error) {
	if letterRangePattern.MatchString(text) {
		for letter := min(text[0], text[3]); letter <= max(text[0], text[3]); letter++ {
			values = append(values, string(letter))
		}
		if text[0] > text[3] {
			slices.Reverse(values)
		}
		return values, nil
	}
	match := numberRangePattern.FindStringSubmatch(text)
	if match == nil {
		return nil, nil
	}
	first, _ := strconv.Atoi(match[1])
	last, _ := strconv.Atoi(match[2])
	width := 0
	if strconv.Itoa(first) != match[1] || strconv.Itoa(last) != match[2] {
		width = max(len(match[1]), len(match[2]))
	}
	if max(first-last, last-first) >= MaxAlternativeCount {
		return nil, errTooManyAlternatives
	}
	for value := min(first, last); value <= max(first, last); value++ {
		values = append(values, fmt.Sprintf("%0*d", width, value))
	}
	if first > last {
		slices.Reverse(values)
	}
	return values, nil
}
