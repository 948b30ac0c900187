package shell

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

// ruleCase is a command and a part of its failure on a truncated input. Without one, it must behave as in bash.
type ruleCase struct{ command, expectedFailure string }

func runRuleCases(t *testing.T, cases []ruleCase) {
	runEach(t, cases, func(t *testing.T, test ruleCase) {
		if test.expectedFailure == "" {
			requireSameAsBash(t, test.command, truncatedSmallInput)
			return
		}
		result, failure := runChecked(t, test.command, truncatedSmallInput)
		require.NotNil(t, failure, "%s\n%s", test.command, result.stderr)
		require.Contains(t, failure.String(), test.expectedFailure, "%s\n%s", test.command, result.stderr)
	})
}

func TestAndListTestsOnlyPredicates(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"zcat >f && wc -l <f", "zcat exited with status 1"},
		{"true && zcat >f && wc -l <f; echo end", "zcat exited"},
		{"set -euo pipefail; zcat | sort >f && wc -l <f", "zcat (stage 1 of 2)"},
		{"absent_program && echo a", "status 127"},
		{"cd absent && echo a", "cd exited"},
		{"x=$(zcat) && echo $x", "zcat exited"},
		{"f() { zcat; }; f && echo a", "zcat exited"},
		{"f() { zcat || return 1; }; f && echo a", "return exited"},
		{"f() { zcat && echo a; }; f", "zcat exited"},
		{"(zcat) && echo a", "zcat exited"},
		{"[ a -gt 1 ] && echo a", "status 2"},
		{"cmp -s $F absent && echo a", "status 2"},
		{"read -r x <absent && echo a", "read exited"},
		{"zcat >f && echo a || echo b; if zcat $F && true; then :; fi; f() { zcat $F && :; }; f || echo c", ""},
		{"false && :; [[ -f x ]] && :; ((0)) && :; command -v absent && :; read -r x </dev/null && :; gzip -t $F && :; cmp -s $F /dev/null && :", ""},
		{"f() { [ -f x ]; }; f && echo a; g() { [ -f x ] || return 1; }; g && echo b; ! true && echo c; echo a | grep -q b && echo d", ""},
	})
}

func TestErrorInALoopHeaderFails(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"n=08; for ((i=n; i<10; i++)); do echo $i; done; echo end", "status 1"},
		{"n=08; for ((i=0; i<$n; i++)); do echo $i; done\necho end", "status 1"},
		{"f() { for ((i=2; ; i=4/(i-2))); do echo $i; done; }; f; echo end", "status 1"},
		{"n=08; for ((; n;)); do :; done | wc -l", "status 1"},
		{"n=08; for ((; n;)); do :; done 2>/dev/null || echo invalid", ""},
		{"set +e; n=08; for ((; n;)); do :; done 2>/dev/null; echo $?", ""},
		{`for (((i=0),j=9;(i)<3&&j>"1";++i,j--)); do echo $i $j; done; for ((;;)); do break; done`, ""},
		{"for ((a[1]=2; a[1]; a[1]--)) { echo ${a[1]}; }", ""},
		{"echo `for ((i=0; i<\\$(echo 2); i++)); do echo $i; done` $(for ((i=$#; i<2; i+=1)); do echo $i; done)", ""},
	})
}

func TestErrorInALoopHeaderWithASubstitutionFails(t *testing.T) {
	var cases []ruleCase
	for _, context := range []string{
		"LOOP; echo end", "LOOP | wc -l", "f() { LOOP; }; f; echo end", "x=$(LOOP); echo $x", `echo "$(LOOP; echo end)"`,
		"cat <(LOOP)", "echo $(( $(LOOP | wc -l) + 1 ))", "LOOP & wait",
	} {
		for _, header := range []string{
			"i=$(echo VALUE); i<10; i++", "i=0; i<$(echo VALUE | cat); i++", "i=0; i<9; i+=$([ a ] && echo VALUE)",
			"a[0]=1, i=a[0]; i<$(echo 'VALUE[' | tr -d '[') ; i++", "i=0; i < $(echo 1)*VALUE; i++",
		} {
			command := strings.Replace(context, "LOOP", "for (("+header+")); do echo $i; done", 1)
			cases = append(cases, ruleCase{strings.ReplaceAll(command, "VALUE", "08"), "status 1"},
				ruleCase{strings.ReplaceAll(command, "VALUE", "8"), ""})
		}
	}
	runRuleCases(t, append(cases,
		ruleCase{"for ((i=0; i<$(true); i++)); do :; done; echo end", "status 1"},
		ruleCase{"for ((i=0; i<`echo 08`; i++)); do :; done; echo end", "status 1"},
		ruleCase{"for ((i=0; i<$(echo ']' | wc -l); i++)); do echo $i; done", ""},
		ruleCase{"for ((i=0; i<$(echo ] | wc -l); i++)); do echo $i; done", ""},
		ruleCase{"for ((i=$(echo 08); ;)); do :; done 2>/dev/null || echo invalid", ""}))
}

func TestErrorInAnArithmeticCommandFails(t *testing.T) {
	var cases []ruleCase
	for _, command := range []string{
		"n=VALUE; ((sum += n)); echo $sum", "((sum = VALUE))", "for n in 1 VALUE; do ((sum += $n)); done; echo $sum",
		"((n = $(echo VALUE | cat))); echo $n", "f() { ((sum += $1)); }; f VALUE; echo $sum", "((VALUE > 1)) && echo large",
		`echo "$( ((n = "$(echo VALUE)" + 1)); echo $n)"`, "echo VALUE | { read -r n; ((n--)); echo $n; }", "((VALUE)) | cat",
		"set -x; ((n = VALUE)) 2>/dev/null; echo $? ${PIPESTATUS[@]}", "((VALUE)) & wait",
		"((n = $(case a in a) echo VALUE;; esac))); echo $n", "((n = $(f() { echo VALUE; }; f))); echo $n",
	} {
		cases = append(cases, ruleCase{strings.ReplaceAll(command, "VALUE", "08"), "status 1"},
			ruleCase{strings.ReplaceAll(command, "VALUE", "8"), ""})
	}
	for _, key := range []string{`"a b"`, `"'"`, `'"'`, "']'", "'['", "'$n'", "@", `'\'`} {
		cases = append(cases, ruleCase{"declare -A a; k=" + key + "; ((a[$k]++)); ((a[$k] += 2)); declare -p a", ""})
	}
	runRuleCases(t, append(cases,
		ruleCase{"n=0; ((n++)); echo $? $n; ((n -= 5)); echo $? $n; e=; (($e)); echo $?; ((n = 1 << 63)); echo $? $n", ""},
		ruleCase{"((\n(n = 1),\nm = n ? 2 : 3\n)); ((!n)) && echo a; echo $n $m", ""},
		ruleCase{"((08)) 2>/dev/null || echo invalid; if ((1.5)); then :; fi; set +e; ((08)); echo $?", ""}))
}

func TestSetPlusEExcusesOnlyTheArithmeticThatFollowsIt(t *testing.T) {
	var cases []ruleCase
	for _, statement := range []string{
		"((n > 5)) && echo large", "((sum += $n))", "((sum = $(echo $n | cat)))", "for ((i = 0; i < n; i++)); do echo $i; done", "((n)) | cat",
		"for ((i = $(echo $n); i < 9; i++)); do echo $i; done", "[[ $n -gt 5 ]] && echo large", `[[ 5 -lt "$(echo $n | cat)" ]] && echo large`, "let n-- && echo a",
		"echo `((\\$n > \\$(echo 5))) && echo large`", `echo "$( ((n)); [[ n -eq 8 ]] && echo a)"`,
	} {
		for context, isChecked := range map[string]bool{
			"STATEMENT; set +e": true, "set +e; set -e; STATEMENT": true, "(set +e); STATEMENT": true, "f() { STATEMENT; :; }; n=8 f; f; set +e": true,
			"for j in 1 2; do STATEMENT; set +e; done": true, "set +e; STATEMENT": false, "f() { STATEMENT; }; set +e; f": false, "set +e; echo $(:; STATEMENT)": false,
		} {
			command := "n=VALUE; " + strings.Replace(context, "STATEMENT", statement, 1) + "; echo $? ${sum-}"
			invalid := ruleCase{command: strings.Replace(command, "VALUE", "08", 1)}
			if isChecked {
				invalid.expectedFailure = "exited with status"
			}
			cases = append(cases, invalid, ruleCase{command: strings.Replace(command, "VALUE", "8", 1)})
		}
	}
	for _, key := range []string{`"a b"`, `"'"`, `'"'`, "']'", "'['", "'$n'", "@", `'\'`} {
		for _, header := range []string{"set +e; ", "(set +e); "} {
			cases = append(cases, ruleCase{command: header + "declare -A a; k=" + key + `; ((a[$k]++)); ((a[$k] += 2)); [[ ${a[$k]} -eq 3 ]] && declare -p a`})
		}
	}
	runRuleCases(t, cases)
}

func TestArithmeticErrorIsNoAnswerOfAPredicate(t *testing.T) {
	var cases []ruleCase
	for _, predicate := range []string{
		"[[ $n -ge 30 ]]", `[[ 30 -le "$n" ]]`, "[[ n -ge '30' ]]", `[[ 'n'\+0 -gt 29 ]]`, "[[ ! ${n} -lt 30 ]]", "[[ a && ( $n -ge 30 || -f x ) ]]", "[[ $(echo $n | cat) -ge 30 ]]",
		"[[ \"`echo $n`\" -ge $((15 * 2)) ]]", `let "n >= 30"`, "let 'm = 1, n >= 30'", "let m=n 'm >= 30'", "true | [[ $n -ge 30 ]]", "true | let 'n >= 30'", "x=$([[ $n -ge 30 ]])",
	} {
		for _, context := range []string{"PREDICATE && echo deep", "f() { PREDICATE; }; f && echo deep", "(PREDICATE) && echo deep", `echo "$(PREDICATE && echo deep)"`} {
			command := "set -u; n=VALUE; " + strings.Replace(context, "PREDICATE", predicate, 1) + "; echo $? $_"
			for value, expectedFailure := range map[string]string{"45": "", "7": "", "45.7": "exited with status", "08": "exited with status"} {
				cases = append(cases, ruleCase{strings.Replace(command, "VALUE", value, 1), expectedFailure})
			}
		}
		cases = append(cases, ruleCase{command: "n=45.7; f() { " + predicate + "; }; f || echo $?; " + predicate + " || echo $?; export n; export -f f; bash -c 'f; echo $?'"})
	}
	runRuleCases(t, append(cases,
		ruleCase{`e=; s=' '; [[ $e -gt 0 || $s -ne $(:) ]] && echo a; (($s)); [[ "" -eq $absent ]] && echo b; let "$e" && echo c; [[ ${#e} -eq $# ]] && echo d; let x=(1+2) && echo $x`, ""},
		ruleCase{"n=-; [[ $n -ge 30 ]] && echo deep", "status 1"},
		ruleCase{"n=08; command let n && echo deep", "status 1"},
		ruleCase{"n=08; let x=(n+1) && echo deep", "status 1"}))
}

func TestArithmeticErrorSkipsNoStatementOfATaskThatSucceeds(t *testing.T) {
	var cases []ruleCase
	for _, statement := range []string{"((n > 30))", "(($n))", "[[ $n -gt 30 ]]", "let n", "for ((; n;)); do :; done"} {
		function := "export n=4.5; f() { " + statement + " && echo deep; echo end; }; "
		for context, expectedFailure := range map[string]string{
			"trap f EXIT": "", "(trap f EXIT)": "", "export -f f; bash -uc 'f\n:'": "",
			"eval f || echo failed": "arithmetic", "x=$(f) || echo failed": "arithmetic", "(f) || echo failed": "arithmetic",
		} {
			cases = append(cases, ruleCase{function + context, expectedFailure})
		}
	}
	runRuleCases(t, cases)
}

func TestImportedFunctionSeesTheStatusesOfAPipeline(t *testing.T) {
	const library = `echo 'report() { echo "${PIPE''STATUS[@]}"; }' >library; . ./library; `
	runRuleCases(t, []ruleCase{
		{library + "set +e; false | true; report; true | true; report || exit 1; true | grep X; report || true", ""},
	})
}

func TestLaunchedGrepPassesWithoutAMatch(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"timeout 100 grep X /dev/null; n=$(env A=1 nice grep -c X <$F); echo a | stdbuf -oL grep X | wc -l; kill -0 $$; timeout 100 grep X $F & wait", ""},
		{"mkfifo p; timeout 0.01 grep X p || echo $?; timeout 0.01 grep X p & kill -0 $$; wait $! || echo $?", ""},
		{"mkfifo p; timeout 0.01 grep X p", "status 124"},
		{"mkfifo p; timeout 0.01 grep X p && echo a", "status 124"},
		{"timeout 100 grep X absent || true", "status 2"},
		{"timeout 100 grep X <absent", "status 1"},
		{"taskset -c x grep X /dev/null", "status 1"},
	})
}

func TestPipefailAndTestsHideNoReadError(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"set -euo pipefail; zcat | grep -c X || true", "zcat (stage 1 of 2)"},
		{"set -euo pipefail; n=$(zcat | grep -c X || true)", "zcat (stage 1 of 2)"},
		{"set -o pipefail; if { zcat; } | grep -q X; then :; fi", "zcat exited"},
		{"zgrep -c X || true", "zgrep exited with status 2"},
		{"if grep -q X absent; then :; fi", "grep exited with status 2"},
		{"G=grep; ! $G X absent", "grep exited with status 2"},
		{"n=$(zgrep -c X) || n=0", "zgrep exited with status 2"},
		{"set -o pipefail; { zcat || true; } | wc -l; set +e; grep X absent", ""},
	})
}

func TestErrexitHoldsInImportedFunctionsAndSubstitutions(t *testing.T) {
	const library = "echo 'f() { false; echo after; }' >library; "
	runRuleCases(t, []ruleCase{
		{library + "set -e; source ./library; f", "status 1"},
		{library + "set -e; . ./library; f; echo end", "status 1"},
		{library + "set -eo pipefail; . ./library; f | cat", "status 1"},
		{library + "set -e; eval \"$(<library)\"; name=f; $name", "status 1"},
		{"set -e; cat <(grep X /dev/null; echo after)", "status 1"},
		{"set -e; shopt -s inherit_errexit; echo $(grep X /dev/null; echo after)", "status 1"},
		{library + ". ./library; f; set -e; f || :; grep X /dev/null", ""},
		{library + "set -eo pipefail; . ./library; yes | head -1", ""},
	})
}

func TestStageThatNeverRanFails(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"echo a | grep a >absent/$(echo out)", "grep (stage 2 of 2)"},
		{"grep a <$(echo absent) | wc -l", "grep (stage 1 of 2)"},
		{"grep a <$(echo absent) || true", "grep exited"},
		{"n=$(grep -c a <$(echo absent))", "grep exited"},
		{"set -euo pipefail; echo a | grep \"$MOTIF\"", "exited"},
		{"echo a | grep $((1 / 0)) | wc -l", "status 1"},
		{"f() { :; }; f; f >absent/$(echo out)", "f exited"},
		{"set -C; : >f; grep a /dev/null >f", "grep exited"},
		{"p=b; echo a | grep $p >$(echo out); echo $?; grep -c $p <$(echo out); f() { grep a out; }; f >$(echo other)", ""},
	})
}

func TestExpansionErrorFailsOnAnyLine(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"echo $((1 / 0))\nfind . -name x\necho end", "status 1"},
		{"echo $((1 / 0))\nshopt -s nullglob\necho end", "status 1"},
		{"shopt -s extglob\necho $((1 / 0))\n. /dev/null\necho end", "status 1"},
		{"shopt -s extglob; echo $((1 / 0))\necho end", "status 1"},
		{"shopt -s expand_aliases # comment\nalias a='echo b'; ! true\na $? $LINENO; . /dev/stdin <<E\necho c\nE\nshopt -s extglob &\nwait", ""},
	})
}

func TestJobsOfACommandWithKillAreChecked(t *testing.T) {
	const cleanup = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT; "
	runRuleCases(t, []ruleCase{
		{cleanup + "zcat $F >f & true & wait -n; wait", "zcat exited"},
		{cleanup + "zcat $F >f & while kill -0 $!; do :; done; exit 0", "zcat exited"},
		{cleanup + "(zcat $F >f & while kill -0 $!; do :; done)", "zcat exited"},
		{cleanup + "grep X <absent & wait", "grep exited with status 1"},
		{cleanup + "grep X absent >f & wait $! || true", "grep exited with status 2"},
		{cleanup + "grep X $F >f & wait", ""},
		{cleanup + "(exit 3) & wait", "status 3"},
		{cleanup + "zcat $F >f & wait $! || echo damaged; (grep X /dev/null) & wait", ""},
	})
}

func TestKillEndsABackgroundSubshell(t *testing.T) {
	// The subshell has the only read end of the FIFO, so the last write fails if it has ended.
	const job = "trap '' PIPE; mkfifo p; (exec 3<p; read -r x <&3; echo survived) & exec 4>p; "
	runRuleCases(t, []ruleCase{
		{job + "kill $!; wait; echo >&4 || echo ended", ""},
		{job + "jobs -p | xargs kill; wait; echo >&4 || echo ended", ""},
	})
}

func TestTrapsKeepStatusesAndChecks(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"f() { trap 'rm -f x' EXIT; echo $((1 / 0)); }; f | sort", "subshell exited"},
		{"(trap 'exit 0' EXIT; echo $((1 / 0)))", "subshell exited"},
		{"(trap - EXIT; echo $((1 / 0)))", "subshell exited"},
		{"f() { [ -s x ] || exit 1; }; trap f EXIT; true", "status 1"},
		{"f() { [ -s x ] || exit 1; }; trap f EXIT; grep X /dev/null", "status 1"},
		{"trap 'exit 1' EXIT; grep X /dev/null", "status 1"},
		{"f() { return 1; }; g() { if f; then echo a; else echo b; fi; }; trap g EXIT; true", ""},
		{"(trap 'echo $?' EXIT; trap 'echo a $?' EXIT; grep X /dev/null); trap 'exit $?' EXIT; grep X /dev/null", ""},
	})
}

func TestInsertedTextIsValidInEveryContext(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"for ((i = 0; i < $(seq 2 | wc -l); i++)); do echo $i; done", ""},
		{"text=abcdefgh; echo ${text:$(seq 2 | wc -l):$(echo 2)}", ""},
		{"list=(a b c); echo ${list[$(seq 2 | wc -l)]} $[$(seq 2 | wc -l)]; list[$(seq 1 | wc -l)]=d; (($(seq 2 | wc -l) > 1)) && let n=$(seq 2 | wc -l)", ""},
		{"if x=$(cmp -s $F /dev/null) 2>/dev/null; then echo a; else echo b; fi", ""},
		{"mkfifo p q; cat p & cat q & echo $(jobs -r | wc -l); : >p >q; wait", ""},
		{"set -E; trap 'echo error' ERR; n=$(grep -c X /dev/null); echo $n", ""},
		{"eval :; true | grep X\necho $? ${PIPESTATUS[@]}", ""},
		{"exec 2>&1; set -x; f() { return 0; }; f; set +x", ""},
		{"x=$(seq 100000); { grep -c X /dev/null; A=1 builtin echo \"$x\"; } | head -1", ""},
		{"if ((1))then(echo a)fi; case a in a)echo b | (cat)esac; (echo c)#comment", ""},
		{"echo ${F:$( { case a in a) echo a;; esac; } | wc -l):2}", ""},
		{"{ true | grep X; } >f; echo $? ${PIPESTATUS[@]}; ! true; (echo $? ${PIPESTATUS[@]})", ""},
		{"! yes | head -1; (echo $? ${PIPESTATUS[@]}); . /dev/null; true | true; seq ${#PIPESTATUS[@]}", ""},
		{"! grep -q X /dev/null; (echo $? ${PIPESTATUS[@]}); ! true; echo $(echo $? ${PIPESTATUS[@]})", ""},
		{"cat <<E\"O\"F\n`echo a`\nEOF", ""},
		{"for ((i = 0; i < $(zcat | wc -l); i++)); do :; done", "zcat (stage 1 of 2)"},
		{"f() { local -; set +e; }; f; zcat | wc -l", "zcat (stage 1 of 2)"},
	})
}

func TestStoppedScriptFailsBeforeAnyReader(t *testing.T) {
	const script = "bash -eo pipefail -c 'yes | head -1; echo end'"
	runRuleCases(t, []ruleCase{
		{script + " | awk 1", "bash (stage 1 of 2) exited with status 141"},
		{"true | timeout 100 " + script + " | head -5", "timeout (stage 2 of 3) exited with status 141"},
		{"x=$(" + script + " | grep -c X)", "bash (stage 1 of 2) exited with status 141"},
		{script + " | while read -r line; do :; done", "bash (stage 1 of 2) exited with status 141"},
		{"bash -c 'yes; exit' | cat | awk '{print; exit}'; echo ${PIPESTATUS[@]}; sh -c 'echo a' | awk 1", ""},
		{"set -eo pipefail; sh -c 'yes; exit' | head -1", ""},
		{"set -e; sh -c 'yes; exit' | head -1; sh -c 'yes >&2; exit' 2>&1 >/dev/null | head -1", ""},
	})
}

func TestRedirectionOfAProgramLeavesTheShellUnchanged(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"i=0 j=0; for p in a b; do grep $((j++)) /dev/null >out$((i++)); echo $? $_; done; echo $i $j; ls", ""},
		{"set -uC; i=0 G=grep; $G X /dev/null >${name:=out} {fd}>other; >${list[i++]-a} grep X /dev/null; echo ${name-} ${fd-} ${i-}", ""},
		{"i=0; grep -c 0 <<<$((i++)); grep -c 1 <<E\n$((i++))\nE\necho $i $(grep -c 1 <<E\n$((i++))\nE\necho $i)", ""},
		{"true & job=$!; grep -c X < <(echo a); [[ $! == $job ]] && echo same", ""},
		{"i=0; P=echo; $P a >out$((i++)); test -f x >out$((i++)) && echo a; f() { grep X /dev/null >out$((i++)); }; P=f; $P >out$((i++)); echo $i", ""},
		{"umask 222; ulimit -n 100; for p in a b; do grep -c $p < <(echo a); grep -c $p < <(echo b) 2>&-; done", ""},
		{"f() { grep X /dev/null >out$((i++)); echo $?; grep X /dev/null; }; P=f; $P >out$((j++)); echo $?; set -e; grep a <<<a$((0)); echo $? $_ ${PIPESTATUS[@]}", ""},
		{"grep X /dev/null >absent/$((i++))", "grep exited with status 1"},
		{"for d in . absent; do grep X /dev/null >$d/$((i++)); done", "grep exited with status 1"},
	})
}

func TestLauncherKeepsAPredicate(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"timeout -s KILL 100 cmp -s $F /dev/null && echo a; T=100; env A=1 timeout $T grep -q X /dev/null && echo b; env -u name nice -n 5 sort -c <<<$'b\\na' && echo c", ""},
		{"ionice -c idle grep -q X /dev/null && echo a; timeout --signal int -k 1 100 stdbuf -oL -e L test -f x && echo b; env -i -- A=1 cmp -s $F /dev/null && echo c", ""},
		{`x=1; env A=$x "B=$x" C=~/a grep -q X /dev/null && echo a; nice -n$x cmp -s $F /dev/null && echo b`, ""},
		{"x=1; env A=$x cat grep && echo a", "env exited with status 1"},
		{"sh -c 'grep -q X /dev/null' && echo a", "sh exited with status 1; if that is an answer, write 'if A; then B; fi'"},
		{"T=cat; timeout 100 $T diff && echo a", "timeout exited with status 1"},
		{"ln -s /bin/false STAR; nice ./STAR --prefix test && echo a", "nice exited with status 1"},
		{"timeout 100 cat grep && echo a", "timeout exited with status 1"},
		{"env cat diff && echo a", "env exited with status 1"},
	})
}

func TestRedirectedBuiltinRunsInItsOwnShell(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"set -- a b c; shift 2>>log && echo $1; command shift <<<$((1)) && echo $1; f() { shift 2>>log && echo $1; }; f d e", ""},
		{"set -- -a; getopts a option 2>>log && echo $option; getopts a option 2>>log && echo again; test -v 1 2>>log && echo set", ""},
		{"c=declare; $c x=1 2>>log; c='set -- a'; $c 2>>log; echo $x $1; c=exec; $c >f; echo hidden", ""},
		{"c=break; for i in 1 2; do echo $i; $c 2>>log; done; f() { c=return; $c 2>>log; echo skipped; }; f; set -- a; c=eval; $c 'echo $1' 2>>log", ""},
		{"set -x; f() { set -f; echo ${FUNCNAME[@]}; }; c=f; $c 2>>log; echo $-", ""},
		{"G=grep; $G -c X /dev/null 2>>log; echo a | $G -c X 2>>log; echo \"`$G -c X <$F`\" $(($($G -c X <$F) + 1)); ls -A", ""},
		{"set -- a; shift 2>absent/log && echo a", "shift exited with status 1"},
		{"c=test; for d in . absent; do $c -f x 2>$d/log && echo a; done", "test exited with status 1"},
		{"G=grep; for d in . absent; do $G X /dev/null >$d/out; done", "grep exited with status 1"},
		{"f() { :; }; c=f; $c >out; $c >absent/out", "f exited with status 1"},
	})
}

func TestRedirectionOfASubshellLeavesTheShellUnchanged(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"i=0; for p in a b; do (echo $p $i) >out$((i++)); done; echo $i; cat out*; f() (grep X) <<<${name:=a}; f; echo $? ${name-}", ""},
		{"true & job=$!; ! true; (echo $?; cat & wait) < <(echo a); [[ $! == $job ]] && echo same", ""},
		{"for d in . absent; do (grep X /dev/null) >$d/$((i++)); done", "redirection exited with status 1"},
		{"(zcat) >out$((i++))", "zcat exited with status 1"},
		{"(kill -9 $BASHPID) >out$((i++))", "status 137"},
	})
}

func TestExecWithoutAProgramFails(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"exec $UNSET; echo a", "name no program"},
		{`set +e; (exec "$@" >f; echo a) || :`, "name no program"},
		{"exec -- 3>f; echo a", "name no program"},
		{"G=grep; exec $G X /dev/null >absent/out", "grep exited with status 1"},
		{"exec 3>f; G=grep; (exec $G -c X <$F); (exec -a name grep -c X <$F) || :; echo $(exec $G -c a <<E\na\nE\n); exec grep -c X <$F", ""},
	})
}

func TestProcessSubstitutionReadsAFile(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"seq 3 >f; paste <(<f) <( <f )", ""},
		{"cat <(<absent)", "redirection exited with status 1"},
	})
}

func TestChecksRunNoErrorTrap(t *testing.T) {
	const header = "set -E; trap 'echo error' ERR; "
	runRuleCases(t, []ruleCase{
		{"trap 'echo error' ERR; ! grep -q X /dev/null; ! true | false; echo $? ${PIPESTATUS[@]}; ! true; echo $? $_", ""},
		{header + "grep X $F | wc -l; grep X /dev/null & wait; grep X /dev/null", ""},
		{header + "kill -0 $$; grep X $F | wc -l & wait; echo $_", ""},
		{header + "set -eo pipefail; ! grep X <<E\na\nE\necho a | grep -c $F || echo $?", ""},
		{header + ". /dev/null; grep -c X $F >out; cat out", ""},
		{header + "grep X <absent | wc -l", "grep (stage 1 of 2)"},
		{header + "zcat $F & wait", "zcat exited"},
	})
}

func TestEmptyFirstWordIsNoProgram(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"$LAUNCHER grep -c X /dev/null; $LAUNCHER grep -c X <$F | cat; $LAUNCHER [ -f x ] && echo a", ""},
		{"$LAUNCHER cat grep", "cat exited with status 1"},
		{"count() { :; }; P=cat; $LAUNCHER $P count", "status 1"},
	})
}

func TestLetSeesTheParametersOfItsCaller(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{`declare -A sums; add() { let 'sums[$1] += 7'; }; add a; add a; add b; echo ${sums[a]} ${sums[b]}`, ""},
		{`set -- 2 'x y'; let 'a[$1]=4' 'a[$#+3]=5' && echo ${!a[@]} "$@"; let 'a[$1]-4' || echo zero`, ""},
		{`set -- 2 3; i=2; let 'a[${!i}]=4'; echo ${!a[@]}`, ""},
		{`set -- 2 3; e='a[$1]=4'; let "$e"; let "a[\${2}]=5"; echo ${!a[@]}`, ""},
	})
}

func TestEveryFormOfLetIsAPredicate(t *testing.T) {
	var cases []ruleCase
	for _, form := range []string{
		"let rest=(n%4)", "let a=1 rest=(  $n % 4 ) b=( rest*2)", "let rest=(n%\n4)", "let rest=(n%\\\n4)", `let rest=("$n"%$(echo 4))`, "let rest=(n%list[0])", "let rest=(n%4) 2>log",
		"builtin let rest=n%4", "command let 'rest = n % 4' 2>log", `\let rest=n%4`, "a=1 let rest=n%4", "command 'let' 'rest=n%list[$1]'",
	} {
		for _, context := range []string{"LET && echo incomplete", "f() { LET; }; f 0 && echo a", "echo `LET && echo a`", "true | LET && echo a", "x=$(LET) && echo a"} {
			command := "set -u -- 0; list=(4); " + strings.Replace(context, "LET", form, 1) + `; echo $? ${rest-}`
			cases = append(cases, ruleCase{"n=8; " + command, ""}, ruleCase{"n=9; " + command, ""}, ruleCase{"n=8.5; " + command, "arithmetic"})
		}
	}
	runRuleCases(t, append(cases, ruleCase{`f() { let 'n=list[$#]+1' && echo $n; }; export -f f; bash -c 'f a.bam'`, ""}))
}

func TestFailedRedirectionOfAKeywordIsNoAnswer(t *testing.T) {
	var cases []ruleCase
	for _, call := range []string{"let x=n", "let 'x = n'", "let x=(n+0)", "builtin let x=n", "a=1 let x=n", "[[ a == b ]]", "[[ $n -gt 1 ]]", "((n))", "declare -p absent 2>/dev/null"} {
		for _, form := range []string{"CALL && echo a; echo end", "f() { CALL && echo a; }; f; echo end", "(CALL) && echo a; echo end", "true | CALL && echo a; echo end"} {
			command := "n=0; let 1 </dev/null && :; " + strings.Replace(form, "CALL", call+" REDIRECTION", 1)
			for _, redirection := range []string{"</missing", "<missing", ">absent/f", "2>>absent/f", "&>absent/f"} {
				cases = append(cases, ruleCase{strings.Replace(command, "REDIRECTION", redirection, 1), "status 1"})
			}
			for _, redirection := range []string{"</dev/null", "<$F", ">log", "2>>log"} {
				cases = append(cases, ruleCase{strings.Replace(command, "REDIRECTION", redirection, 1), ""})
			}
		}
		cases = append(cases, ruleCase{"n=1; if " + call + " <missing; then :; fi 2>log; { " + call + " <missing || echo b; } 2>log", ""})
	}
	runRuleCases(t, cases)
}

func TestLetPassesWithAnyValue(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"n=0; let n++; echo $? $n; builtin let n-- n; echo $?; (let 0); x=$(let 0); true | let 0; let 0 & wait; let 0", ""},
		{"f() { let n++ 2>/dev/null; }; f; echo $? $n; trap 'echo error' ERR; let 0; echo end", ""},
		{"let 1/0; echo end", "arithmetic"}, {"f() { let n=1.5; }; f; echo end", "arithmetic"}, {"let; echo end", "arithmetic"},
		{"kill -0 $$; let 1/0 & wait", "exited with status 1"}, {"true | let 1/0; echo end", "arithmetic"}, {"x=$(let 1/0); echo end", "arithmetic"},
		{"let n++ >absent/f; echo end", "let exited"}, {"let n=1 2>./absent/f; echo end", "let exited"},
		{"op=-; let n=1${op}1 2>/dev/null && echo a; echo $n", ""}, {"set -e; let 0; echo end", "command exited with status 1"},
	})
}

func TestKeywordOptionIsRefused(t *testing.T) {
	require.ErrorContains(t, Validate("set -ek; true"), "set -k")
	require.ErrorContains(t, Validate("set -o keyword"), "set -k")
	require.NoError(t, Validate(`set +k; set -- -k 1; sort "$@"; bash -c 'set -k'`))
}

func TestCommandThatTheChecksWouldChangeIsRefused(t *testing.T) {
	const function = "f() { grep X /dev/null; }; "
	for text, expected := range map[string]string{
		"trap 'echo $BASH_COMMAND' DEBUG; true":                     "DEBUG trap",
		`builtin trap -- "((count += $step))" EXIT debug`:           "DEBUG trap",
		"set -T; trap 'echo returned' RETURN; grep X $F":            "RETURN trap",
		function + "trap 'echo error' ERR; ! f":                     "ERR trap",
		function + "set -E; trap 'echo error' ERR; f | cat":         "ERR trap",
		function + "set -E; trap 'rm -f x' ERR; f & wait":           "ERR trap",
		"trap 'last=$BASH_COMMAND' DEBUG; trap 'echo $last' EXIT":   "DEBUG trap",
		function + "trap 'bad=1' ERR; ! f; echo $((bad))":           "ERR trap",
		function + "trap 'bad=1' ERR; ! f; let 'n=bad+1'":           "ERR trap",
		function + "export bad=0; trap 'bad=1' ERR; ! f; ./report":  "ERR trap",
		function + "trap 'bad=1' ERR; ! f; { echo $bad >r; } >&2":   "ERR trap",
		function + "h() { echo a; }; trap h ERR; ! f":               "ERR trap",
		function + "h() { h; }; trap h ERR; ! f":                    "ERR trap",
		function + "h() { rm x || return; exit; }; trap h ERR; ! f": "ERR trap",
		function + "h() ( rm x; exit ); trap h ERR; ! f":            "ERR trap",
		function + "trap 'rm x && exit' ERR; ! f":                   "ERR trap",
		function + "trap '{ :; } >x' ERR; ! f":                      "ERR trap",
		"(echo $BASH_SUBSHELL) & wait":                              "BASH_SUBSHELL",
	} {
		require.ErrorContains(t, Validate(text), expected, text)
	}
	runRuleCases(t, []ruleCase{
		{`trap 'echo "$BASH_COMMAND" >&2' DEBUG; echo a; trap - DEBUG; trap DEBUG; trap -p DEBUG`, ""},
		{`set -T; trap 'last=$current; current=$BASH_COMMAND' DEBUG; trap 'echo "after $last" >&2' EXIT; echo "$(seq 3 | wc -l)"`, ""},
		{"g() { trap 'echo returned' RETURN; grep X /dev/null; }; g; echo $BASH_SUBSHELL", ""},
		{function + "trap 'echo error' ERR; if ! f; then echo a; fi; f | cat; f & wait", ""},
		{function + `set -E; trap "echo error in $0 >/dev/stderr" ERR; f | cat; ! f`, ""},
		{"f() { echo a; }; set -Eeuo pipefail; trap 'rm -f x' ERR; f | cat; f & wait", ""},
	})
}

// Plain bash never runs these traps, or runs them later.
func TestTrapWhoseFirstRunChangesTheResultIsRefused(t *testing.T) {
	const functions = "list() { [ -e x ] && cat x; }; skip() { echo NA; exit 0; }; count() { : $((errors++)); }; "
	for _, action := range []string{
		"skip", "skip >&2", "{ skip; } >&2", "count", "exit", "echo NA; exit 0", "echo failed >&2; exit 1", "echo failed >&2 && exit 1",
		"{ echo failed; exit 1; } >&2", ": $((errors++))", ": ${failed:=1}", ": >failed",
	} {
		for _, context := range []string{"ERR; ! list", "ERR; set -E; list | wc -l", "RETURN; set -T; grep X; echo b; list"} {
			text := functions + "trap '" + action + "' " + context
			require.ErrorContains(t, Validate(text), "would also run for the checks", text)
		}
	}
	runRuleCases(t, []ruleCase{
		{functions + "set -Eeuo pipefail; trap 'echo failed >&2; exit 1' ERR; if ! list; then echo a; fi; seq 3 | wc -l", ""},
		{functions + "trap : ERR; ! list", ""},
	})
}

func TestKnownBugIntrospectionSeesTheChecks(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"f() { cat /dev/null; }; declare -f f", "echo $(true; echo $LINENO)", "declare -A n; f() { let 'n[$FUNCNAME]=1'; }; f; echo ${!n[@]}",
		"exec 2>&1; trap 'echo error >&2' ERR; f() { grep X /dev/null; }; ! f", "start() { sleep 1000 & }; start; jobs; kill -9 $!"} {
		expected := runBash(t, []string{"bash", "-c", text}, smallInput)
		actual, failure := runChecked(t, text, smallInput)
		testenv.ExpectBugIf(t, "N186", failure == nil && actual.stdout != expected.stdout, "%s printed %q, and %q in plain bash", text, actual.stdout, expected.stdout)
	}
}

func TestBinaryPassesWithSIGPIPEFromASubstitution(t *testing.T) {
	const script = `printf '#!/bin/bash\nset -eo pipefail\nyes | head -1\necho end\n' >stopped; chmod +x stopped; `
	runRuleCases(t, []ruleCase{
		{"seq 200000 >f; SORT='sort -n'; $SORT -o >(head -1) f; $SORT -o >(head -1) f | cat; $LAUNCHER sort -o >(head -1) f; true", ""},
		{"mkdir bin; cp $(type -P tee) bin; yes | bin/tee >(head -1) >/dev/null; yes | bin/tee >(head -1) | cat >/dev/null", ""},
		{script + "./stopped >(head -1)", "status 141 (signal: broken pipe); if that is harmless, write '{ PROGRAM || [ $? = 141 ]; }'"},
		{script + "S=./stopped; $S >(head -1) | cat", "status 141"},
		{script + "S=bash; $S stopped >(head -1)", "status 141"},
		{script + "S='timeout 100'; $S ./stopped >(head -1)", "status 141"},
		{script + "PATH=.:$PATH S=stopped; $S >(head -1)", "status 141"},
	})
}

func TestBinaryPassesWithSIGPIPEFromAFIFO(t *testing.T) {
	const script = `printf '#!/bin/bash\nset -eo pipefail\nyes | head -1\necho end\n' >stopped; chmod +x stopped; mkfifo p; `
	runRuleCases(t, []ruleCase{
		{"seq 200000 >f; mkfifo p; head -1 p & SORT='sort -n'; $SORT -o p f; wait", ""},
		{"mkdir bin; cp $(type -P tee) bin; mkfifo p; head -1 p & yes | bin/tee p | cat >/dev/null; wait", ""},
		{script + "./stopped p", "status 141"},
		{script + "S=bash; $S stopped p | cat", "status 141"},
		{script + "S='timeout 100'; $S ./stopped p", "status 141"},
	})
}

func TestKnownBugScriptFailsWithSIGPIPEFromAFIFO(t *testing.T) {
	t.Parallel()
	_, failure := runChecked(t, "mkfifo p; head -1 p & sh -c 'yes >p'; wait", smallInput)
	testenv.ExpectBugIf(t, "N172", failure != nil && failure.Status == SIGPIPEStatus, "a complete script failed: %v", failure)
}

func TestNegatedJobHasTheStatusOfBash(t *testing.T) {
	var cases []ruleCase
	for _, prefix := range []string{"!", "time !", "! time", "set -e; !", "kill -0 $$; !"} {
		for _, job := range []string{"false", "true", "sh -c 'exit 3'", "f", "{ false; }", "(exit 3)", "true | false", "[[ a == b ]]", "((0))", "let 0", "declare a", "a=1"} {
			cases = append(cases, ruleCase{command: "f() { return 3; }; " + prefix + " " + job + " & wait $! || echo $?"})
		}
	}
	runRuleCases(t, cases)
}

func TestRepairedSyntaxIsChecked(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"time -- cat absent | wc -l", "cat (stage 1 of 2) exited with status 1"},
		{"time -p -- { cat absent; echo a; }", "cat exited with status 1"},
		{"time -- grep X /dev/null; echo a", ""},
		{"echo `echo \\`cat absent; [[ a ]]\\` b`", "cat exited with status 1"},
	})
}

func TestFIFOFromMknodCountsAsOneFromMkfifo(t *testing.T) {
	runRuleCases(t, []ruleCase{
		{"seq 200000 >f; mknod p p; head -1 p & SORT='sort -n'; $SORT -o p f; wait", ""},
		{"mknod p p; sh -c yes >p & kill -0 $$; head -1 p; wait", ""},
		{"bash -ec 'mknod p p; head -1 p & yes >p; echo end | cat'", "status 141"},
	})
}
