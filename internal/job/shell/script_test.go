package shell

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func runEach[T any](t *testing.T, cases []T, test func(t *testing.T, testCase T)) {
	t.Parallel()
	for index, testCase := range cases {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			test(t, testCase)
		})
	}
}

func TestPassingCommandsBehaveAsInBash(t *testing.T) {
	runEach(t, []string{
		// State that the inserted text must keep.
		"echo a | cat; echo $? ${PIPESTATUS[@]} $LINENO $# $- $0",
		"! true; echo $? | cat; ! true; { echo $?; } | cat; grep -q X /dev/null; (echo $?); ((0)); echo $(echo $?)",
		"yes | grep -m1 y | grep X; echo ${PIPESTATUS[@]}; yes | head -1; echo $(echo ${PIPESTATUS[@]} $?)",
		"yes | head -1; (echo ${PIPESTATUS[0]}); if yes | grep -q y; then echo ${PIPESTATUS[@]}; fi",
		"mkdir d && cd $_; grep X /dev/null; echo $_; (echo $_); yes | head -1; echo $_",
		"f() { echo $? $1 ${FUNCNAME[@]}; }; grep X /dev/null; f $?",
		"set -a; x=1; f() { grep X /dev/null; }; f; (env | grep -c ^_mb)",
		"IFS=1; readonly status=1 index=2 name=3; set -u; yes | head -1; echo ${PIPESTATUS[@]}",
		"trap 'echo exit $?' EXIT; echo a | cat & wait; grep X /dev/null",
		"trap 'echo trapped $?' ERR; grep X /dev/null; yes | head -1; true | { grep X; }; (grep X /dev/null); echo end",
		"cleanup() { false; echo cleaned; }; trap cleanup EXIT; exit 0",
		"set -x; x=$(zcat | head -1); echo $x",
		"sleep 1000 & kill $!; wait; yes | sleep 1000 & p=$!; kill -9 $p; wait $p || echo $?",
		"(sleep 1000 >/dev/null 2>&1 & kill $!); sleep 1000 & trap 'kill $(jobs -p)' EXIT",
		"cat & wait; echo a | { cat & wait; }; grep X /dev/null & wait $!; echo $?",
		"shopt -s lastpipe; trap 'echo exit' EXIT; echo a | read -r x; echo b | { read -r y; }; echo $x $y",
		"shopt -s extglob\ntouch a b; echo !(a)",
		"f() { zcat $F | head -1; g || return 3; }; g() ( exit 1 ); export -f f g; bash -c 'f; echo $?'; bash -uc \"$(declare -f f g); f; echo \\$?\"",
		// Syntax.
		"echo a |\n  cat # comment\necho \\\n  b;",
		"cat <<A | cat - <(echo c)\na $(echo b | cat) `echo d`\nA\ncat <<-'B' && echo d | cat\n\t$b\n\tB",
		"x=$(cat <<A\na\nA\n); echo $x $(cat <<B | cat\nb\nB\necho c\n) \"$(if cat <<C; then echo d; fi\nc\nC\n)\" $(cat <<D && echo e\nd\nD\n)",
		"while read -r x; do echo $x; done <<EOF | cat\na\nEOF\necho b",
		"f() { cat <<A | cat\na\nA\necho b; }; export -f f; bash -c f; echo $(f)",
		"if true; then echo a; fi | for i in 1; do cat; done | case a in a) cat;; esac",
		"[[ a ]] | ((0)) | declare x=1 | echo `echo é` \"`echo \\`echo a | cat\\` \\\"b\\\" \\$0 | cat`\"",
		"exec 3>&1; >&3 echo a | 2>/dev/null cat; exec 9>f; cat <<<a >&9; cat f; echo $(<f); x=$(<f); echo $x",
		"set -- a b; shift; eval 'g() { echo $1; }'; g $1 | cat; function h { echo h; }; h; i() (echo i) >&1; i",
		"time -p echo a | { cat; }; ! time false; ! ! echo b; coproc { echo c; read -r x; }; read -r x <&$COPROC; echo $x >&${COPROC[1]}; echo $x",
		"case a in a) echo a;& b) echo b & ;;& *) wait;; esac; echo $(echo c &) $( ) $(case a in a) echo d;; esac)",
		"echo a \\\n", `echo a\`, `echo a\\`, `echo a\ `, `echo a | cat #\`, "echo a\rb", "cat <<EOF\na", "cat <<EOF\na\n",
		"declare -A sizes=([s1.bam]=1); echo ${sizes[s1.bam]} \"${sizes[s1.bam]:-x}\" $((sizes[s1.bam] + 1))",
		"declare -A depths; depths[chr1:100]=1; depths[a b]+=2; depths[$(echo c).d]=3; echo ${depths[chr1:100]} ${#depths[a b]} ${depths[c.d]}",
		"n=$((echo y; echo x) | sort -u | wc -l); echo $n; ((echo a; echo b) | wc -l); ((echo c) )",
		"op=+ x=ff; echo $((1 $op 2)) $((16#$x)) $[1 + 2] $(( )); ((y = 1 $op 1)); let z=1 'w = 2' v=$y$op$y; echo $y $z $w $v",
		"if false; then echo ${a b} ${1x} $((a b)); a[1] b; fi; echo end",
		"f() { echo in; } && echo defined; f; true || g() { :; } && h() { i() (echo i) && i; } >&1 && h; j() { :; } | echo piped",
		"f() { cat; } <<A && f\na\nA",
		"a=1; x=$(echo \"$a\"#b $a#c\n); echo $x $(echo ${a}#d '#'#e) $(echo $(echo f)#g\n); list=(\"$a\"#h i\n); echo ${list[@]}",
		strings.Repeat("echo a;", 5000) + "echo $# \"$IFS\"",
		// Stages that pass.
		"zcat | head -1", "true | yes | head -1; echo $?", "yes > >(head -1); echo $?",
		"n=$(zcat | grep -c X); echo $n $?; n=$(grep -c X /dev/null); echo $n $?",
		"G='grep -c'; $G X /dev/null; \"${H:-/usr/bin/egrep}\" X /dev/null | command fgrep X; zegrep X $F; A=(grep -c); \"${A[@]}\" X <$F >out",
		"i=0; ((i++)); f() { ((0)); }; f; { [ -f x ] && echo a; } >out; while read -r x; do [ $x = a ] && echo; done <<<b",
		"(exec grep -c X /dev/null; echo no); echo $?; trap 'echo no' EXIT; exec grep -c X /dev/null",
		"while :; do grep -q X /dev/null; echo y; done | head -1; head -1 <(while :; do ((0)); printf 'y\n'; done)",
		"set -euo pipefail; zcat | head -1", "set -e; zcat | { grep X; } | wc -l",
		// Stages that the command tests.
		"[ -f x ] && echo a", "! true", "false || echo $?; until true | false; do break; done; x=$(false) || echo $?",
		"f() { false; }; f || echo a; g() { f; }; if g; then :; fi; ! true | g; h() { test -f x; return $?; }; h || echo b",
		"f() { [ -f x ] || return 3; echo no; }; f || echo $?; x=$(f) || echo $?; (exit 4) || echo $?; { true; false; } || echo c",
		"die() { exit 5; }; trap : EXIT; (die) || echo $?; if x=$(exec false); then :; fi; (: ${x:?}) || echo $?; { :; } <missing || echo d",
		"set -o pipefail; grep X /dev/null | true || echo $?; { false || true; } | true; f() { yes | head -1; }; f || echo $?",
		"set +e; false | true; sh -c 'exit 5'; echo $? $(false) $(exit 1); f() { false; return 2; }; f; false",
		"(set +o errexit; false; echo a); f() { set -u +xe; }; f; false",
	}, func(t *testing.T, text string) { requireSameAsBash(t, text, largeInput) })
}

func TestSyntaxThatOnlyBashAcceptsIsRepaired(t *testing.T) {
	runEach(t, []string{
		"x=`[[ x =~ y ]]` || echo $? \"`echo a; [[ ( a ) ]]`\" `echo b]]` ']]`'",
		"time ! false; echo $?; time -p ! echo a | { cat; }; echo $? 'time ! a'; ! time ! true; echo $?",
		"!\t! echo a; ! ! ! true; echo $?; ! ! (exit 3) || echo $?", "true && !\necho $?; ! !; echo $?; time !; echo $?",
		"time \\\n ! true; echo $?", "! # comment\necho $?",
		"time -- echo a 'time -- b'; time -p -- x=1 printenv x | cat; time \\\n-- echo time -- c; time -->f echo d; cat f; time --; time --",
		"time --\\\n echo a; time --\\\nb || echo $?",
		"time -p -- ! false; echo $?; ! time -- true; echo $?; time -- time -- echo a; time --a || echo $?",
		"time -- { echo a; }; time -- (echo b); time -- for i in 1; do echo $i; done; time -- [[ a < b ]]",
		"echo $(time -- echo a) `time -- echo b`; time -- echo c & wait; if time -- false; then echo d; fi",
		"echo `echo \\`[[ a ]]\\` b`", "echo `x=\\`echo a; [[ a = b ]]\\` || echo $x ']]'`",
	}, func(t *testing.T, text string) { requireSameAsBash(t, text, smallInput) })
}

func TestFailingCommands(t *testing.T) {
	type testCase struct{ command, expected string }
	const truncated = "zcat (stage 1 of 2) exited with status 1"
	runEach(t, []testCase{
		{"if zcat | grep -q X; then echo found; else echo absent; fi", truncated},
		{"n=$(zcat | grep -c X)", truncated},
		{"zcat | grep -c X || true", truncated},
		{"echo $(( $(zcat | wc -l) / 4 ))", truncated},
		{"declare -A a; echo ${a[x.$(zcat | wc -l)]}", truncated},
		{"paste <(zcat $F)", "zcat exited with status 1"},
		{"cat > >(zcat >/dev/null)", "zcat exited with status 1"},
		{"zcat $F >out &", "zcat exited with status 1"},
		{"zcat $F >out & kill -0 $$; wait", "zcat exited with status 1"},
		{"zcat $F | wc -l & kill -0 $$; wait", "zcat exited with status 1"},
		{"cat <<EOF\n`zcat | wc -l`\nEOF", truncated},
		{"f() { local n=$(zcat); }; f || true", "zcat exited with status 1"},
		{"f() { zcat >out; wc -l out; }; f || true", "zcat exited with status 1"},
		{"for i in 1 2; do zcat $F; done || true", "zcat exited with status 1"},
		{"zcat | { cat >/dev/null; (exit 3); }", truncated},
		{"set -e; zcat | wc -l | { cat; }", "zcat (stage 1 of 3) exited with status 1"},
		{"set -eo pipefail; zcat | wc -l; echo", truncated},
		{"set -o pipefail; set +o pipefail; { zcat; } | wc -l || true", "zcat exited with status 1"},
		{"set +e; set -e; echo $(zcat | wc -l)", truncated},
		{"(set +e); Z=zcat; $Z | wc -l", truncated},
		{"f() { false; }; f || true; f", "false exited with status 1"},
		{"f() { return 3; }; f; echo", "return exited with status 3"},
		{"f() { exit 3; }; echo $(f)", "subshell exited with status 3"},
		{"(trap 'echo cleaned' EXIT; exit 3); echo", "subshell exited with status 3"},
		{"echo $(exec sh -c 'exit 4')", "sh exited with status 4"},
		{"true && false; echo", "false exited with status 1"},
		{"[[ -f x ]]; echo", "[[ exited with status 1"},
		{"grep -E '(' /dev/null", "grep exited with status 2"},
		{"env cat grep", "env exited with status 1"},
		{"grep -c X <missing; echo", "grep exited with status 1"},
		{"true | grep X >missing/out", "grep (stage 2 of 2) exited with status 1"},
		{"f() { cat; }; f <missing", "f exited with status 1"},
		{"while read -r x; do :; done <missing; echo", "redirection exited with status 1"},
		{"(cat) <missing | cat", "redirection exited with status 1"},
		{"echo $(<missing)", "redirection exited with status 1"},
		{"x=$(<missing)", "redirection exited with status 1"},
		{"if false; then f() { :; }; fi; f", "f exited with status 127"},
		{"(kill -9 $BASHPID); echo", "subshell exited with status 137 (signal: killed)"},
		{"echo $((1 / 0))\necho", "command exited with status 1"},
		{"echo $(echo $((1 / 0)))", "subshell exited with status 1"},
		{"set -u; echo a | while read -r x; do echo $y; done | cat", "subshell exited with status"},
		{"set -e; n=$(grep -c X /dev/null); echo $n", "command exited with status 1"},
		{"set +e; exit 7", "command exited with status 7"},
		{"trap 'exit 5' EXIT; grep X /dev/null", "command exited with status 5"},
		{"eval 'false'", "eval exited with status 1"},
	}, func(t *testing.T, test testCase) {
		for _, input := range []testInput{truncatedSmallInput, truncatedLargeInput} {
			result, failure := runChecked(t, test.command, input)
			require.NotNil(t, failure, "%s\n%s", test.command, result.stderr)
			require.Contains(t, failure.String(), test.expected, "%s\n%s", test.command, result.stderr)
		}
	})
}

func TestTraceOmitsThePrelude(t *testing.T) {
	result, failure := runChecked(t, "set -x; x=$(yes | head -1); grep X /dev/null", smallInput)
	require.Nil(t, failure)
	require.Contains(t, result.stderr, "+ x=y")
	require.NotContains(t, result.stderr, "_mb_")
}
