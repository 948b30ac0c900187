package shell

import (
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// Script is a text and exactly the syntax that bash finds in it.
type Script struct {
	Source string
	File   *syntax.File
}

// ParseScript returns nil if bash may read the text of a script file differently.
func ParseScript(source string) *Script {
	parsed, err := parseCommand(source)
	if err != nil || parsed.source != source || strings.ContainsRune(source, 0) || strings.HasPrefix(source, "\uFEFF") || strings.HasSuffix(source, `\`) {
		return nil
	}
	return newScript(parsed)
}

// newScript returns nil if the text needed a repair, or if bash may reject it.
func newScript(parsed parsedCommand) *Script {
	if parsed.masked != parsed.source {
		return nil
	}
	for node := range syntax.Preorder(parsed.file) {
		if mayFailInBash(node) || hasNestedHereDocument(node, parsed.source) {
			return nil
		}
	}
	return &Script{parsed.source, parsed.file}
}

// hasNestedHereDocument reports whether node is a substitution that may have a here-document. There, bash can end one at a line that only starts with its delimiter.
func hasNestedHereDocument(node syntax.Node, source string) bool {
	switch node.(type) {
	case *syntax.CmdSubst, *syntax.ProcSubst:
		return strings.Contains(strings.ReplaceAll(GetSource(source, node), "<<<", ""), "<<")
	}
	return false
}

// mayFailInBash reports whether node may be a syntax error for bash with its default options, although the parser accepts it.
func mayFailInBash(node syntax.Node) bool {
	switch node := node.(type) {
	case *syntax.ExtGlob:
		return true
	case *syntax.TestClause:
		// Bash accepts a newline only at some positions, and exits 0 after that error, so an earlier success proves nothing.
		return node.Pos().Line() != node.End().Line()
	case *syntax.CallExpr:
		return len(node.Args) > 0 && node.Args[0].Lit() == "in"
	case *syntax.FuncDecl:
		_, isBlock := node.Body.Cmd.(*syntax.Block)
		_, isSubshell := node.Body.Cmd.(*syntax.Subshell)
		return node.Body.Negated || !isBlock && !isSubshell
	}
	return false
}

// findDirectPipeline returns the stages of a script that is one pipeline of programs with literal names, or nil.
func findDirectPipeline(script *Script) []*syntax.Stmt {
	statement := script.File.Stmts[0]
	stages, pipesStderr := FlattenPipeline(statement)
	if len(script.File.Stmts) > 1 || pipesStderr || statement.Negated || statement.Background || statement.Coprocess {
		return nil
	}
	for _, stage := range stages {
		call, isCall := stage.Cmd.(*syntax.CallExpr)
		if !isCall || stage.Negated || len(call.Args) == 0 {
			return nil
		}
		if name, isLiteral := CompileLiteral(script.Source, call.Args[0]); !isLiteral || IsBuiltin(name) {
			return nil
		}
	}
	return stages
}

// ReadsAllInput reports whether the last stages of a pipeline, if there are any, are known to read their input to its end.
func ReadsAllInput(stages []*syntax.Stmt) bool {
	for _, stage := range stages {
		call, isCall := stage.Cmd.(*syntax.CallExpr)
		if !isCall || len(call.Args) == 0 || !slices.Contains(exhaustiveReaders, call.Args[0].Lit()) {
			return false
		}
		if wholeReaderPattern.MatchString(call.Args[0].Lit()) {
			break
		}
	}
	return true
}
