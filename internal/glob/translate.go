package glob

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	errMalformed = fmt.Errorf("%w: it is malformed; escape special characters with a backslash", ErrInvalid)

	// tokenPattern matches a bracket expression, a run of stars, or one character with its escape.
	tokenPattern = regexp.MustCompile(`(?s)\[[!^]?(?:\[:[a-z]+:\]|\\.|[^\\])(?:\[:[a-z]+:\]|\\.|[^\\\]])*\]|\*+|\\.|.`)
	// memberPattern matches a member of a bracket expression: a named class, or a character and the optional end of its range.
	memberPattern = regexp.MustCompile(`(?s)\[:([a-z]+):\]|(\\.|.)(?:-(\\.|.))?`)

	// namedClasses has the bounds of each class's ranges in the C locale, in pairs.
	namedClasses = map[string]string{
		"alnum": "09AZaz", "alpha": "AZaz", "ascii": "\x01\x7f", "blank": "\t\t  ", "cntrl": "\x01\x1f\x7f\x7f", "digit": "09", "graph": "!~",
		"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\r  ", "upper": "AZ", "word": "09AZ__az", "xdigit": "09AFaf",
	}
)

// translatePattern rewrites a pattern of bash with globstar into the part of doublestar's syntax in which the two agree.
// In doublestar a class can match a slash, and X/** matches X.
func translatePattern(pattern string) (string, error) {
	segments, err := translateSegments(pattern)
	return strings.Join(segments, "/"), err
}

// translateSegments is translatePattern for each segment. A translated class may contain a slash.
func translateSegments(pattern string) ([]string, error) {
	segments := strings.Split(pattern, "/")
	if segments[len(segments)-1] == "**" {
		segments = append(segments, "*")
	}
	for index, segment := range segments {
		if segment == "**" {
			continue
		}
		var translated strings.Builder
		for _, token := range tokenPattern.FindAllString(segment, -1) {
			switch {
			case token == `\` && index < len(segments)-1:
				// The escape of the next slash.
			case token == `\` || token == "[":
				return nil, errMalformed
			case token[0] == '*':
				translated.WriteByte('*')
			case token[0] == '[':
				class, err := translateClass(token[1 : len(token)-1])
				if err != nil {
					return nil, err
				}
				translated.WriteString(class)
			default:
				translated.WriteString(token)
			}
		}
		segments[index] = translated.String()
	}
	return segments, nil
}

// translateClass returns a class of escaped ranges that matches what [members] does, except a slash.
func translateClass(members string) (string, error) {
	var class string
	if members[0] == '!' || members[0] == '^' {
		class, members = "!/", members[1:]
	}
	if members == "" {
		return "", errMalformed
	}
	for _, match := range memberPattern.FindAllStringSubmatchIndex(members, -1) {
		member := members[match[0]:match[1]]
		// Equivalence classes, collating symbols and malformed class names.
		if remainder := members[match[1]:]; match[2] < 0 && strings.HasSuffix(member, "[") && strings.IndexAny(remainder, ":=.") == 0 {
			return "", errMalformed
		}
		bounds := []rune(escapePattern.ReplaceAllString(member, "$1"))
		bounds = []rune{bounds[0], bounds[len(bounds)-1]}
		if match[2] >= 0 {
			if bounds = []rune(namedClasses[members[match[2]:match[3]]]); len(bounds) == 0 {
				return "", fmt.Errorf("%w: %s is not a character class", ErrInvalid, member)
			}
		}
		for ; len(bounds) > 0; bounds = bounds[2:] {
			if bounds[0] > bounds[1] {
				return "", fmt.Errorf("%w: the range %s is empty", ErrInvalid, member)
			}
			class += formatRange(bounds[0], min(bounds[1], '/'-1)) + formatRange(max(bounds[0], '/'+1), bounds[1])
		}
	}
	return "[" + class + "]", nil
}

func formatRange(first, last rune) string {
	if first > last {
		return ""
	}
	if first == last {
		return `\` + string(first)
	}
	return `\` + string(first) + `-\` + string(last)
}
