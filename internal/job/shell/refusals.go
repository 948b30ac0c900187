package shell

import (
	"errors"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// findRefusal returns why the inserted checks would change what the command does, or nil. It follows the last insertion.
func (b *scriptBuilder) findRefusal() error {
	const remedy = ", and would also run for the checks that are inserted into the command: let it only print to stderr, or pass a script as an asset"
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

// trapCall is a call of trap that sets action, which is a word's text if that has an expansion.
type trapCall struct {
	action  string
	signals []string
}

func (b *scriptBuilder) listTraps() (traps []trapCall) {
	for node := range syntax.Preorder(b.file) {
		call, isCall := node.(*syntax.CallExpr)
		if !isCall {
			continue
		}
		literals := b.listBuiltinWords(call)
		arguments := slices.DeleteFunc(slices.Clone(call.Args[min(len(call.Args), len(call.Args)-len(literals)+1):]), func(word *syntax.Word) bool { return word.Lit() == "--" })
		if literals[0] != "trap" || len(arguments) < 2 {
			continue
		}
		action, isLiteral := CompileLiteral(b.masked, arguments[0])
		if !isLiteral {
			action = strings.Trim(GetSource(b.source, arguments[0]), `"`)
		}
		if !strings.HasPrefix(action, "-") {
			traps = append(traps, trapCall{action, b.listLiterals(arguments[1:])})
		}
	}
	return traps
}

// hasTrapWithEffect reports whether the command may set a trap for signal whose further runs could change the task's result.
func (b *scriptBuilder) hasTrapWithEffect(signal string) bool {
	return slices.ContainsFunc(b.listTraps(), func(trap trapCall) bool {
		return slices.ContainsFunc(trap.signals, func(name string) bool { return strings.EqualFold(name, signal) }) && !b.isHarmlessAction(trap.action)
	})
}

// isHarmlessAction reports whether a trap's action only prints to stderr and sets variables for such messages.
// An exit is not harmless, since the trap's first run may be for a check.
func (b *scriptBuilder) isHarmlessAction(action string) bool {
	file, err := parseFile(action)
	return err == nil && !slices.ContainsFunc(file.Stmts, b.hasEffect)
}

// hasEffect takes a statement of a trap's action.
func (b *scriptBuilder) hasEffect(statement *syntax.Stmt) bool {
	if printsToStderr(statement) {
		for node := range syntax.Preorder(statement) {
			if call, isCall := node.(*syntax.CallExpr); isCall && len(call.Args) > 0 && slices.Contains(b.functions, call.Args[0].Lit()) {
				return true
			}
		}
		return b.callsBuiltin(statement, "exit", "return", "exec", "kill")
	}
	call, isCall := statement.Cmd.(*syntax.CallExpr)
	if !isCall || len(statement.Redirs)+len(findNodes[*syntax.CmdSubst](statement))+len(findNodes[*syntax.ArithmExp](statement)) > 0 {
		return true
	}
	if len(call.Args) > 0 {
		return len(call.Args) > 1 || call.Args[0].Lit() != ":" && call.Args[0].Lit() != "true"
	}
	return slices.ContainsFunc(call.Assigns, func(assignment *syntax.Assign) bool { return b.usesVariable(assignment.Name.Value) })
}

func printsToStderr(statement *syntax.Stmt) bool {
	return slices.ContainsFunc(statement.Redirs, func(redirect *syntax.Redirect) bool {
		return redirect.Word.Lit() == "/dev/stderr" || redirect.Op == syntax.DplOut && redirect.Word.Lit() == "2"
	})
}

// usesVariable reports whether the command or one of its traps may read name, other than in a message on stderr or in a trap's assignment.
func (b *scriptBuilder) usesVariable(name string) (isUsed bool) {
	var trapWords []*syntax.Word
	inspectFile := func(file *syntax.File, isTrap bool) {
		syntax.Walk(file, func(node syntax.Node) bool {
			switch node := node.(type) {
			case *syntax.Stmt:
				_, isCall := node.Cmd.(*syntax.CallExpr)
				return (!isCall || !printsToStderr(node)) && (!isTrap || !isAssignment(node))
			case *syntax.DeclClause: // It may export the variable.
				isUsed = isUsed || slices.ContainsFunc(node.Args, func(argument *syntax.Assign) bool {
					return argument.Name != nil && argument.Name.Value == name
				})
			case *syntax.ParamExp:
				isUsed = isUsed || node.Param != nil && node.Param.Value == name
			case *syntax.CallExpr:
				if b.listBuiltinWords(node)[0] == "trap" {
					trapWords = node.Args // An action is inspected as a file of its own.
				}
			case *syntax.Word:
				isUsed = isUsed || !slices.Contains(trapWords, node) && hasIdentifier(node.Parts, name)
			}
			return true
		})
	}
	inspectFile(b.file, false)
	for _, trap := range b.listTraps() {
		if file, err := parseFile(trap.action); err == nil {
			inspectFile(file, true)
		}
	}
	return isUsed
}

// hasIdentifier reports whether literal text contains name, which arithmetic, a reference or eval would read without a $.
func hasIdentifier(parts []syntax.WordPart, name string) bool {
	return slices.ContainsFunc(parts, func(part syntax.WordPart) bool {
		var text string
		switch part := part.(type) {
		case *syntax.Lit:
			text = part.Value
		case *syntax.SglQuoted:
			text = part.Value
		case *syntax.DblQuoted:
			return hasIdentifier(part.Parts, name)
		}
		return slices.Contains(strings.FieldsFunc(text, func(character rune) bool { return !syntax.ValidName("_" + string(character)) }), name)
	})
}
