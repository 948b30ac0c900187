package shell

import (
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// Wrapper is a script that only replaces itself with another program, as zcat does with gzip -cd.
type Wrapper struct {
	// Prefix is the program and the arguments that precede the caller's.
	Prefix []string
	// interceptedArguments are the values of $1 for which the script does something else.
	interceptedArguments []string
}

// inertAssignmentPattern matches the assignment of a lower-case variable, which neither the shell nor
// the task's environment uses, from literals and $0 alone.
var inertAssignmentPattern = regexp.MustCompile("^[a-z][a-z_]*=(\\$\\{0##\\*/\\}|\"([^\"$`\\\\]|\\$0)*\")$")

// ParseWrapper returns nil unless the script consists of inert assignments, case statements that
// compare $1 with literals, and a final exec PROGRAM LITERAL... "$@".
func ParseWrapper(script string) *Wrapper {
	interpreter, _, _ := strings.Cut(script, "\n")
	if !slices.Contains([]string{"#!/bin/sh", "#!/usr/bin/sh"}, interpreter) {
		return nil
	}
	file, err := parseFile(script)
	if err != nil || len(file.Stmts) == 0 {
		return nil
	}
	wrapper := &Wrapper{}
	for index, statement := range file.Stmts {
		if statement.Negated || statement.Background || len(statement.Redirs) > 0 {
			return nil
		}
		var ok bool
		switch command := statement.Cmd.(type) {
		case *syntax.CaseClause:
			ok = wrapper.addCase(script, command)
		case *syntax.CallExpr:
			ok = inertAssignmentPattern.MatchString(GetSource(script, command)) ||
				index == len(file.Stmts)-1 && wrapper.setPrefix(script, command)
		}
		if !ok {
			return nil
		}
	}
	if len(wrapper.Prefix) == 0 {
		return nil
	}
	return wrapper
}

func (w *Wrapper) addCase(script string, clause *syntax.CaseClause) bool {
	for _, item := range clause.Items {
		for _, pattern := range item.Patterns {
			literal, ok := CompileLiteral(script, pattern)
			if !ok || literal == "" {
				return false
			}
			w.interceptedArguments = append(w.interceptedArguments, literal)
		}
	}
	return GetSource(script, clause.Word) == "$1"
}

func (w *Wrapper) setPrefix(script string, call *syntax.CallExpr) bool {
	last := len(call.Args) - 1
	if len(call.Assigns) > 0 || last < 2 || call.Args[0].Lit() != "exec" || GetSource(script, call.Args[last]) != `"$@"` {
		return false
	}
	for _, argument := range call.Args[1:last] {
		literal, ok := CompileLiteral(script, argument)
		if !ok {
			return false
		}
		w.Prefix = append(w.Prefix, literal)
	}
	return !strings.HasPrefix(w.Prefix[0], "-")
}

// Unwrap returns the argument vector that the script would execute when called with
// arguments, which start with its own name. It returns nil if the script must run.
func (w *Wrapper) Unwrap(arguments []string) []string {
	if len(arguments) > 1 && slices.Contains(w.interceptedArguments, arguments[1]) {
		return nil
	}
	return slices.Concat(w.Prefix, arguments[1:])
}
