package shell

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// stateGrammar generates commands that change and print the shell's state. «NAME» stands for one of that rule's choices.
// No output depends on a race: every stage of a pipeline reads all its input, and every background job is awaited.
var stateGrammar = map[string][]string{
	"header": {
		"", "", "", "set +e; ", "set +e; ", "set -e; ", "set -u; ", "set -x; ", "set -a; ", "set -f; ", "set -C; ", "set -euo pipefail; ", "shopt -s lastpipe; ", "IFS=$' 12'; ",
		". /dev/null; ", "kill -0 $$; :; ", "trap 'echo exit $? $x' EXIT; ", "trap 'echo error $?' ERR; ", "set -E; trap 'echo error $?' ERR; ",
		"shopt -s expand_aliases\nalias cmp='x=alias; cmp'\n", "shopt -s nullglob extglob nocasematch\n", "shopt -s inherit_errexit\n", "set -o posix; ",
	},
	"builtin": {
		"shift", "shift 0", "getopts ab o", "set -- -b q r s", "set -f", "set +f", "set -o pipefail", "read -r x", "read -ra list", "mapfile -tn 1 list", "declare x=declared",
		"declare -i n=3", "typeset -a list", "export x=exported", "unset y", "let ++n", "printf -v x %s printed", "cd .", "umask 027", "shopt -s dotglob", "shopt -so noglob",
		"eval shift", "eval x=evaluated", ". ./library", "hash cat", "test -v 1", "declare -p n", "type -t cat", "echo a b", "true", ": last", "wait", "exec",
	},
	"predicate": {"shift 9", "test -f absent", "false", "let 0", "grep -c X /dev/null", "grep -c 1 lines", "cmp -s lines library", "command -v absent", "shopt -q failglob"},
	"call": {
		"«builtin»", "«builtin»", "command «builtin»", "builtin «builtin»", "$nothing «builtin»", "$launcher «builtin»", "y=prefix «builtin»", "$(echo) «builtin»",
		"update a b", "$function a b", "y=prefix $function", "$search X /dev/null", "grep -c $((n++)) lines", "$nothing", "cat /dev/null",
	},
	"redirection": {
		"", "", "", " 2>>log", " 2>>log", " <lines", " <<<w$((n++))", " 3>>${y:=log}", " < <(echo w)", " 2>/dev/null", " 3<lines", " <$(echo lines)", " {fd}<lines", " 2>&-",
	},
	"probe": {
		`echo "$? $# $* $x ${y-} $n ${o-} $OPTIND ${list[*]} ${fd-}"`, `echo "$? $_"`, `echo "$? $- ${FUNCNAME[*]-}"`, `echo $? $BASH_SUBSHELL "${BASH_REMATCH-}" "${REPLY-}"`, "«status»",
	},
	"status": {"echo $?", "echo $?", "echo $? ${PIPESTATUS[@]}"},
	"simple": {
		"«call»«redirection»", "«call»«redirection»", "«call»«redirection» && «probe»", "«call»«redirection» || «probe»", "«probe»", "«condition» && «probe»", "«condition» || «probe»",
		"x=$((n++))", "x=$(grep -c X lines)", "x=$(cat <<<$((n++)))", "x=$(<library)", "x=assigned«redirection»", "list+=(c)", "((n++))«redirection»", "! «condition»",
	},
	"condition": {
		"«predicate»«redirection»", "$nothing «predicate»«redirection»", "command «predicate»«redirection»", "«call»«redirection»", "[[ $x =~ [a-e]+ ]]«redirection»", "((n++ % 2))",
		"[[ $((n++)) -gt $nothing ]]«redirection»", `[[ "$n" -eq ${PIPESTATUS[1]-} || $(echo $?) -lt n++ ]]`, "(($(echo $?)))", "(($n))«redirection»", "let n++ 'n % 2'",
	},
	"list": {"«statement»", "«statement»; «probe»", "«statement»; «probe»", "«statement»\n«statement»"},
	"jump": {"break", "continue", "$nothing break", "command continue"},
	"return": {
		"return", "return 0", "return $?", "$nothing return 0", "builtin return", "local x=local; «simple»", "$nothing local x=local", "local -; set -f", "«condition» || return 1",
	},
	"statement": {
		"«simple»", "«simple»", "«simple»", "«simple»", "«simple»", "«compound»", "«compound»", "«compound»", "«compound» && «probe»", "«compound» || «probe»",
	},
	"compound": {
		"{ «list»; }«redirection»", "( «list» )«redirection»", "if «condition»; then «list»; else «probe»; fi«redirection»", "if «list»; then «probe»; fi",
		"for i in 1 2; do «list»; «jump»«redirection»; echo skipped; done", "while read -r line; do «list»; done <lines", "until «condition»; do «list»; break; done",
		"for (( NAME = $?; NAME < 2; NAME++)); do «list»; done«redirection»", "for (( NAME = $(echo 1); NAME--;)); do «list»; «jump»; done",
		"case $? in 0) «list»;& *) «probe»;; esac", "{ NAME() { «list»; «return»«redirection»; }; NAME -a b c«redirection»; }", "{ NAME() { «list»; }; $nothing NAME \"$@\"«redirection»; }",
		"x=$( «list» )", `echo "$( «list» )"`, "x=`«simple» `", "cat <( «list» )", "{ «list»; } | cat", "«call»«redirection» | cat", ": | «call»«redirection»", ": | { «list»; }",
		"{ «call»«redirection» & wait; }", "{ { «list»; } & wait \"$!\"; echo $?; }", "( trap 'echo trap $? $x' EXIT; «list» )", "( «list»; exit )", "( «list»; exec echo replaced«redirection» )",
		"( exec $nothing«redirection»; «list» )", "{ cat <<E\n$( «simple» )\nE\n} 2>&2", "echo $(( $( { «simple»; } | wc -l) ))", "{ time «call»«redirection»; }",
	},
}

var stateRulePattern = regexp.MustCompile(`«\w+»`)

// expandRules replaces each rule of text by one of its choices, and NAME by a new function's name.
func (g *commandGenerator) expandRules(text string, depth int) string {
	g.functions = append(g.functions, fmt.Sprint("f", len(g.functions)))
	text = strings.ReplaceAll(text, " NAME", " "+g.functions[len(g.functions)-1])
	return stateRulePattern.ReplaceAllStringFunc(text, func(rule string) string {
		if rule = strings.Trim(rule, "«»"); rule == "statement" && depth <= 0 {
			rule = "simple"
		}
		return g.expandRules(g.pick(stateGrammar[rule]...), depth-1)
	})
}

func TestGeneratedCommandsKeepTheShellState(t *testing.T) {
	const setup = `seq 2 >lines; echo 'x=sourced; declare n=5' >library; exec <lines; set -- -a -b c d e f g h; x=a n=0 list=(a b) nothing= launcher=command ` +
		`function=update search='grep -c'; update() { x="${FUNCNAME[*]} ${y-} $-"; set -f; }; `
	var successCount atomic.Int64
	t.Cleanup(func() { require.Greater(t, successCount.Load(), int64(*differentialCount/2)) })
	runEach(t, listSeeds(), func(t *testing.T, seed uint64) {
		g := &commandGenerator{Rand: rand.New(rand.NewPCG(seed, 2))}
		text := setup + g.expandRules("«header»«list»; «probe»; "+stateGrammar["probe"][0], 7)
		if err := Validate(text); err != nil {
			require.Regexp(t, "ERR trap|BASH_SUBSHELL", err.Error(), text)
		} else if actual, failure := runChecked(t, text, smallInput); failure == nil {
			successCount.Add(1)
			require.Equal(t, runBash(t, []string{"bash", "-c", text}, smallInput).stdout, actual.stdout, "seed %d: %q", seed, text[len(setup):])
		}
	})
}
