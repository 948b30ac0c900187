package shell

import (
	_ "embed"
	"regexp"
	"strings"
)

//go:embed prelude.bash
var preludeSource string

// preludeCommentPattern matches a line's indentation, or a whole comment line.
var preludeCommentPattern = regexp.MustCompile(`(?m)^ *(#.*)?`)

// foreignPrelude starts a function body. Another bash, which got the function from export -f or
// declare -f, lacks the prelude and follows its own rules, so there the calls only keep $?.
const foreignPrelude = `case ${_mb_off[1]-} in ('') ` +
	`_mb_judge() { return; }; _mb_mark() { return; }; _mb_enter() { return; }; _mb_leave() { return; }; _mb_abort() { return; }; ` +
	`_mb_return() { return "${1-$?}"; }; _mb_exit() { return "${1-$?}"; }; _mb_replaced() { exit; }; _mb_wait() { wait "$@"; };;& (*) `

// buildPrelude returns prelude.bash as one line. functions are the names of the command's functions.
func buildPrelude(functions []string) string {
	patterns := []string{"''"}
	for _, name := range functions {
		patterns = append(patterns, "'"+strings.ReplaceAll(name, "'", `'\''`)+"'")
	}
	lines := strings.FieldsFunc(preludeCommentPattern.ReplaceAllString(preludeSource, ""), func(r rune) bool { return r == '\n' })
	return strings.NewReplacer(
		"@REPORT_PATH@", ReportPath,
		"@SEARCH_PROGRAMS@", strings.Join(searchPrograms, "|"),
		"@FUNCTIONS@", strings.Join(patterns, "|"),
	).Replace(strings.Join(lines, " ")) + " "
}
