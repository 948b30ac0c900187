package shell

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

var (
	// predicates answer no with status 1, whatever their arguments.
	predicates = strings.Fields("false test [ cmp diff which type hash expr getopts shift compgen shopt printenv pgrep mountpoint")
	// predicateOptions are the options with which other commands do.
	predicateOptions = map[string][]string{
		"command": {"-v", "-V"}, "declare": {"-p", "-f", "-F"}, "typeset": {"-p", "-f", "-F"}, "kill": {"-0"},
		"jq": {"-e", "--exit-status"}, "sort": {"-c", "-C", "--check"},
	}
	// fileProbes check that a file exists if they print to /dev/null.
	fileProbes = []string{"ls", "stat"}
	// programLaunchers run the program among their arguments, and have its status.
	programLaunchers = strings.Fields("env nice ionice nohup stdbuf taskset time timeout")
	// launcherOptions are their options whose value is the next word.
	launcherOptions = map[string][]string{
		"env": {"-u", "-C", "--unset", "--chdir"}, "nice": {"-n", "--adjustment"}, "ionice": {"-c", "-n", "--class", "--classdata"},
		"stdbuf": {"-i", "-o", "-e"}, "time": {"-o", "-f", "--output", "--format"}, "timeout": {"-s", "-k", "--signal", "--kill-after"},
	}
)

// classifyCall returns the kind of a call by its words, which are "" unless they are literal.
func classifyCall(words []string, redirects []*syntax.Redirect) stageKind {
	name, arguments := path.Base(words[0]), words[1:]
	if index := findLaunchedProgram(name, arguments); index >= 0 {
		// These two have status 1 after an error of their own, too.
		if kind := classifyCall(arguments[index:], redirects); kind != searchStage || name != "taskset" && name != "ionice" {
			return kind
		}
		return predicateStage
	}
	switch {
	case StagePassed(name, 1):
		return searchStage
	case IsDecompressor(name) && slices.ContainsFunc(arguments, isTestOption), name == "read",
		slices.Contains(fileProbes, name) && slices.ContainsFunc(redirects, isToNullDevice):
		return checkStage
	case slices.Contains(predicates, name), slices.ContainsFunc(arguments, func(argument string) bool { return slices.Contains(predicateOptions[name], argument) }):
		return predicateStage
	}
	return programStage
}

// StagePassed is the function of that name for the stage of GetPipeline with this index, which may launch a grep.
func (c *Command) StagePassed(index int, program string, status int) bool {
	if status != 1 || index >= len(c.pipeline) {
		return StagePassed(program, status)
	}
	parsed, words := parsedCommand{source: c.script.Source, masked: c.script.Source}, c.pipeline[index].Cmd.(*syntax.CallExpr).Args
	return classifyCall(parsed.restoreOptions(parsed.listLiterals(words), words), nil) == searchStage
}

// optionPrefixPattern matches the source of a word that is an option or an assignment, whatever its expansions yield.
var optionPrefixPattern = regexp.MustCompile(`^"?(-[a-zA-Z]|--[\w-]+=|\w+=)`)

// restoreOptions returns literals with the source of each such word in place of "", so that findLaunchedProgram skips it.
func (p parsedCommand) restoreOptions(literals []string, words []*syntax.Word) []string {
	restored := slices.Clone(literals)
	for index, word := range words {
		if text := GetSource(p.source, word); literals[index] == "" && optionPrefixPattern.MatchString(text) {
			restored[index] = strings.TrimPrefix(text, `"`)
		}
	}
	return restored
}

// findLaunchedProgram returns the index of the program among a launcher's arguments, or -1.
// That argument is "" if it has an expansion.
func findLaunchedProgram(launcher string, arguments []string) int {
	needsOperand := launcher == "timeout" || launcher == "taskset"
	for index := 0; index < len(arguments) && slices.Contains(programLaunchers, launcher); index++ {
		switch argument := arguments[index]; {
		case slices.Contains(launcherOptions[launcher], argument):
			index++
		case strings.HasPrefix(argument, "-"), launcher == "env" && strings.Contains(argument, "="):
		case needsOperand:
			needsOperand = false
		default:
			return index
		}
	}
	return -1
}

// isTestOption reports whether a decompressor only checks its input with this argument.
func isTestOption(argument string) bool {
	return argument == "--test" || strings.HasPrefix(argument, "-") && strings.Contains(argument, "t") && strings.Trim(argument[1:], "tdfqvc") == ""
}

func isToNullDevice(redirect *syntax.Redirect) bool { return redirect.Word.Lit() == os.DevNull }

// mayRedirectionFail is false for /dev/null and for copies of stdout and stderr.
func mayRedirectionFail(redirect *syntax.Redirect) bool {
	return !isToNullDevice(redirect) && (redirect.Op != syntax.DplOut || redirect.Word.Lit() != "1" && redirect.Word.Lit() != "2")
}

// mayFailToStart reports whether the stage has a redirection that may fail, or an expansion that set -u or its own operands can make an error.
func mayFailToStart(stage *syntax.Stmt) bool {
	return len(findNodes[*syntax.ParamExp](stage))+len(findNodes[*syntax.ArithmExp](stage)) > 0 || slices.ContainsFunc(stage.Redirs, mayRedirectionFail)
}

// isPredicate reports whether a non-zero status of the statement is an answer, and not the failure of a program.
func (b *scriptBuilder) isPredicate(statement *syntax.Stmt) bool {
	if binary, ok := statement.Cmd.(*syntax.BinaryCmd); ok {
		return b.isPredicate(binary.Y) && (binary.Op == syntax.Pipe || binary.Op == syntax.PipeAll || b.isPredicate(binary.X))
	}
	if _, ok := statement.Cmd.(*syntax.ArithmCmd); ok {
		return true
	}
	if inner := b.findSoleProgram(statement); inner != nil {
		statement = inner
	}
	plan := b.planStage(statement)
	return plan.kind == searchStage || plan.kind == predicateStage || plan.kind == checkStage || plan.functionBit != 0 || plan.mayHideArithmeticError
}
