package shell

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"mvdan.cc/sh/v3/syntax"
)

var (
	// sequentialReaders print the same whether stdin is a file or a pipe, with the exceptions of isSequentialReader. So does wc with a single count.
	sequentialReaders = strings.Fields(`cat head cut tr sed awk gawk mawk sort uniq grep egrep fgrep zgrep
		gzip gunzip zcat pigz unpigz bzip2 bzcat xz xzcat zstd zstdcat md5sum sha1sum sha256sum sha512sum cksum`)
	singleCountPattern = regexp.MustCompile(`^-[lwcm]$`)
	// These match one option: of grep with which a binary file makes no difference or does, and of a compressor.
	binarySafeOptionPattern, binaryOptionPattern  = regexp.MustCompile(`^-[EFGPiwxvsnoh]*[acqlL]`), regexp.MustCompile(`^(-\w*I|--bin)`)
	decompressOptionPattern, seekingOptionPattern = regexp.MustCompile(`^(-[cfkq]*d|--decompress$)`), regexp.MustCompile(`^(-\w*l|--list)`)
	// fileDependentPattern matches the calls of those programs that do tell a file from a pipe: awk that may start
	// other readers of stdin, grep -T, which pads by the file's size, and any that names stdin twice.
	fileDependentPattern = regexp.MustCompile(`(?s)^\w?awk\s.*(system|\|&?\s*getline|@include)|^\w?awk\s(.*\s)?(-[fiE]|--[fie])|` +
		`^\w?grep\s(.*\s)?(-\w*T|--ini)|\s-\s(.*\s)?-(\s|$)`)
	// earlyEndPattern matches the common ways to stop reading, and wholeReaderPattern the programs that print nothing before the end of their input.
	earlyEndPattern    = regexp.MustCompile(`\b(head|exit|nextfile)\b|grep\s([^|]*\s)?(-\w*[qlLm]|--(quiet|silent|max-count|files-with))|\bsed\s[^|]*[qQ]\b`)
	wholeReaderPattern = regexp.MustCompile(`\b(sort|tac|tail|wc)\b`)
	// nonReaders leave stdin alone.
	nonReaders = strings.Fields(`echo printf true false : test [ set exit pwd
		date sleep basename dirname hostname uname nproc id printenv seq expr ls mkdir touch`)
	// inputAliases are ways to reach the input other than reading stdin.
	inputAliases = []string{taskenv.InputFileVariable, "/input", "/dev/stdin", "/dev/fd", "/proc/", "<&"}
)

// ReadsStdinOnce reports whether a pipe can stand in for the input file as the command's stdin: at most
// one program gets that stdin, it runs once, and it is known to read a file as it reads a pipe.
func ReadsStdinOnce(command string) bool {
	file, err := parseFile(command)
	if err != nil || slices.ContainsFunc(inputAliases, func(alias string) bool { return strings.Contains(command, alias) }) {
		return false
	}
	readerCount, isUnderstood := 0, true
	var visit func(syntax.Node) bool
	visit = func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.BinaryCmd:
			if node.Op == syntax.Pipe || node.Op == syntax.PipeAll {
				syntax.Walk(node.X, visit)
				return false
			}
		case *syntax.CallExpr:
			if len(node.Args) > 0 && !isNonReader(node.Args) {
				readerCount++
				isUnderstood = isUnderstood && isSequentialReader(node.Args) &&
					!fileDependentPattern.MatchString(command[node.Args[0].Pos().Offset():node.End().Offset()])
			}
		case *syntax.WhileClause, *syntax.ForClause, *syntax.FuncDecl, *syntax.CoprocClause:
			isUnderstood = false
		}
		return true
	}
	syntax.Walk(file, visit)
	return isUnderstood && readerCount <= 1
}

// MayStopEarly guesses whether a command for which ReadsStdinOnce holds leaves part of its input unread. A wrong guess costs only time.
func MayStopEarly(command string) bool {
	hasReader := slices.ContainsFunc(strings.FieldsFunc(command, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), func(word string) bool {
		return word == "wc" || slices.Contains(sequentialReaders, word)
	})
	return !hasReader || earlyEndPattern.MatchString(wholeReaderPattern.Split(command, 2)[0])
}

// isNonReader is false for date -f, which reads dates from a file or stdin.
func isNonReader(words []*syntax.Word) bool {
	return slices.Contains(nonReaders, words[0].Lit()) && (words[0].Lit() != "date" || !slices.ContainsFunc(words[1:], func(word *syntax.Word) bool {
		return strings.HasPrefix(word.Lit(), "-") && strings.Contains(word.Lit(), "f")
	}))
}

func isSequentialReader(words []*syntax.Word) bool {
	program := words[0].Lit()
	hasOption := func(pattern *regexp.Regexp) bool {
		return slices.ContainsFunc(words[1:], func(word *syntax.Word) bool { return pattern.MatchString(word.Lit()) })
	}
	switch {
	case hasOption(seekingOptionPattern) && IsDecompressor(program):
		return false
	case program == "grep" || program == "egrep" || program == "fgrep":
		// How many lines grep prints before a NUL byte depends on the sizes of its reads.
		return len(words) > 1 && binarySafeOptionPattern.MatchString(words[1].Lit()) && !hasOption(binaryOptionPattern)
	case IsDecompressor(program) && !strings.HasSuffix(program, "cat") && !strings.Contains(program, "un") && !hasOption(decompressOptionPattern):
		return false // A compressor stores the time or the size of a file.
	}
	return slices.Contains(sequentialReaders, program) || program == "wc" && len(words) == 2 && singleCountPattern.MatchString(words[1].Lit())
}
