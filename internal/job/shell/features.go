package shell

import (
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// features are what a command uses anywhere, as far as that changes the inserted text.
type features struct {
	functions []string
	// maxStageCount is that of the longest pipeline, or 0 without readsStatuses.
	maxStageCount int
	// importsFunctions is set if a name that the command does not define may be a function.
	importsFunctions bool
	// inheritsErrexit is set if set -e may hold inside $(...).
	inheritsErrexit bool
	// These are set after set -E, after set -T and after set -e.
	inheritsErrorTrap, inheritsReturnTrap, setsErrexit bool
	// trapsErrors is set if the command sets an ERR trap.
	trapsErrors bool
	// setsKeyword is set after set -k, which breaks each local of the prelude.
	setsKeyword bool
	// These are set if the command may use set -x, set +e, kill, jobs, alias, PIPESTATUS, lastpipe or trap.
	traces, disablesErrexit, killsJobs, listsJobs, definesAliases, readsStatuses, setsLastpipe, setsTraps bool
}

// killPattern matches within a word, which may be the action of a trap or the operand of xargs.
var killPattern = regexp.MustCompile(`\b(p?kill|killall)\b`)

func findFeatures(parsed parsedCommand, importsFunctions bool) features {
	// A string for eval or trap may read it too.
	found := features{importsFunctions: importsFunctions, readsStatuses: strings.Contains(parsed.source, "PIPESTATUS")}
	for node := range syntax.Preorder(parsed.file) {
		switch node := node.(type) {
		case *syntax.FuncDecl:
			if node.Name != nil {
				found.functions = append(found.functions, node.Name.Value)
			}
		case *syntax.Stmt:
			stages, _ := FlattenPipeline(node)
			found.maxStageCount = max(found.maxStageCount, len(stages))
		case *syntax.Lit:
			found.killsJobs = found.killsJobs || killPattern.MatchString(node.Value)
		case *syntax.SglQuoted:
			found.killsJobs = found.killsJobs || killPattern.MatchString(node.Value)
		case *syntax.CallExpr:
			found.addCall(parsed.listBuiltinWords(node))
		}
	}
	// So may an imported function.
	if found.readsStatuses = found.readsStatuses || found.importsFunctions && found.maxStageCount > 1; !found.readsStatuses {
		found.maxStageCount = 0
	}
	found.inheritsErrexit = found.inheritsErrexit || found.importsFunctions
	found.setsTraps = found.setsTraps || found.importsFunctions
	return found
}

func (f *features) addCall(words []string) {
	switch name := words[0]; {
	case slices.Contains(evaluators, name):
		f.importsFunctions = true
	case name == "trap":
		f.setsTraps = true
		f.trapsErrors = f.trapsErrors || slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(word, "ERR") })
	case name == "jobs":
		f.listsJobs = true
	case name == "alias":
		f.definesAliases = true
	case name == "set" || name == "shopt":
		f.traces = f.traces || findOptionSign(words, "x", "xtrace") == '-'
		f.disablesErrexit = f.disablesErrexit || findOptionSign(words, "e", "errexit") == '+'
		f.inheritsErrorTrap = f.inheritsErrorTrap || findOptionSign(words, "E", "errtrace") == '-'
		f.inheritsReturnTrap = f.inheritsReturnTrap || findOptionSign(words, "T", "functrace") == '-' || slices.Contains(words, "extdebug")
		f.setsErrexit = f.setsErrexit || findOptionSign(words, "e", "errexit") == '-'
		f.setsKeyword = f.setsKeyword || findOptionSign(words, "k", "keyword") == '-'
		f.setsLastpipe = f.setsLastpipe || slices.Contains(words, "lastpipe")
		f.inheritsErrexit = f.inheritsErrexit || slices.Contains(words, "inherit_errexit") || slices.Contains(words, "posix")
	}
}

// listLiterals returns each word's text, or "" if it has an expansion.
func (p parsedCommand) listLiterals(words []*syntax.Word) []string {
	literals := make([]string, len(words))
	for index, word := range words {
		if text, isLiteral := CompileLiteral(p.masked, word); isLiteral {
			literals[index] = text
		}
	}
	return literals
}

// listBuiltinWords returns the literals of a call of a builtin, without a leading builtin or command. For any other call it returns one "".
func (p parsedCommand) listBuiltinWords(call *syntax.CallExpr) []string {
	for index, word := range call.Args {
		switch name, isLiteral := CompileLiteral(p.masked, word); {
		case !isLiteral || !IsBuiltin(name):
			return []string{""}
		case name != "builtin" && name != "command":
			return p.listLiterals(call.Args[index:])
		}
	}
	return []string{""}
}

// findOptionSign returns '-' if a set or shopt command turns the option on, '+' if it turns it off, and otherwise 0.
func findOptionSign(words []string, letter, name string) (sign byte) {
	if words[0] == "shopt" {
		hasFlag := func(flag string) bool {
			return slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, "-") && strings.Contains(word, flag) })
		}
		switch {
		case !slices.Contains(words, name):
		case hasFlag("s"):
			return '-'
		case hasFlag("u"):
			return '+'
		}
		return 0
	}
	for index := 1; words[0] == "set" && index < len(words); index++ {
		option := words[index]
		if len(option) < 2 || option == "--" || option[0] != '-' && option[0] != '+' {
			break
		}
		isNamed := strings.Contains(option, letter)
		if strings.Contains(option, "o") && index+1 < len(words) {
			index++
			isNamed = isNamed || words[index] == name
		}
		if isNamed {
			sign = option[0]
		}
	}
	return sign
}

// callsBuiltin reports whether there is a call of one of the builtins below root.
func (p parsedCommand) callsBuiltin(root syntax.Node, names ...string) bool {
	for node := range syntax.Preorder(root) {
		if call, ok := node.(*syntax.CallExpr); ok && slices.Contains(names, p.listBuiltinWords(call)[0]) {
			return true
		}
	}
	return false
}
