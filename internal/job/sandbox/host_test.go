package sandbox

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	interpretedSeed         = flag.Uint64("sandbox.seed", 0, "first seed of the interpreter's differential test")
	interpretedCommandCount = flag.Uint64("sandbox.commands", 60, "number of commands in the interpreter's differential test")
)

// compareInterpreterWithBash reports whether the interpreter ran the command.
func (s testSandbox) compareInterpreterWithBash(command string, input []byte) (isInterpreted bool) {
	s.Helper()
	command = emptyInputGuard + command + parentProbe
	getOutcome := func(input File) taskOutcome {
		outcome := s.getOutcome(Task{Command: command, Input: &input, InputURL: "s3://runs/sample.fq.gz"})
		isInterpreted = strings.HasSuffix(outcome.stdout, runnerAsParent)
		if outcome.stdout, _, _ = strings.Cut(outcome.stdout, "PPid"); outcome.failure != nil {
			// Bash goes on for a moment after a stage in a subshell has failed, so its stderr varies.
			outcome.failure.Stderr = ""
			return taskOutcome{failure: outcome.failure}
		}
		// Stages write to stderr concurrently.
		outcome.stderr = string(slices.Sorted(slices.Values([]byte(outcome.stderr))))
		return outcome
	}
	getOutcome(File{Name: "input"})
	expected := getOutcome(File{Name: "input", Path: s.writeBlob(input)})
	// The second run has persistent processes.
	for range 2 {
		require.Equal(s, expected, getOutcome(File{Name: "input", Data: input}), command)
	}
	return isInterpreted
}

// commandGrammar generates commands at the edge of what the interpreter accepts. «NAME» stands for one of that rule's choices. The
// choices after "" are rare, since they mostly need bash. No outcome depends on a race: every stage of a pipeline reads all its input.
var commandGrammar = map[string][]string{
	"word": {
		`1`, `0`, `12`, `-3`, `word`, `''`, `""`, `'a  b'`, `'a\tb'`, `'\\'`, `$'a\tb'`, `a~b`, `$a`, `"$a"`, `$b`, `"$b"`, `${b}x`, `""$b`, `x$a$b"$b"`, `=`, `$n`, `"é $n"`,
		`$?`, `$#`, `"$1"`, `$2`, `"$@"`, `$*`, `"$*"`, `"$0"`, `$unset`, `"${list[@]}"`, `${list[*]}`, `"${list[n % 3]}"`, `"${#list[@]}"`, `$list`, `$HOME`,
		`"${«name»«operator»}"`, `${«name»«operator»}`, `"${«name»«operator»}"`, `${#«name»}`, `$((«number»))`, `$( «list»)`, `"$( «list»)"`, "x`echo $b`",
		"", `-n`, `-e`, `-`, `'a\cb'`, `'\x41'`, `010`, `'*'`, `/e*`, `{a,b}`, `{1..3}`, `{3..1}`, `~`, `a=~`, `$((1/0))`, `$((08))`, `'%'`, `!`, `'('`, `]`, `$'\x01'`, `"a$@"`, `${list[-1]}`, `--`,
	},
	"name": {"a", "b", "c", "c", "c", "n", "MOBULA_INPUT", "1", "unset"},
	"operator": {
		`#«pattern»`, `##«pattern»`, `%«pattern»`, `%%«pattern»`, `/«pattern»/«operand»`, `//«pattern»/«operand»`, `//«pattern»`, `:-«operand»`, `-«operand»`, `^^`, `,,`,
		`:1`, `:2:3`, `: -2`, `:n:1`, `:1:-1`, `:0:0`, "", `:?`, `:+x`, `^`, `:99`, `:3:-9`, `/#a/x`, `/%z/x`, `:=x`,
	},
	"operand": {"", `x`, `x y`, `$n`, `$b`, `_`, "", `&`, `'x'`, `"$b"`, `~`, `\/`},
	"pattern": {`*`, `?`, `.`, `a`, `.*`, `*.`, `*_`, `[a-f]`, `[!a-z]*`, `[0-9]`, `*a*`, `"."`, `"*"`, `$n`, `"$b"`, `$a`, `«pattern»«pattern»`, "", `\.`, `'.'`, `[[:alpha:]]`, `[]a]`, `[z-a]`, `[a`, `$'\t'`},
	"number": {
		`n`, `$n`, `3`, `0`, `7`, `unset`, `${#b}`, `999999999999999999`, `(«number»)`, `- «number»`, `!«number»`, `n++`, `--n`, `(n += «number»)`, `(m = «number»)`,
		`«number» «binary» «number»`, `«number» «binary» «number»`, `«number»«binary»«number»`, "", `b`, `1 ? 2 : 3`, `2 ** 3`, `0x10`, `"1"`, `list[1]`, `n = 2, n`,
	},
	"binary": {"+", "-", "*", "/", "%", "<", "<=", "==", "!=", ">", ">=", "&&", "||"},
	"condition": {
		`«word» == «pattern»`, `$c != «pattern»`, `$c = *«pattern»*`, `-n «word»`, `-z «word»`, `$n -gt 3`, `«word»`, `-f file`, `-s file`, `! «condition»`, `( «condition» )`,
		`«condition» && «condition»`, `«condition» || «condition»`, `$c =~ ^[a-z]+_`, `$n =~ ^[0-9]+$`, `$c =~ \.gz$`, "", `a < b`, `n -eq 4`, `$c =~ (a|b)`, `-e /etc`,
	},
	"test": {
		`[ «word» = «word» ]`, `[ "$n" -lt «word» ]`, `[ -z «word» ]`, `[ ! -e file ]`, `[ «word» ]`, `test ! "$a" != "$b"`, `[[ «condition» ]]`, `[[ «condition» ]]`, `((«number»))`,
		`true`, `false`, `cmp -s file /dev/null`, `grep -c X`, `«read»`, `f «word»`, `x=$( «test»)`, `! «test»`, `{ «list»; }`, `( «test» )`, `echo a | grep -c b`,
	},
	"read": {
		`read a`, `read -r a b`, `IFS= read -r b`, `IFS=, read -r a b c`, `IFS=$'\t' read -r a b`, `IFS=, read -ra list`, `read -r -a list`, `IFS=' ' read -r _ a`, `IFS=, read -r a`,
		"", `IFS=', ' read a b`, `read`, `read -n 2 a`,
	},
	"filter": {`cat`, `wc -l`, `tr a-z A-Z`, `sed s/a/b/`, `sort`, `while «read»; do echo "<$a|$b|$c|${#list[@]}>"; done`, `{ «read»; cat; }`, `g`, `grep -c a`},
	"statement": {
		`echo «word» «word»`, `echo «word» «word»`, `echo -n «word»`, `echo -e «word» «word»`, `/usr/bin/printf '<%s>' «word» «word»`, `printf '<%s>' «word» «word»`,
		`printf '%-4s|%3s%%\n' «word» «word»`, `printf '%03d %d\t' $n «word»`, `a=«word»`, `b=«word» c=«word»`, `b+=«word»`, `list=(«word» «word»)`, `list+=(«word»)`,
		`export b`, `export X=«word»; printenv X b | cat`, `X=«word» printenv X`, `«test» && «statement»`, `«test» || «statement»`, `«test» || echo $?`, `«test»`,
		`if «test»; then «list»; fi`, `if «test»; then «list»; elif «test»; then :; else «list»; fi`, `for a in «word» «word»; do «list»; done`,
		`for ((k = 0; k < 2; k++)); do «list»; «test» && break; «test» || continue; echo end; done`, `until «test»; do «list»; break; done`,
		`case «word» in «pattern») «list»;; «pattern» | «pattern») echo second;; esac`, `{ «list»; }`, `( «list» )`, `f «word» «word»`, `f() { local a b=«word»; «list»; }`,
		`f() { «test» || return; «list»; return «status»; }`, `{ «list»; } | «filter»`, `cat | «filter» | «filter»`, `echo «word» | «filter»`, `«filter» <<<«word»`, `«filter» <file`,
		`«filter» < <( «list»)`, `paste <(echo «word») <(seq 2)`, `wc -c <(echo «word»)`, `{ «list»; } >output; cat output`, `echo «word» >>file`, `echo «word» >&2`,
		`{ «list»; } 2>&1`, `«filter» <"$MOBULA_INPUT_FILE"`, "{ cat <<E\n$a \"${b}\"\nE\n} 2>&2", "{ cat <<'E'\n$a\\t\nE\n} 2>&2", `«read» || :; echo "$a|$b"`, `head -n 1`, `wc -c`,
		`set -e`, `set -u`, `set -o pipefail`, `set +e`, "", `IFS=«word»`, `TZ=«word»`, `shift`, `exit «status»`, `return`, `break`, `local a`, `set -x`, `echo >missing/file`, `missing`,
	},
	"status": {"0", "0", "1", "3", "$?", "256"},
	"list":   {`«statement»`, `«statement»`, `«statement»; «list»`, "«statement»\n«statement»"},
}

var rulePattern = regexp.MustCompile(`«\w+»`)

func expandRule(random *rand.Rand, name string, depth int) string {
	choices := commandGrammar[name]
	if commonCount := 1 + slices.Index(choices[1:], ""); commonCount > 0 && random.IntN(15) > 0 {
		choices = choices[:commonCount]
	} else if commonCount > 0 {
		choices = choices[commonCount+1:]
	}
	choice := choices[random.IntN(len(choices))]
	for depth > 3 && (strings.Contains(choice, "«list»") || strings.Contains(choice, "«"+name+"»") || name == "statement" && strings.Contains(choice, "«test»")) {
		choice = commandGrammar[name][random.IntN(3)]
	}
	return rulePattern.ReplaceAllStringFunc(choice, func(rule string) string { return expandRule(random, strings.Trim(rule, "«»"), depth+1) })
}

func TestInterpreterEqualsBash(t *testing.T) {
	t.Parallel()
	const (
		preamble  = `a=''; b=' two  word'; c=sample_R1.fq.gz; n=4; list=(x 'y z' 3); f() { echo "$# $1"; }; g() { cat; }; echo 'one,two' >file` + "\n"
		input     = "a,b,\n  lead\ttab\t\ttwo  \n\na,,b,,\n,\nlast line"
		batchSize = 20
	)
	f, interpretedCount := newFixture(t, Config{DisableCgroups: true}), 0
	for first := *interpretedSeed; first < *interpretedSeed+*interpretedCommandCount; first += batchSize {
		var scripts []File
		for seed := first; seed < first+batchSize; seed++ {
			random := rand.New(rand.NewPCG(seed, 0))
			text := preamble + expandRule(random, "list", 0) + "\n" + `echo "$? $a $b $n"` + "\n"
			// A function that calls itself never ends.
			if body := text[len(preamble):]; !regexp.MustCompile(`(?s)f\(\).*\bf `).MatchString(body) {
				scripts = append(scripts, File{Name: fmt.Sprint(seed, ".sh"), Data: []byte(text)})
			}
		}
		s := f.newSandbox(Spec{Assets: scripts, keepsPriority: true})
		for _, script := range scripts {
			text := string(script.Data)
			// The comment shows the script in a failure's message.
			call := "bash " + script.Name + " first 'second word' || echo $? # " + strconv.Quote(text)
			if len(text)%2 == 0 {
				call = "bash -c '" + strings.ReplaceAll(text, "'", `'\''`) + "' name first || echo $?"
			}
			for _, command := range []string{text, call} {
				if s.compareInterpreterWithBash(command, []byte(input)) {
					interpretedCount++
				}
			}
		}
		s.Close()
	}
	t.Logf("%d commands and scripts ran without bash", interpretedCount)
	require.Positive(t, interpretedCount)
}

// The runner opens an interpreted command's files, and must give it none that the task could not open.
func TestInterpreterOpensOnlyTheTasksFiles(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: []File{{Name: "asset", Data: []byte("fixed\n")}}})
	for _, command := range []string{
		`wc -c </proc/1/environ`, `head -1 </proc/self/status`, `head -1 <../proc/self/status`, `ln -s /proc/self/status link; head -1 <link`,
		`echo text >/dev/stdout`, `echo text >/dev/fd/1`, `echo text >asset`, `echo text >>"$MOBULA_INPUT_FILE"`, `[ -e /proc/self/fd/5 ] || echo absent`,
		`mkfifo channel; echo text >channel | cat channel`,
	} {
		require.False(t, s.compareInterpreterWithBash(command, []byte("input\n")), command)
	}
}

func TestInterpreterKeepsNoState(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{Init: "echo original >shared", keepsPriority: true})
	const command = `echo "[$x]"; x=1; export Y=$Y.; printenv Y; echo a >>file; echo a >>/tmp/file; echo a >>shared; cat file /tmp/file shared`
	require.False(t, s.startsBash(command, []byte("input")))
	for range 4 {
		s.requireOutput(command, "[]\n.\na\na\noriginal\na\n")
	}
}
