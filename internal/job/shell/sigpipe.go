package shell

import (
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// A script has the status of SIGPIPE also if its own set -eo pipefail has stopped it at zcat | head.
// So that status passes only if the script's text rules that out, or its output has lost its reader. A subshell around a piped script
// keeps the pipe open to see that, so a reader that is gone has not stopped at the end of a short output.

var (
	shellPrograms = strings.Fields("bash sh dash ksh zsh")
	// shellOptionPattern matches the options of a shell that change neither what it reads nor where.
	shellOptionPattern    = regexp.MustCompile(`^-[ceuxoE]+$`)
	pathAssignmentPattern = regexp.MustCompile(`\bPATH\+?=`)
	// exhaustiveReaders have read stdin to its end if they exit 0.
	exhaustiveReaders = strings.Fields("cat cut tr sort uniq tac tail tee wc paste gzip bgzip pigz bzip2 xz zstd md5sum sha1sum sha256sum")
)

// scriptWrappers run a program or a script among their arguments, as programLaunchers do.
var scriptWrappers = slices.Concat(programLaunchers, strings.Fields("command eval exec flock setsid"))

func hasScriptSuffix(word string) bool { return path.Ext(word) == ".sh" || path.Ext(word) == ".bash" }

func mayCreateFIFO(text string) bool {
	return strings.Contains(text, "mkfifo") || strings.Contains(text, "mknod")
}

// isScript is also true for any other program among the task's files.
func isScript(program string) bool {
	isTaskFile := strings.Contains(program, "/") && !path.IsAbs(program) || strings.HasPrefix(program, "/work/") || strings.HasPrefix(program, "/tmp/")
	return isTaskFile || slices.Contains(shellPrograms, path.Base(program))
}

// callsScript may be true for another call, which then only passes with SIGPIPE from its stdout.
func callsScript(words []string) bool {
	return isScript(words[0]) || words[0] != "echo" && words[0] != "printf" && slices.ContainsFunc(words, hasScriptSuffix) ||
		slices.Contains(scriptWrappers, path.Base(words[0])) && slices.ContainsFunc(words[1:], isScript)
}

// HasScriptStopped reports whether a stage of ExpandPipeline that passes with the status of SIGPIPE fails after all.
// Only the last can be a scriptStage, and it writes the task's stdout. _mb_judge in prelude.bash states the same rule.
func (c *Command) HasScriptStopped(index, status int) bool {
	return status == sigpipeStatus && index == c.scriptIndex
}

// scriptSource is the text of bash -c, or the path of a script.
type scriptSource struct{ text, path string }

// findScriptSource takes the literals of a call. The result is zero if they do not tell.
func findScriptSource(words []string) scriptSource {
	if index := findLaunchedProgram(path.Base(words[0]), words[1:]); index >= 0 {
		return findScriptSource(words[1+index:])
	}
	if !slices.Contains(shellPrograms, path.Base(words[0])) {
		return scriptSource{path: words[0]}
	}
	isInline := false
	for index := 1; index < len(words); index++ {
		switch word := words[index]; {
		case shellOptionPattern.MatchString(word):
			isInline, index = isInline || strings.Contains(word, "c"), index+strings.Count(word, "o")
		case isInline:
			return scriptSource{text: word}
		default:
			return scriptSource{path: word}
		}
	}
	return scriptSource{}
}

// isCompleteAtSIGPIPE reports whether the call's script is known to have run to its end if it has the status of SIGPIPE.
func (b *scriptBuilder) isCompleteAtSIGPIPE(words []string) bool {
	source := findScriptSource(words)
	isComplete, isKnown := b.completeScripts[source]
	if !isKnown {
		text := source.text
		if source.path != "" && b.readAsset != nil && !b.changesDirectory {
			text = b.readAsset(source.path)
		}
		isComplete = hasSIGPIPEOnlyAtEnd(text)
		b.completeScripts[source] = isComplete
	}
	return isComplete
}

// hasSIGPIPEOnlyAtEnd reports whether nothing in a script may stop reading, other than the stages of a pipeline that is its last statement.
func hasSIGPIPEOnlyAtEnd(text string) bool {
	script := ParseScript(text)
	if script == nil || len(script.file.Stmts) == 0 || pathAssignmentPattern.MatchString(text) {
		return false
	}
	getProgram := func(statement *syntax.Stmt) string {
		if call, ok := statement.Cmd.(*syntax.CallExpr); ok && len(call.Args) > 0 {
			name, _ := compileLiteral(text, call.Args[0])
			return name
		}
		return ""
	}
	lastStages, _ := flattenPipeline(script.file.Stmts[len(script.file.Stmts)-1])
	mayStop := func(stage *syntax.Stmt) bool {
		return !slices.Contains(exhaustiveReaders, getProgram(stage)) && !slices.Contains(lastStages, stage)
	}
	for node := range syntax.Preorder(script.file) {
		switch node := node.(type) {
		case *syntax.BinaryCmd:
			if (node.Op == syntax.Pipe || node.Op == syntax.PipeAll) && mayStop(node.Y) {
				return false
			}
		case *syntax.ProcSubst:
			if node.Op == syntax.CmdOut {
				return false
			}
		case *syntax.CallExpr:
			words := parsedCommand{masked: text}.listLiterals(node.Args)
			if len(words) > 0 && (words[0] == "" && node.Args[0].Lit() != "[" || callsScript(words) || slices.Contains(evaluators, words[0]) || mayCreateFIFO(words[0])) {
				return false
			}
		}
	}
	// SIGPIPE would cut the file of a tee short.
	return len(lastStages) > 1 && !slices.ContainsFunc(lastStages[:len(lastStages)-1], func(stage *syntax.Stmt) bool { return getProgram(stage) == "tee" })
}

// planScript refines the plan of a program that is a script, by where its stdout leads.
func (b *scriptBuilder) planScript(plan stagePlan, stage *syntax.Stmt) stagePlan {
	for _, redirect := range stage.Redirs {
		switch substitution, isSubstitution := redirect.Word.Parts[0].(*syntax.ProcSubst); {
		case strings.HasPrefix(redirect.Op.String(), "<") || redirect.N != nil && redirect.N.Value != "1":
		case isSubstitution && len(substitution.Stmts) == 1:
			if stages, _ := flattenPipeline(substitution.Stmts[0]); !readsAllInput(stages) {
				return plan
			}
		case isSubstitution || redirect.Op == syntax.DplOut && !b.isPure(redirect.Word):
			return plan
		case redirect.Op == syntax.DplOut:
			plan.outputWord = "/dev/fd/" + getSource(b.source, redirect.Word)
		case b.isPure(redirect.Word):
			plan.outputWord = getSource(b.source, redirect.Word)
		}
	}
	if plan.kind = scriptStage; strings.Contains(plan.outputWord, "=") && b.hasRedirectionSideEffect(stage) {
		plan.outputWord = "" // The judge must not repeat an assignment.
	}
	words := stage.Cmd.(*syntax.CallExpr).Args
	isOutput := func(substitution *syntax.ProcSubst) bool { return substitution.Op == syntax.CmdOut }
	mayOpenPipe := mayCreateFIFO(b.source) || slices.ContainsFunc(findNodes[*syntax.ProcSubst](&syntax.Stmt{Cmd: stage.Cmd}), isOutput)
	if mayOpenPipe && b.isPure(words[0]) && !slices.ContainsFunc(b.listLiterals(words), hasScriptSuffix) {
		plan.binaryWord = cmp.Or(plan.nameWord, getSource(b.source, words[0]))
	}
	return plan
}
