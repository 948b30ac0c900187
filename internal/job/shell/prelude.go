package shell

import (
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"
)

//go:embed prelude.bash
var preludeSource string

var predicatePatterns = "'" + strings.Join(predicates, "'|'") + "'"

// foreignPrelude starts a function body. Another bash, which got the function from export -f or
// declare -f, lacks the prelude and follows its own rules, so there the calls only keep $? and record a tested failure.
var foreignPrelude = `_mb_judge() { case $((_mb_status=$?)):${2-}:${4-} in (0:*|12[67]:*|141:*) ;; (*:[13]:_mb_library) ` +
	`case ${5##*/} in (*grep|rg|` + predicatePatterns + `) ;; (*) true >>` + CheckMarkerPath + `;; esac;; esac; return "$_mb_status"; }; ` +
	`_mb_mark() { return; }; _mb_enter() { _mb_judge; }; _mb_leave() { return; }; _mb_abort() { return; }; ` +
	`_mb_return() { return "${1-$?}"; }; _mb_exit() { return "${1-$?}"; }; _mb_replaced() { exit; }; _mb_wait() { shift; "$@"; }; ` +
	`_mb_run() { "$@"; }; _mb_revoke() { case $# in (0) return;; esac; "$@"; }; _mb_suspend() { return; }; _mb_chain() { return; }; ` +
	`_mb_is_negated() { false; }; _mb_end() { return; }; _mb_leave_job() { return; }; _mb_launch() { exec "$@"; }`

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

func quoteWord(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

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
		patterns = append(patterns, quoteWord(name))
	}
	return strings.NewReplacer(
		"@REPORT_PATH@", ReportPath,
		"@DAMAGE_PATH@", DamagePath,
		"@CHECK_MARKER_PATH@", CheckMarkerPath,
		"@WAIT_ERROR_PATH@", ReportPath+"-wait",
		"@RUN_MARKER_PATH@", runMarkerPath,
		"@JOB_SITE@", strconv.Itoa(jobSite),
		"@JOB_END_SITE@", strconv.Itoa(jobEndSite),
		"@JOB_STATUS_SITE@", strconv.Itoa(jobStatusSite),
		"@PREDICATES@", predicatePatterns,
		"@DECOMPRESSORS@", strings.Join(Decompressors, "|")+"|"+strings.Join(Decompressors, "-[0-9]*|")+"-[0-9]*",
		"@SEARCH_PROGRAMS@", strings.Join(searchPrograms, "|"),
		"@SCRIPT_RUNNERS@", strings.Join(slices.Concat(shellPrograms, scriptWrappers), "|"),
		"@FUNCTIONS@", strings.Join(patterns, "|"),
	).Replace(prelude)
}
