package shell

import (
	"regexp"
	"strings"
)

// Each function here computes a builtin of bash for its commonest arguments, and reports whether it has.

var (
	escapes = strings.NewReplacer(`\n`, "\n", `\t`, "\t", `\\`, `\`)
	// escapedPattern matches text whose only escapes are those.
	escapedPattern = regexp.MustCompile(`^([^\\]|\\[nt\\])*$`)
)

func formatEcho(arguments []string) (text string, ok bool) {
	var option string
	if len(arguments) > 0 && (arguments[0] == "-n" || arguments[0] == "-e") {
		option, arguments = arguments[0], arguments[1:]
	}
	text = strings.Join(arguments, " ")
	ok = !strings.HasPrefix(text, "-")
	switch option {
	case "-n":
		return text, ok
	case "-e":
		return escapes.Replace(text) + "\n", ok && escapedPattern.MatchString(text)
	}
	return text + "\n", ok
}

func formatPrintf(arguments []string) (text string, ok bool) {
	if len(arguments) == 0 || strings.HasPrefix(arguments[0], "-") || !escapedPattern.MatchString(arguments[0]) {
		return "", false
	}
	// Each piece but the first starts with the verb of one argument.
	pieces := strings.Split(escapes.Replace(arguments[0]), "%")
	if len(pieces) != len(arguments) {
		return "", false
	}
	text = pieces[0]
	for index, piece := range pieces[1:] {
		argument := arguments[1+index]
		if !strings.HasPrefix(piece, "s") && (!strings.HasPrefix(piece, "d") || !numberPattern.MatchString(argument)) {
			return "", false
		}
		text += argument + piece[1:]
	}
	return text, true
}

func evaluateTest(arguments []string) (isTrue, ok bool) {
	if len(arguments) == 2 {
		return (arguments[1] == "") == (arguments[0] == "-z"), arguments[0] == "-z" || arguments[0] == "-n"
	}
	if len(arguments) != 3 {
		return false, false
	}
	operator := arguments[1]
	if operator == "=" || operator == "!=" {
		return (arguments[0] == arguments[2]) == (operator == "="), true
	}
	left, isLeftValid := parseNumber(arguments[0])
	right, isRightValid := parseNumber(arguments[2])
	isTrue, ok = map[string]bool{
		"-eq": left == right, "-ne": left != right, "-lt": left < right, "-le": left <= right, "-gt": left > right, "-ge": left >= right,
	}[operator]
	return isTrue, ok && isLeftValid && isRightValid
}
