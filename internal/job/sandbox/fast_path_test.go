package sandbox

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// A command that ends in parentProbe prints runnerAsParent if it ran without bash.
const parentProbe, runnerAsParent = "\ngrep PPid /proc/self/status | cat", "PPid:\t1\n"

// emptyInputGuard ends a command at once on an empty input. That run makes the interpreter due, however much CPU time the command takes in bash.
const emptyInputGuard = `[ -s "$MOBULA_INPUT_FILE" ] || exit 0` + "\n"

// startsBash reports whether bash runs command once the sandbox knows it. On a busy machine a try can exceed
// maxSequentialDuration, so there are enough runs for the back-off after three of those.
func (s testSandbox) startsBash(command string, input []byte) bool {
	command = emptyInputGuard + command + parentProbe
	for range 700 {
		s.requireOutput(command, "")
		if stdout, _ := s.runTask(newTask(command, input)); strings.HasSuffix(stdout, runnerAsParent) {
			return false
		}
	}
	return true
}

func TestCommonIdiomsRunWithoutBash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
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
		`zcat | sed -n 2~4p | head -20 | while IFS= read -r line; do if [[ $line == A* || $line =~ ^C+G ]]; then echo "${line:0:4} ${#line} ${line//T/U}"; fi; done`,
		`count() { local motif=$1; zcat "$MOBULA_INPUT_FILE" | grep -c "$motif"; }; MOTIFS=(AAAA CCCC); for m in "${MOTIFS[@]}"; do echo "$m $(count $m)"; done`,
		`paste <(zcat "$MOBULA_INPUT_FILE" | wc -l) <(md5sum <"$MOBULA_INPUT_FILE"); wc -l <(echo a) <(seq 30000)`,
		`n=0; while read -r first _; do ((n++)); done < <(zcat); for ((k = 0; k < 3; k++)); do printf '%05d %-3s|\n' $((n * k)) $k; done`,
		`zcat >reads; [ -s reads ] && grep -c AAAA reads >>/tmp/counts; read -r n </tmp/counts; case $n in 0) echo none >&2;; *) cat <<<"$n";; esac`,
		`export MOTIF=AAAA; zcat | awk '$0 ~ ENVIRON["MOTIF"]' | wc -l`,
		`bash -c 'echo "$0 $#"; zcat | wc -l'`, `bash count.sh "$MOBULA_INPUT_FILE"`, `./count.sh "$MOBULA_INPUT_FILE" | tr a-z A-Z`,
	} {
		s := f.newSandbox(Spec{Assets: []File{{Name: "count.sh", Data: []byte(benchmarkScript)}}, keepsPriority: true})
		require.False(t, s.startsBash(command, intact), command)
		for _, input := range [][]byte{intact, intact, intact, compressBytes(nil), intact[:len(intact)/2], []byte("plain\n")} {
			s.requireSameAsNewProcesses(command, "two words*.gz", input)
			s.requireSameAsNewProcesses(command, "input.gz", input)
		}
		s.Close()
	}
}

func TestInterpreterLeavesOrphansToBash(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for range 4 {
		s.requireOutput(`mkfifo channel; setsid -f cat channel; cp /etc/hosts channel; :`, generatedFiles["/etc/hosts"])
	}
}

func TestProgramThatTheTaskCreatesIsNeverReused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, command := range []string{`cp "$(cat)" /tmp/program; /tmp/program /etc/hosts | head -c 9`, `ln -s "$(cat)" program; ./program /etc/hosts | head -c 9`} {
		s := f.newSandbox(Spec{})
		// Every fast path gets several tries, and the program alternates.
		for index := range 40 {
			program, expected := "cat", "127.0.0.1"
			if index%2 == 1 {
				program, expected = "basename", "hosts\n"
			}
			s.requireTaskOutput(newTask(command, []byte(findProgram(systemPathValue, program))), expected)
		}
	}
}

func TestFastPathsTakeTheBranchesOfBash(t *testing.T) {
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
		for range 5 {
			s.requireSameAsNewProcesses(command, "input.gz", input)
		}
		s.compareInterpreterWithBash(command, input)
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

// The parser reads these differently from bash, or bash evaluates them in another process.
func TestInterpreterFollowsBashAndNotTheParser(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for command, expected := range map[string]string{
		`[[ a == b && a == a && a == a || a == a ]] && echo true`: "true\n",
		`[[ a == b && ! a == a || a == a ]] && echo true`:         "true\n",
		`f() { echo called; } && echo defined; f`:                 "defined\ncalled\n",
		"x=$(echo 'a'#b\n); echo $x":                              "a#b\n",
		`s=ab n=0; cat <<<${s:n++:1}; echo $n`:                    "a\n0\n",
		"s=(a b) n=0; cat <<E\n${s[n++]}\nE\necho $n":             "a\n0\n",
	} {
		s := f.newSandbox(Spec{Assets: []File{{Name: "script.sh", Data: []byte(command)}}})
		for range 3 {
			s.requireOutput(command, expected)
			s.requireOutput("bash script.sh", expected)
		}
		s.Close()
	}
}

func TestInterpreterKeepsTheLimitsOfBash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	input := compressBytes(bytes.Repeat(generateReads(1, 15), 1000))
	for _, command := range []string{
		// The interpreter would hold each level's output in memory, where bash streams it.
		`f() { if (($1 > 0)); then zcat "$MOBULA_INPUT_FILE" | { f $(($1 - 1)); wc -l; }; fi; }; f 3`,
		`f() { if (($1 > 0)); then { zcat "$MOBULA_INPUT_FILE"; f $(($1 - 1)) >&2; } | wc -l; fi; }; f 3 2>&1`,
		// The kernel refuses an argument or a variable of this size.
		`zcat "$MOBULA_INPUT_FILE" | grep -cF "$(zcat "$MOBULA_INPUT_FILE" | head -3000 | tr -d '\n')"`,
		`export TEXT=$(zcat | head -3000); wc -l <"$MOBULA_INPUT_FILE"`,
	} {
		s := f.newSandbox(Spec{Limits: Limits{MemoryBytes: 32 << 20}})
		require.False(t, s.compareInterpreterWithBash(command, input), command)
		s.Close()
	}
}
