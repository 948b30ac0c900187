package shell

import (
	"path"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// A script has the status of SIGPIPE also if its own set -eo pipefail has stopped it at zcat | head.
// So that status passes only if the script's output may have lost its reader.

var (
	shellPrograms = strings.Fields("bash sh dash ksh zsh")
	// exhaustiveReaders have read stdin to its end if they exit 0.
	exhaustiveReaders = strings.Fields("cat cut tr sort uniq tac tail tee wc paste gzip bgzip pigz bzip2 xz zstd md5sum sha1sum sha256sum")
)

func isScript(program string) bool {
	return slices.Contains(shellPrograms, path.Base(program)) || strings.HasSuffix(program, ".sh") || strings.HasPrefix(program, "./")
}

func callsScript(words []string) bool {
	return isScript(words[0]) || slices.Contains(programLaunchers, path.Base(words[0])) && slices.ContainsFunc(words[1:], isScript)
}

// HasScriptStopped reports whether a stage that passes with the status of SIGPIPE fails after all. The arguments describe a whole
// pipeline whose last stage writes the task's stdout. _mb_judge in prelude.bash states the same rule.
func HasScriptStopped(calls [][]string, statuses []int, index int) bool {
	next := index + 1
	return statuses[index] == sigpipeStatus && callsScript(calls[index]) &&
		(next == len(calls) || statuses[next] == 0 && slices.Contains(exhaustiveReaders, calls[next][0]))
}

// planScript refines the plan of a program that is a script, by where its stdout leads.
func (b *scriptBuilder) planScript(plan stagePlan, stage *syntax.Stmt) stagePlan {
	for _, redirect := range stage.Redirs {
		_, isSubstitution := redirect.Word.Parts[0].(*syntax.ProcSubst)
		switch {
		case strings.HasPrefix(redirect.Op.String(), "<") || redirect.N != nil && redirect.N.Value != "1":
		case isSubstitution || redirect.Op == syntax.DplOut && redirect.Word.Lit() != "2":
			return plan
		case b.isPure(redirect.Word):
			plan.outputWord = getSource(b.source, redirect.Word)
		}
	}
	plan.kind = scriptStage
	return plan
}
