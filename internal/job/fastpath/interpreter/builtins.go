package interpreter

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/job/shell"
)

// runBuiltin computes the commonest forms of the commonest builtins.
func (i *interpreter) runBuiltin(stage Stage, isTested bool) (status int) {
	name, arguments := stage.Arguments[0], stage.Arguments[1:]
	if !i.require(len(arguments) == 0 || arguments[0] != "--help") {
		return 0
	}
	switch name {
	case "true", ":":
	case "false":
		status = 1
	case "set":
		i.setOptions(arguments)
	case "shift":
		if i.require(len(arguments) == 0 && len(i.arguments) > 1) && i.addWork(len(i.arguments)) {
			i.arguments = slices.Concat(i.arguments[:1], i.arguments[2:])
		}
	case "echo":
		i.printText(i.formatEcho(arguments))
	case "printf":
		i.printText(i.formatPrintf(arguments))
	case "read":
		status = i.readVariables(arguments, stage.Assignments)
	case "test":
		status = getTestStatus(i.evaluateTest(arguments))
	case "[":
		if last := len(arguments) - 1; i.require(last >= 0 && arguments[last] == "]") {
			status = getTestStatus(i.evaluateTest(arguments[:last]))
		}
	case "break", "continue":
		i.require(len(arguments) == 0 && i.loopDepth > 0)
		i.jump = map[string]jumpKind{"break": breakJump, "continue": continueJump}[name]
	case "return":
		status, isTested, i.jump = i.getJumpStatus(arguments), i.require(i.call != nil) && i.call.isTested, returnJump
	case "exit":
		status, isTested, i.jump = i.getJumpStatus(arguments), !i.isChecked, exitJump
	default:
		i.require(false)
	}
	if name != "return" && name != "exit" {
		return i.checkPredicate(status, isTested)
	}
	return i.checkStage(status, isTested)
}

func (i *interpreter) getJumpStatus(arguments []string) int {
	if len(arguments) == 0 {
		return i.getLastStatus()
	}
	status := i.parseNumber(arguments[0])
	i.require(len(arguments) == 1 && 0 <= status && status < shell.CannotExecuteStatus)
	return int(status)
}

func (i *interpreter) setOptions(arguments []string) {
	i.require(len(arguments) > 0)
	for index := 0; index < len(arguments) && i.require(len(arguments[index]) > 1); index++ {
		sign, letters := arguments[index][0], arguments[index][1:]
		i.require(sign == '-' || sign == '+')
		for position, letter := range letters {
			name := string(letter)
			if letter == 'o' && position == len(letters)-1 && index+1 < len(arguments) && len(arguments[index+1]) > 1 {
				index++
				name = arguments[index]
			}
			options := map[string]*bool{"e": &i.exitsOnError, "errexit": &i.exitsOnError, "u": &i.refusesUnset, "nounset": &i.refusesUnset, "pipefail": &i.failsWithAnyStage}
			if i.require(options[name] != nil) {
				*options[name] = sign == '-'
			}
		}
	}
}

func (i *interpreter) printText(text string) {
	if i.addWork(len(text)) {
		i.require(i.host.Write(i.channels[1], []byte(text)))
	}
}

func (i *interpreter) formatEcho(arguments []string) string {
	var option string
	if len(arguments) > 0 && slices.Contains([]string{"-n", "-e", "-ne", "-en"}, arguments[0]) {
		option, arguments = arguments[0], arguments[1:]
	}
	i.require(len(arguments) == 0 || !strings.HasPrefix(arguments[0], "-") || strings.Trim(arguments[0][1:], "neE") != "")
	text := strings.Join(arguments, " ")
	if strings.Contains(option, "e") {
		var ok bool
		text, ok = shell.ReplaceEscapes(text)
		i.require(ok && !slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasSuffix(argument, `\`) }))
	}
	if strings.Contains(option, "n") {
		return text
	}
	return text + "\n"
}

// conversionPattern matches %%, and %s or %d with a width.
var conversionPattern = regexp.MustCompile(`^%(?:%|([-0]?)([1-9]\d?)?([sd]))`)

func (i *interpreter) formatPrintf(arguments []string) string {
	if !i.require(len(arguments) > 0 && !strings.HasPrefix(arguments[0], "-")) {
		return ""
	}
	format, ok := shell.ReplaceEscapes(arguments[0])
	var text strings.Builder
	// The format is used again while arguments are left.
	for rest, values, usedCount := format, arguments[1:], 0; i.require(ok) && i.addWork(len(rest)); {
		index := strings.IndexByte(rest, '%')
		if index < 0 {
			if text.WriteString(rest); len(values) == 0 || usedCount == 0 {
				break
			}
			rest = format
			continue
		}
		match := conversionPattern.FindStringSubmatch(rest[index:])
		if !i.require(match != nil && (match[3] == "" || len(values) > 0)) {
			break
		}
		text.WriteString(rest[:index])
		if rest = rest[index+len(match[0]):]; match[3] == "" {
			text.WriteByte('%')
		} else {
			text.WriteString(i.formatValue(values[0], match[1], match[2], match[3]))
			values, usedCount = values[1:], usedCount+1
		}
	}
	return text.String()
}

func (i *interpreter) formatValue(value, flag, widthText, conversion string) string {
	width, _ := strconv.Atoi(widthText)
	paddingSize := max(0, width-len(value))
	switch isNegative := conversion == "d" && i.parseNumber(value) < 0; flag {
	case "-":
		return value + strings.Repeat(" ", paddingSize)
	case "0":
		i.require(conversion == "d" && !isNegative)
		return strings.Repeat("0", paddingSize) + value
	}
	return strings.Repeat(" ", paddingSize) + value
}

// readLine returns the next line of stdin, with its newline if it has one.
func (i *interpreter) readLine() (line []byte) {
	switch input := i.channels[0]; input.Kind {
	case NullDevice:
	case OpenFile:
		var ok bool
		line, ok = i.host.ReadLine(input)
		i.require(ok)
	default:
		i.require(!input.HasUnknownOffset)
		line = input.Data[input.Offset:]
		if index := bytes.IndexByte(line, '\n'); index >= 0 {
			line = line[:index+1]
		}
		input.Offset += len(line)
	}
	return line
}

// readVariables computes [IFS=SEPARATOR] read [-r] NAME... and read [-r] -a NAME.
func (i *interpreter) readVariables(names, assignments []string) (status int) {
	separators, options := defaultSeparators, ""
	if len(assignments) > 0 {
		separators = strings.TrimPrefix(assignments[0], "IFS=")
		i.require(len(separators) <= 1 && strings.Trim(separators, "\t ,:;|=_./-") == "")
	}
	for len(names) > 0 && slices.Contains([]string{"-r", "-a", "-ra"}, names[0]) && !strings.Contains(options, "a") {
		options, names = options+names[0], names[1:]
	}
	line, isWhole := strings.CutSuffix(i.checkExpansion(string(i.readLine())), "\n")
	isArray := strings.Contains(options, "a")
	if !i.require(len(names) > 0 && (!isArray || len(names) == 1 && separators != "") && (strings.Contains(options, "r") || !strings.Contains(line, `\`))) {
		return 0
	}
	// A run of white space is one separator, and is dropped at both ends.
	var spaces string
	if strings.TrimSpace(separators) == "" {
		spaces = separators
	}
	line = strings.Trim(line, spaces)
	takeField := func() (field string) {
		if index := strings.IndexAny(line, separators); index >= 0 {
			field, line = line[:index], strings.TrimLeft(line[index+1:], spaces)
		} else {
			field, line = line, ""
		}
		return field
	}
	if isArray {
		var fields []string
		for line != "" && i.addWork(statementWork/4) {
			fields = append(fields, takeField())
		}
		i.setVariable(names[0], variable{values: fields, isArray: true})
		return getTestStatus(isWhole)
	}
	for index, name := range names {
		// The last variable takes the rest of the line, unless that is one field.
		rest := line
		field := takeField()
		if index == len(names)-1 && line != "" {
			field = rest
		}
		if name != "_" {
			i.setScalar(name, field)
		}
	}
	return getTestStatus(isWhole)
}
