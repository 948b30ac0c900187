package shell

import (
	_ "embed"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

// runMarkerPath and a shell's process ID name the file of addRunMarker.
const runMarkerPath = "/dev/shm/.mobula-run-"

//go:embed prelude.bash
var preludeSource string

var predicatePatterns = "'" + strings.Join(predicates, "'|'") + "'"

// foreignPrelude starts a function body. Another bash, which got the function from export -f or
// declare -f, lacks the prelude and follows its own rules, so there the calls only keep $? and record a tested failure.
var foreignPrelude = `_mb_check() { case $((_mb_status=$?)):${2-}:${4-} in (0:*:_mb_tested) ;; (*:[13]:_mb_tested|*:_mb_discarded) ` +
	`printf '%s %s 0 1 %s p\0' "${4#_mb_}" "$BASHPID" "$_mb_status" 2>/dev/null >>` + taskenv.ReportPath + `;; esac; return "$_mb_status"; }; ` +
	`_mb_start() { case $((_mb_status=$?)) in (*) printf 'started %s 0 0 0 \0' "$BASHPID" 2>/dev/null >>` + taskenv.ReportPath + `;; esac; return "$_mb_status"; }; ` +
	`_mb_mark() { return; }; _mb_enter() { _mb_check; }; _mb_leave() { return; }; _mb_abort() { return; }; ` +
	`_mb_return() { return "${1-$?}"; }; _mb_exit() { return "${1-$?}"; }; _mb_replaced() { exit; }; _mb_wait() { shift; "$@"; }; ` +
	`_mb_run() { "$@"; }; _mb_revoke() { case $# in (0) return;; esac; "$@"; }; _mb_suspend() { return; }; _mb_chain() { return; }; ` +
	`_mb_let() { shift "$(($3+3))"; let "$@"; }; _mb_check_arithmetic() { _mb_check; }; case $((_mb_errors=0)) in esac; ` +
	`_mb_clear() { case $((_mb_status=$?)) in (*) unset _mb_text;; esac; return "$_mb_status"; }; ` +
	`_mb_is_negated() { false; }; _mb_add_job() { return; }; _mb_disable() { return; }; _mb_leave_job() { return; }; _mb_launch() { exec "$@"; }`

// listPreludeParts returns the top-level commands of prelude.bash, each as one line.
var listPreludeParts = sync.OnceValue(func() (parts []string) {
	for line := range strings.Lines(preludeSource) {
		switch text := strings.TrimSpace(line); {
		case text == "" || text[0] == '#':
		case line[0] == ' ' || line[0] == '}':
			parts[len(parts)-1] += text + " "
		default:
			parts = append(parts, text+" ")
		}
	}
	return parts
})

// QuoteWord returns text as one literal word of bash.
func QuoteWord(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// buildPrelude returns the part of prelude.bash that script needs, since bash takes 0.7 ms to parse all of it.
// functions are the names of the command's functions.
func buildPrelude(script string, functions []string) string {
	var prelude string
	// A function calls only earlier ones.
	for _, part := range slices.Backward(listPreludeParts()) {
		if name, _, isFunction := strings.Cut(part, "() {"); !isFunction || strings.Contains(script, name) || strings.Contains(prelude, name) {
			prelude = part + prelude
		}
	}
	patterns := []string{"''"}
	for _, name := range functions {
		patterns = append(patterns, QuoteWord(name))
	}
	return strings.NewReplacer(
		"@REPORT_PATH@", taskenv.ReportPath,
		"@RUN_MARKER_PATH@", runMarkerPath,
		"@PREDICATES@", predicatePatterns,
		"@SEARCH_PROGRAMS@", strings.Join(searchPrograms, "|"),
		"@FUNCTIONS@", strings.Join(patterns, "|"),
	).Replace(prelude)
}
