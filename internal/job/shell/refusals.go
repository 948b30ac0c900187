package shell

import (
	"errors"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// findRefusal returns why the inserted checks would change what the command does, or nil. It follows the last insertion.
func (b *scriptBuilder) findRefusal() error {
	const remedy = ", and would also run for the checks that are inserted into the command: let it only print to stderr or exit, or pass a script as an asset"
	switch {
	case b.setsKeyword:
		return errors.New("command uses set -k, which only a script may use: write each assignment before its program")
	case b.hasTrapWithEffect("DEBUG"):
		return errors.New("command sets a DEBUG trap" + remedy)
	case b.inheritsReturnTrap && b.hasTrapWithEffect("RETURN"):
		return errors.New("command sets a RETURN trap under set -T" + remedy)
	case b.repeatsErrorTrap && b.hasTrapWithEffect("ERR"):
		return errors.New("command sets an ERR trap beside shell code that is negated, or under set -E piped or in the background" + remedy)
	case b.addsSubshellLevel && strings.Contains(b.source, "BASH_SUBSHELL"):
		return errors.New("command reads BASH_SUBSHELL, which the inserted checks raise in a background subshell or pipeline: pass a script as an asset")
	}
	return nil
}

// hasTrapWithEffect reports whether the command may set a trap for signal whose further runs could change the task's result.
func (b *scriptBuilder) hasTrapWithEffect(signal string) bool {
	for node := range syntax.Preorder(b.file) {
		call, isCall := node.(*syntax.CallExpr)
		if !isCall {
			continue
		}
		literals := b.listBuiltinWords(call)
		if literals[0] != "trap" || !slices.ContainsFunc(literals, func(word string) bool { return strings.EqualFold(word, signal) }) {
			continue
		}
		arguments := call.Args[len(call.Args)-len(literals)+1:]
		if arguments[0].Lit() == "--" {
			arguments = arguments[1:]
		}
		action, isLiteral := CompileLiteral(b.masked, arguments[0])
		if !isLiteral {
			action = strings.Trim(GetSource(b.source, arguments[0]), `"`)
		}
		if len(arguments) > 1 && !strings.HasPrefix(action, "-") && !isHarmlessAction(action) {
			return true
		}
	}
	return false
}

// isHarmlessAction reports whether a trap's action only prints to stderr, or ends in an exit, which no further run follows.
func isHarmlessAction(action string) bool {
	file, err := parseFile(action)
	if err != nil {
		return false
	}
	hasEffect := false
	for _, statement := range file.Stmts {
		var name string
		if call, isCall := statement.Cmd.(*syntax.CallExpr); isCall && len(call.Args) > 0 {
			name = call.Args[0].Lit()
		}
		if name == "exit" {
			return true
		}
		hasEffect = hasEffect || name != ":" && name != "true" && !slices.ContainsFunc(statement.Redirs, func(redirect *syntax.Redirect) bool {
			return redirect.Word.Lit() == "/dev/stderr" || redirect.Op == syntax.DplOut && redirect.Word.Lit() == "2"
		})
	}
	return !hasEffect
}
