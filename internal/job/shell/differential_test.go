package shell

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	differentialSeed  = flag.Uint64("shell.seed", 1, "first seed of the differential test")
	differentialCount = flag.Int("shell.commands", 150, "number of commands in the differential test")
)

// commandGenerator builds commands that succeed on an intact input. Plain bash is the oracle for their output. It is also the
// oracle for their result: a stage whose failure the command does not test gets UNTESTED, which there becomes a
// program that leaves a trace on stderr when zcat fails.
type commandGenerator struct {
	*rand.Rand
	functions []string
	// extraLeaves may stand wherever the command does not test a status.
	extraLeaves []string
}

// commandHeaders precede a command, and change the text that is inserted into it.
var commandHeaders = []string{
	"true; ", "true; ", ". /dev/null; ", "eval :\n", "trap 'echo exit $?' EXIT; ", "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT; ", "kill -0 $$; ", "set -u; ",
}

func (g *commandGenerator) generateCommand() string {
	body := g.generateList(1+g.IntN(3), false)
	return strings.Join(g.functions, "") + g.pick(commandHeaders...) + body
}

func listSeeds() (seeds []uint64) {
	for index := range *differentialCount {
		seeds = append(seeds, *differentialSeed+uint64(index))
	}
	return seeds
}

func (g *commandGenerator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// generatePipeline returns a pipeline whose status is tested or not. No stage's outcome depends on a race with SIGPIPE.
func (g *commandGenerator) generatePipeline(depth int, isTested bool) string {
	reader := "UNTESTED"
	if isTested {
		reader = "zcat"
	}
	if depth == 0 || g.IntN(5) == 0 {
		leaves := []string{
			"UNTESTED $F | wc -l", "UNTESTED $F | grep -c X", "UNTESTED <$F | grep -v GATTACA | tail -1", reader + " $F >/dev/null",
			"yes | head -1", "seq 100000 | grep -q 1", "grep -c X /dev/null", "((0))", "echo $?", "echo ${PIPESTATUS[@]}", "v=$?",
			"echo a | cat", "x=$(" + reader + " $F)", "cat <<<a | grep b", "echo `echo \\`echo $?\\` | cat`",
			// Without the redirection, bash 5.2 itself loses the next semicolon in a command substitution.
			"{ cat <<E\n$(UNTESTED $F | wc -l)\nE\n} 2>&2", "{ cat <<E | grep -c X\na\nE\n} 2>&2", "{ true | cat <<E\na\nE\n} 2>&2",
			"echo a | grep -c $F", "grep -c X <$(echo /dev/null)", "{ [ -f x ] && echo a; }", "{ echo a | grep -q $F && echo a; }",
		}
		if isTested {
			leaves = append(leaves, "false", "[ -f x ]", "[[ a ]]", "true | sh -c 'exit 3'", "(exit 4)")
		} else {
			leaves = append(leaves, g.extraLeaves...)
		}
		return g.pick(leaves...)
	}
	tail := func() string { return g.generateList(depth-1, isTested) }
	list := func() string { return g.generateList(depth-1, false) }
	condition := func() string { return g.generateList(depth-1, true) }
	switch g.IntN(20) {
	case 0:
		return "{ " + tail() + "; }" + g.pick("", " </dev/null", " 3>&1")
	case 1:
		return "( " + tail() + " )"
	case 2:
		return "if " + condition() + "; then " + tail() + "; else " + tail() + "; fi"
	case 3:
		return "for i in 1 2; do " + list() + "; done"
	case 4:
		return "while " + condition() + "; do " + list() + "; break; done"
	case 5:
		return "case a in a) " + tail() + ";; esac"
	case 6:
		return "x=$( " + tail() + " )"
	case 7:
		return `echo "$( ` + list() + ` )"`
	case 8:
		return "cat <( " + list() + " )"
	case 9:
		return "{ { " + list() + "; } & wait; }"
	case 10:
		return g.pick("{ "+list()+"; }", "( "+list()+" )") + " | cat"
	case 11:
		return "true | " + g.pick("{ "+tail()+"; }", "( "+tail()+" )")
	case 12:
		return "{ ! " + g.generatePipeline(depth-1, true) + "; }"
	case 13:
		return "echo $(( $( { " + list() + "; } | wc -l) + 1 ))"
	case 14:
		return "{ " + g.generatePipeline(depth-1, false) + " & wait; }"
	case 15:
		return "( trap 'echo trap $?' EXIT; " + tail() + " )"
	case 16:
		return "echo ${F:$( { " + list() + "; } | wc -l):2}"
	case 17:
		return "for ((n = $(" + g.pick("UNTESTED $F | grep -c X", "echo 0") + "); n < 1; n++)); do " + list() + "; done"
	}
	body := tail()
	name := fmt.Sprint("f", len(g.functions))
	g.functions = append(g.functions, name+"() "+g.pick("{ "+body+"; }", "( "+body+" )")+"\n")
	return g.pick(name, "true | "+name)
}

func (g *commandGenerator) generateList(depth int, isTested bool) string {
	last := g.generatePipeline(depth, isTested)
	switch g.IntN(4) {
	case 0:
		return g.generatePipeline(depth, false) + g.pick("; ", "\n", " # comment\n") + last
	case 1:
		operator := g.pick(" && ", " || ", " ||\n")
		return g.generatePipeline(depth, isTested || operator != " && ") + operator + last
	}
	return last
}

func TestGeneratedCommandsMatchBash(t *testing.T) {
	const failureTrace = "untested stage failed"
	runEach(t, listSeeds(), func(t *testing.T, seed uint64) {
		g := &commandGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
		template := g.generateCommand()
		text := strings.ReplaceAll(template, "UNTESTED", "zcat")
		intact, truncated := smallInput, truncatedSmallInput
		if seed%3 == 0 {
			intact, truncated = largeInput, truncatedLargeInput
		}
		requireSameAsBash(t, text, intact)

		oracle := strings.ReplaceAll(template, "UNTESTED", `sh -c 'zcat "$@" || { echo `+failureTrace+` >&2; exit 1; }' sh`)
		if !strings.Contains(runBash(t, []string{"bash", "-c", oracle}, truncated).stderr, failureTrace) {
			requireSameAsBash(t, text, truncated)
			return
		}
		_, failure := runChecked(t, text, truncated)
		require.NotNil(t, failure, text)
		require.Equal(t, "zcat", failure.Program, text)
		require.Equal(t, 1, failure.Status, text)
	})
}

// A task must fail if plain bash ends it through set -e or exit N, or reports a failed redirection or expansion. If it succeeds, it has bash's output.
func TestGeneratedCommandsFailWhereBashStops(t *testing.T) {
	const library = "echo 'imported() { false; echo imported; }' >library; . ./library; "
	runEach(t, listSeeds(), func(t *testing.T, seed uint64) {
		g := &commandGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), extraLeaves: []string{
			"exit 3", "grep X <$(echo absent)", "echo a | grep a >absent/$F", "echo a | grep $((1 / 0))", "echo $((1 / 0))",
		}}
		header := g.pick("", "set -e; ", "set -e; shopt -s inherit_errexit; ", "set -eu; ")
		if g.IntN(2) == 0 {
			header, g.extraLeaves = header+library, append(g.extraLeaves, "imported", "imported | cat", "x=$(imported)")
		}
		text := header + g.generateCommand() + "; echo completed"
		expected := runBash(t, []string{"bash", "-c", text}, smallInput)
		if actual, failure := runChecked(t, text, smallInput); failure == nil {
			require.Contains(t, expected.stdout, "completed", text)
			require.NotRegexp(t, "No such file|division by 0", expected.stderr, text)
			require.Equal(t, expected.stdout, actual.stdout, text)
		}
	})
}

// Bash gives a background job /dev/null as stdin, except in some contexts, which the inserted text must not change.
func TestBackgroundJobsGetTheSameStdin(t *testing.T) {
	var commands []string
	for _, job := range []string{
		"wc -c", "cat | wc -c", "{ cat; } | wc -c", "! cat | wc -c", "time -p cat | wc -c", "true && cat | wc -c", "{ wc -c; }", "(wc -c)", "wc -c <&0",
		"{ wc -c & wait; }", "{ wc -c & wait; } | cat", "(wc -c & wait) <$F", "r", "r | cat", "n=$(wc -c >&2) 2>&1",
	} {
		for _, context := range []string{
			"JOB", "kill -0 $$; JOB", "{ JOB; } <$F", "( JOB )", "( JOB ) <$F", "( JOB ) 3>&1", "cat | { JOB; }", "cat | ( JOB )", "cat | ( JOB ) 3>&1", "( JOB ) | cat",
			"{ ( JOB ); } <$F", "echo $(JOB)", "cat <(JOB)", "f() { JOB; }; f <$F", "f() { JOB; }; cat | f", "f() ( JOB ) <$F; f", "f() ( JOB ); cat | f",
			"for i in 1; do JOB; done <$F", "cat | if true; then JOB; fi", "exec <$F; JOB", "cat | eval 'JOB'", "cat | echo $(JOB)", "true | true; JOB",
		} {
			commands = append(commands, "r() { wc -c; }; exec 2>/dev/null; "+strings.Replace(context, "JOB", job+" & wait", 1))
		}
	}
	runEach(t, commands, func(t *testing.T, text string) { requireSameAsBash(t, text, smallInput) })
}
