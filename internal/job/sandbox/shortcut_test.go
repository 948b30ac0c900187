package sandbox

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

var interpretedCommandCount = flag.Int("sandbox.commands", 60, "number of commands in the interpreter's differential test")

// A command that ends in parentProbe prints runnerAsParent if it ran without bash.
const parentProbe, runnerAsParent = "\ngrep PPid /proc/self/status | cat", "PPid:\t1\n"

// startsBash reports whether bash runs command once the sandbox knows it.
func (s testSandbox) startsBash(command string, input []byte) bool {
	for range 50 {
		if stdout, _ := s.runTask(newTask(command+parentProbe, input)); strings.HasSuffix(stdout, runnerAsParent) {
			return false
		}
	}
	return true
}

func TestCommonIdiomsRunWithoutBash(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	intact := compressBytes(generateReads(1, 400))
	for _, command := range []string{
		`n=$(zcat | grep -c GATTACA); echo "$MOBULA_INPUT $n"`,
		`zcat | grep -c X || true`,
		`echo $(( $(zcat | wc -l) / 4 ))`,
		`if zcat | grep -q AAAA; then echo found; elif [ 1 = 2 ]; then :; else echo absent; fi`,
		`set -euo pipefail; name=${MOBULA_INPUT##*/}; printf '%s\t%d\n' "${name%.gz}" "$(zcat "$MOBULA_INPUT_FILE" | wc -c)"`,
		`n=$(zcat -f | grep -c AAAA); [ "$n" -gt 0 ] && echo -e "$(basename "$MOBULA_INPUT")\t$n"`,
		`zcat | wc -l; wc -c; zcat -f | wc -c; zcat -f <"$MOBULA_INPUT_FILE" | wc -c`,
		`for motif in AAAA CCCC; do grep -c $motif "$MOBULA_INPUT_FILE"; done`,
		`head -c 5 >/dev/null; cat | md5sum`,
	} {
		require.False(t, s.startsBash(command, intact), command)
		for _, input := range [][]byte{intact, intact, intact, compressBytes(nil), intact[:len(intact)/2], []byte("plain\n")} {
			s.requireSameAsNewProcesses(command, "two words*.gz", input)
			s.requireSameAsNewProcesses(command, "input.gz", input)
		}
	}
}

func TestInterpreterLeavesOrphansToBash(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for range 4 {
		s.requireOutput(`mkfifo channel; setsid -f cat channel; cp /etc/hosts channel; :`, generatedFiles["/etc/hosts"])
	}
}

// interpretedGenerator builds commands at the edge of what the interpreter accepts.
type interpretedGenerator struct{ *rand.Rand }

func (g interpretedGenerator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g interpretedGenerator) generateWord(depth int) string {
	if depth > 0 && g.IntN(4) == 0 {
		return fmt.Sprintf(g.pick(`$( %s)`, `"$( %s)"`, `x$( %s)`), g.generateList(depth-1))
	}
	if g.IntN(12) == 0 {
		return g.pick(`-n`, `-e`, `-`, `'a\cb'`, `'\x41'`, `010`, `-3`, `'*'`, `/e*`, `{a,b}`, `~`, `$?`, `$unset`, `$((1/0))`, `$((08))`, `$((a++))`, `'%'`, `!`, `'('`, `]`, `$HOME`)
	}
	return g.pick(`1`, `0`, `12`, `word`, `''`, `""`, `'a  b'`, `'a\tb'`, `'\\'`, `$a`, `"$a"`, `$b`, `"$b"`, `${b}x`, `""$b`, `"${b%d}"`, `=`, `$n`,
		`"${MOBULA_INPUT##*/}"`, `$((n * 3 - 7 % 4 / 2))`, `$(( ($n + 1) * 999999999999999999 ))`, `"é $n"`)
}

func (g interpretedGenerator) generateStatement(depth int) string {
	word := func() string { return g.generateWord(depth) }
	switch choice := g.IntN(14); {
	case choice < 3:
		return g.pick("echo ", "echo ", "echo -n ", "echo -e ") + word() + " " + word()
	case choice < 5:
		return g.pick("a", "b", "a", "b", "n", "IFS", "TZ") + "=" + word()
	case choice < 6:
		return "printf " + g.pick(`'%s|%s\n'`, `'%s\\%s'`, `'%d %s\t'`, `'%s\n'`, `'\%s%s'`) + " " + word() + " " + word()
	case choice < 7:
		return "[ " + g.pick("-n", "-z", word()+" "+g.pick("=", "!=", "-eq", "-lt", "-ge")) + " " + word() + " ]" + g.pick(" && echo yes", " || echo no", " || :", "")
	case choice < 8:
		return "/usr/bin/printf '<%s>' " + word() + " " + word()
	case choice < 9 && depth > 0:
		return "if " + g.generateList(depth-1) + "; then " + g.generateList(depth-1) + g.pick("", "; else echo other") + "; fi"
	case choice < 10 && depth > 0:
		return g.generateStatement(depth-1) + g.pick(" && ", " || ") + g.generateStatement(depth-1)
	case choice < 11 && depth > 0:
		return "for " + g.pick("a", "b") + " in " + word() + " " + word() + "; do " + g.generateList(depth-1) + "; done"
	case choice < 12 && depth > 0:
		return fmt.Sprintf(g.pick("{ %s; }", "( %s )", "! { %s; }", "! ( %s )", "! grep X | wc -l || { %s; }"), g.generateList(depth-1))
	}
	return g.pick("grep -c X", "grep -c A | cat", "head -n 1", "cat | wc -l", "wc -c", "cmp -s - /dev/null", "true", "printenv TZ | wc -c", "set -e", "set -o pipefail", "grep X | wc -l")
}

func (g interpretedGenerator) generateList(depth int) string {
	list := g.generateStatement(depth)
	for g.IntN(2) == 0 {
		list += g.pick("; ", "\n") + g.generateStatement(depth)
	}
	return list
}

func TestInterpreterEqualsBash(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	input, interpretedCount := generateReads(1, 5), 0
	for seed := range *interpretedCommandCount {
		command := "a=''; b=' two  word'; n=4; " + interpretedGenerator{rand.New(rand.NewPCG(uint64(seed), 0))}.generateList(2)
		getOutcome := func() taskOutcome {
			outcome := s.getOutcome(newTask(command+parentProbe, input))
			if strings.HasSuffix(outcome.stdout, runnerAsParent) {
				interpretedCount++
			}
			if outcome.stdout, _, _ = strings.Cut(outcome.stdout, "PPid"); outcome.failure != nil {
				outcome.failure.Stderr = "" // Bash goes on for a moment after a stage in a subshell has failed.
			}
			return outcome
		}
		// The first run is always by bash.
		expected := getOutcome()
		for range 2 {
			require.Equal(t, expected, getOutcome(), command)
		}
	}
	t.Logf("%d runs without bash", interpretedCount)
	require.Positive(t, interpretedCount)
}

func TestProgramThatTheTaskCreatesIsNeverReused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, command := range []string{`cp "$(cat)" /tmp/program; /tmp/program /etc/hosts | head -c 9`, `ln -s "$(cat)" program; ./program /etc/hosts | head -c 9`} {
		s := f.newSandbox(Spec{})
		// Every shortcut gets several tries, and the program alternates.
		for index := range 40 {
			program, expected := "cat", "127.0.0.1"
			if index%2 == 1 {
				program, expected = "basename", "hosts\n"
			}
			s.requireTaskOutput(newTask(command, []byte(findProgram(systemPathValue, program))), expected)
		}
	}
}

func TestShortcutsTakeTheBranchesOfBash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	// The text is several times a pipe's capacity, so a reader that stops at its first line always causes a SIGPIPE.
	input := compressBytes(bytes.Repeat(generateReads(1, 10), 1500))
	for _, command := range []string{
		`set -e; x=$(! true); echo reached`,
		`set -e; (! wc -c); echo reached`,
		`set -o pipefail; if zcat | grep -q A; then echo found; else echo absent; fi`,
		`set -eo pipefail; zcat | head -1; echo reached`,
		`set -eo pipefail; zcat | wc -c; echo reached`,
	} {
		s := f.newSandbox(Spec{})
		// The first run is always by bash.
		expected := s.getOutcome(newTask(command, input))
		for range 4 {
			require.Equal(t, expected, s.getOutcome(newTask(command, input)), command)
		}
		s.Close()
	}
}

func TestBackslashDoesNotContinueAComment(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for range 3 {
		s.requireOutput("echo a # comment \\\necho b #\\\necho '#' \\\nc", "a\nb\n# c\n")
		s.requireOutput("basename a # comment \\\nbasename b", "a\nb\n")
		s.requireOutput("if true; then echo a # comment \\\nfi", "a\n")
		s.requireFailure("echo a # comment \\\ncat missing | wc -l", api.NonZeroExit, "cat (stage 1 of 2)")
	}
}
