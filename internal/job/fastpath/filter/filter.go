// Package filter computes what the commonest calls of GNU's text filters print in the C locale.
//
// It reports no errors. It refuses every call and every input for which the program would print a message, fail, or depend on
// its version, and the caller then runs the program. See journal/runner-filters.md.
package filter

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// MaxOutputBytes bounds a filter's output.
const MaxOutputBytes = 1 << 20

// Call is one run of a filter, or in a Stream one of several.
type Call struct {
	Input []byte
	// HasMore is set if the input continues in the next run. count is what a filter carries over to that.
	HasMore bool
	count   int
	// IsDone is set if the program needs no further input.
	IsDone bool
	// Name is the operand that names Input, if there is one.
	Name string
	// Output is appended to, and never shares memory with Input.
	Output []byte
	// Decoded, unless nil, is the result of DecodeGzip for Input. A filter that uses it exchanges it with Output, and sets IsDecodedUsed.
	Decoded       []byte
	IsDecodedUsed bool
	Status        int
	// UnreadSize counts the bytes at the end of Input that the program does not need.
	UnreadSize int
	// MaySeek is set if the program may leave the offset of a regular file elsewhere than at its end. wc -c of coreutils 9.1 does not move it.
	MaySeek bool
}

// Filter reports whether it has completed the call. It is not safe for concurrent use.
type Filter func(call *Call) bool

type program struct {
	// marker is a text that only GNU's implementation contains.
	marker string
	// flags and valued are the letters of the options without and with a value.
	flags, valued string
	// compile, unless nil, returns nil if it refuses the options or the operands.
	compile func(options optionValues, operands []string) Filter
	unit    inputUnit
	// longOptions has the short form of each long option.
	longOptions map[string]string
}

const coreutilsMarker = "GNU coreutils"

// grepOptions has the one that zgrep adds. It has no letter, and no effect on an accepted call.
var grepOptions = map[string]string{"--label": "-\x00"}

var programs = map[string]program{
	"basename":  {marker: coreutilsMarker}, // See ComputeBasename.
	"bgzip":     {"bgzip (htslib)", "cd", "@", nil, wholeInput, decompressorOptions},
	"cat":       {coreutilsMarker, "", "", compileCat, anyBytes, nil},
	"cut":       {coreutilsMarker, "s", "bcdf", compileCut, wholeLines, nil},
	"grep":      {"bug-grep@gnu.org", "EFcoqv", "e\x00", compileGrep, wholeLines, grepOptions},
	"gzip":      {"bug-gzip@gnu.org", "cdfqt", "", compileGzip, wholeInput, decompressorOptions},
	"head":      {coreutilsMarker, "", "cn", compileHead, anyBytes, nil},
	"md5sum":    {coreutilsMarker, "", "", compileMD5, anyBytes, nil},
	"pigz":      {"pigz 2.", "cdq", "p", nil, wholeInput, decompressorOptions},
	"sha256sum": {coreutilsMarker, "", "", compileSHA256, anyBytes, nil},
	"sort":      {coreutilsMarker, "nrsu", "kt", compileSort, wholeInput, nil},
	"tail":      {coreutilsMarker, "", "n", compileTail, anyBytes, nil},
	"tr":        {coreutilsMarker, "cd", "", compileTr, anyBytes, nil},
	"uniq":      {coreutilsMarker, "cdu", "", compileUniq, wholeInput, nil},
	"wc":        {coreutilsMarker, "cl", "", compileWc, anyBytes, nil},
}

// Identify returns the name of the program at path, if the system's packages installed it and this package reproduces it.
func Identify(path string) string {
	resolved, _ := filepath.EvalSymlinks(path)
	directory, name := filepath.Split(resolved)
	if marker := programs[name].marker; marker != "" && (directory == "/usr/bin/" || directory == "/bin/") && name == filepath.Base(path) {
		if content, _ := os.ReadFile(resolved); bytes.Contains(content, []byte(marker)) {
			return name
		}
	}
	return ""
}

// Compile returns nil unless it can reproduce the program with these arguments, which omit an operand that names the input.
func Compile(name string, arguments []string) Filter {
	run, _ := compileCall(name, arguments)
	return run
}

func compileCall(name string, arguments []string) (Filter, inputUnit) {
	found := programs[name]
	if found.compile == nil {
		return nil, wholeInput
	}
	if (name == "head" || name == "tail") && len(arguments) == 1 && len(arguments[0]) > 1 && arguments[0][0] == '-' && isDigit(arguments[0][1]) {
		arguments = []string{"-n", arguments[0][1:]}
	}
	options, operands := found.parseOptions(arguments)
	if options == nil {
		return nil, wholeInput
	}
	run := found.compile(options, operands)
	if run == nil {
		return nil, wholeInput
	}
	if name == "tail" && !strings.HasPrefix(options['n'], "+") {
		found.unit = wholeInput
	}
	return func(call *Call) bool { return run(call) && len(call.Output) <= MaxOutputBytes }, found.unit
}

// valueSeparator joins the values of sort's -k, the one option that may repeat.
const valueSeparator = "\x00"

// optionValues maps an option's letter to its value.
type optionValues map[byte]string

func (o optionValues) has(letter byte) bool {
	_, isSet := o[letter]
	return isSet
}

// parseOptions returns nil for an unknown option, a second value, and an option that follows an operand.
func (p program) parseOptions(arguments []string) (options optionValues, operands []string) {
	options = optionValues{}
	for index := 0; index < len(arguments); index++ {
		argument := cmp.Or(p.longOptions[arguments[index]], arguments[index])
		letters, isOption := strings.CutPrefix(argument, "-")
		switch {
		case !isOption || letters == "":
			operands = append(operands, argument)
			continue
		case len(operands) > 0:
			return nil, nil
		case letters == "-":
			return options, arguments[index+1:]
		}
		for letters != "" {
			letter, value := letters[0], ""
			letters = letters[1:]
			isRepeated := options.has(letter) && letter != 'k'
			switch takesValue := strings.IndexByte(p.valued, letter) >= 0; {
			case takesValue && isRepeated, !takesValue && strings.IndexByte(p.flags, letter) < 0:
				return nil, nil
			case !takesValue:
			case letters != "":
				value, letters = letters, ""
			case index+1 < len(arguments):
				index++
				value = arguments[index]
			default:
				return nil, nil
			}
			if letter == 'k' && options.has(letter) {
				value = options[letter] + valueSeparator + value
			}
			options[letter] = value
		}
	}
	return options, operands
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// parseCount accepts a positive decimal number of up to nine digits.
func parseCount(text string) (count int, ok bool) {
	count, err := strconv.Atoi(text)
	return count, err == nil && len(text) < 10 && text[0] != '0' && isDigit(text[0])
}

// hasWholeLines reports whether text is empty or ends in a newline.
func hasWholeLines(text []byte) bool { return len(text) == 0 || text[len(text)-1] == '\n' }

// cutLine returns the first line without its newline, and what follows that.
func cutLine(text []byte) (line, rest []byte) {
	if index := bytes.IndexByte(text, '\n'); index >= 0 {
		return text[:index], text[index+1:]
	}
	return text, nil
}

func (c *Call) appendLine(line []byte) { c.Output = append(append(c.Output, line...), '\n') }

func (c *Call) appendCount(count int) { c.Output = strconv.AppendInt(c.Output, int64(count), 10) }
