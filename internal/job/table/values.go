package table

// These checks refuse values that a person would read differently from a program.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

func isInvisible(character rune) bool {
	return unicode.IsSpace(character) || character >= utf8.RuneSelf && unicode.Is(unicode.Cf, character)
}

// checkPadding fails if a value of --each has invisible characters around its text. A value that has only those is deliberate.
func checkPadding(value string) error {
	if trimmed := strings.TrimFunc(value, isInvisible); trimmed != value && trimmed != "" {
		return fmt.Errorf("%+.200q has a space or an invisible character at its start or end; remove it, "+
			"or give the value as a quoted cell of --tasks", value)
	}
	return nil
}

// ParseListLine returns the value on a line of the list of the variable name, or "" for a blank line. It drops padding as
// for an unquoted cell, and fails if the line may not be meant as a value.
func ParseListLine(name, line string) (string, error) {
	line = strings.TrimFunc(line, isInvisible)
	var problem string
	switch {
	case line == "":
		return "", nil
	case line[0] == '#':
		problem = "starts with #, but a list has no comments; delete the line"
	case line == name:
		problem = "is the variable's name, but a list has no header; delete the line"
	case line[0] == '"' && strings.Count(line, `"`) == 2 && strings.HasSuffix(line, `"`):
		problem = "has quotes, which would be part of the value; remove them"
	case strings.IndexByte(separators, line[len(line)-1]) >= 0 && len(line) > 1:
		problem = "ends in a separator, as if a spreadsheet had saved empty columns; remove it"
	default:
		return line, nil
	}
	return "", fmt.Errorf("%.200q %s, or give the value as a quoted cell of --tasks", line, problem)
}

// normalizeAppearance returns one text for all values that look like value.
func normalizeAppearance(value string) string {
	if !strings.ContainsFunc(value, func(character rune) bool { return character <= ' ' || character >= utf8.RuneSelf }) {
		return value
	}
	visible := strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Cf, character) {
			return -1
		} else if unicode.Is(unicode.Pd, character) {
			return '-'
		}
		return character
	}, value)
	return norm.NFC.String(strings.Join(strings.Fields(visible), " "))
}

// CheckGroupColumn fails if grouping a valid sheet by its column name would join different samples, or divide one.
func CheckGroupColumn(sheet, name string) error {
	var columnIndex int
	findColumn := func(names []string) error { columnIndex = slices.Index(names, name); return nil }
	// Of two values that look alike, one is not normalized. Only such values are kept, which bounds the memory for usual sheets.
	unnormalizedValues := map[string]string{}
	checkRow := func(cells []string) error {
		value := cells[columnIndex]
		normalized := normalizeAppearance(value)
		if normalized == "" {
			return fmt.Errorf("the column %s of group-by is empty, as below a merged cell; give every row its value", name)
		}
		if other, exists := unnormalizedValues[normalized]; exists && other != value {
			return fmt.Errorf("the column %s of group-by has %+.200q here and %+.200q in another row, which look alike but would be two groups; "+
				"spell them the same, or visibly different", name, value, other)
		}
		if value != normalized {
			unnormalizedValues[normalized] = value
		}
		return nil
	}
	if err := scanSheet(sheet, findColumn, checkRow); err != nil || len(unnormalizedValues) == 0 {
		return err
	}
	return scanSheet(sheet, findColumn, checkRow) // The normalized spelling may come first.
}

var errScanStopped = errors.New("the scan was stopped")

var lineCommentPattern = regexp.MustCompile(`(?m)(^|[ \t])(#|//).*`)

// usesVariable reports whether commands expand name, or read it as in ENVIRON["name"], getenv("name") and printenv name.
func usesVariable(commands, name string) bool {
	return regexp.MustCompile(`(\$\{?[#!]?|(?i:env(iron)?(\.get)?)[\[({. ]\\?["']?)` + regexp.QuoteMeta(name) + `\b`).MatchString(commands)
}

// CheckTitle fails if a valid sheet has one column, and its first row may be the header below a title of one word: that row
// is a name, and either precedes a URL, or is used as a variable by commands, which never use the header as one.
// isUndecided means that commands use neither name, so that a script of theirs may tell.
func CheckTitle(sheet, commands string) (isUndecided bool, err error) {
	var lines []string
	addLine := func(cells []string) error {
		if lines = append(lines, cells[0]); len(cells) > 1 || len(lines) > 1 && !namePattern.MatchString(lines[1]) {
			return errScanStopped
		} else if len(lines) < 3 {
			return nil
		}
		// What may be a comment counts for a refusal, and never against one.
		usesHeader := usesVariable(lineCommentPattern.ReplaceAllString(commands, ""), lines[0])
		if isUsed := usesVariable(commands, lines[1]) && !usesHeader; !isUsed && !strings.HasPrefix(lines[2], URLScheme) {
			isUndecided = !usesHeader
			return errScanStopped
		}
		return fmt.Errorf("the row before it, %s, may be the header below the title %s; delete the title, or move that row down", lines[1], lines[0])
	}
	if err := scanSheet(sheet, addLine, addLine); !errors.Is(err, errScanStopped) {
		return false, err
	}
	return isUndecided, nil
}
