package sandbox

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/shell"
)

// forceBash adds a statement, which makes the command too complex for direct execution.
func forceBash(command string) string { return ":; " + command }

func TestStagesAreEvaluatedSeparately(t *testing.T) {
	t.Parallel()
	reads := generateReads(1, 20_000)
	whole := compressBytes(reads)
	truncated := whole[:len(whole)/2]
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for _, test := range []struct {
		command  string
		input    []byte
		stdout   string
		exitCode int
		message  string
	}{
		{command: "zcat | wc -l", input: whole, stdout: "20000\n"},
		{command: "zcat | wc -l", input: truncated, exitCode: 1, message: "zcat (stage 1 of 2)"},
		{command: "zcat | head -1", input: whole, stdout: string(reads[:61])},
		{command: "zcat | grep -q A", input: whole},
		{command: "zcat | grep -c X", input: whole, stdout: "0\n"},
		{command: "zcat | grep X", input: truncated, exitCode: 1, message: "zcat (stage 1 of 2)"},
		{command: "grep X | /usr/bin/egrep Y | fgrep Z | wc -l", input: reads, stdout: "0\n"},
		{command: "zgrep -c X", input: whole, stdout: "0\n"},
		{command: "grep -E '('", exitCode: 2, message: "grep exited with status 2"},
		{command: "cat | missing | cat", exitCode: 127, message: "missing (stage 2 of 3)"},
		{command: "sh -c 'exit 3' | sh -c 'exit 4'", exitCode: 3, message: "sh (stage 1 of 2)"},
		{command: "cat | perl -e 'kill PIPE => $$'"},
		{command: "bash -eo pipefail -c 'yes | head -1; echo no'", exitCode: 141, message: "bash exited"},
		{command: "bash -eo pipefail -c 'yes | head -1; echo no' | sort", exitCode: 141, message: "bash (stage 1 of 2)"},
		{command: "bash -eo pipefail -c 'yes | head -1; echo no' | awk 1", exitCode: 141, message: "bash (stage 1 of 2)"},
		{command: "bash -c 'yes; exit' | cat | head -1", stdout: "y\n"},
		{command: "mkfifo p; bash -c yes >p & head -1 p; { bash -c yes; } | head -1; bash -c yes | head -1", stdout: "y\ny\ny\n"},
		{command: "cat | zegrep X | /usr/bin/zfgrep Y", input: whole},
		{command: "sh -c 'kill -SEGV $$' | cat", exitCode: 139, message: "segmentation fault"},
		{command: "env cat grep", exitCode: 1, message: "env"},

		{command: "grep X; grep Y\necho done", stdout: "done\n"},
		{command: "if zcat | grep -q A; then echo found; fi", input: whole, stdout: "found\n"},
		{command: "if zcat | grep -q X; then echo no; fi", input: truncated, exitCode: 1, message: "zcat (stage 1 of 2)"},
		{command: "gzip -t || echo damaged", input: truncated, stdout: "damaged\n"},
		{command: "paste <(zcat \"$MOBULA_INPUT_FILE\") >/dev/null", input: truncated, exitCode: 1, message: "zcat"},
		{command: "x=$(false; true); sleep 1000", exitCode: 1, message: "false"},
		{command: "{ sleep 0.01; false; } &", exitCode: 1, message: "false"},
		{command: "grep X && echo found"},
		{command: "sh -c 'while kill -0 $0; do :; done; exit 3' $$ &", exitCode: 3, message: "sh"},
		{command: "exit 7", exitCode: 7},
		{command: "cat |", exitCode: 2, message: "syntax error"},
	} {
		for _, command := range []string{test.command, forceBash(test.command)} {
			stdout, failure := s.runTask(newTask(command, test.input))
			if test.exitCode == 0 {
				require.Nil(t, failure, command)
			} else {
				require.NotNil(t, failure, command)
				require.Equal(t, api.NonZeroExit, failure.Code, command)
				require.Equal(t, test.exitCode, failure.ExitCode, "%s: %+v", command, failure)
				require.Contains(t, failure.Message, test.message, command)
				require.NotContains(t, stdout, "no", command)
			}
			if test.exitCode == 0 || test.stdout != "" {
				require.Equal(t, test.stdout, stdout, command)
			}
		}
	}
}

// A command is interpreted once it has succeeded, so each of these first runs on an intact input.
func TestInterpreterAppliesTheSuccessRule(t *testing.T) {
	t.Parallel()
	intact := compressBytes([]byte("1\n"))
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for command, invalid := range map[string][]byte{
		"zcat >f && wc -l <f":                    intact[:len(intact)-4],
		"f() { zcat | xargs seq; }; f && true":   compressBytes([]byte("x\n")),
		"p=$(zcat); grep -c \"$p\" <<<1 || true": compressBytes([]byte("[\n")),
	} {
		s.requireTaskOutput(newTask(command, intact), "1\n")
		_, failure := s.runTask(newTask(command, invalid))
		require.NotNil(t, failure, command)
	}
}

// The stages of the differential test. Each reads all of its input or is
// first in its pipeline, so that no outcome depends on a race with SIGPIPE.
var (
	differentialSources = []string{
		"cat", "zcat", "zcat -f", "gunzip -c", "zcat --version", "head -c 300", `cat "$MOBULA_INPUT_FILE" -`, "wc -c $MOBULA_INPUT_FILE",
		`wc -l < "${MOBULA_INPUT_FILE}"`, "wc -l <$MOBULA_INPUT_FILE", "cat </dev/null", "ls /proc/self/fd", "ls -A . /tmp /input/",
		"printenv PWD SHLVL _ LC_ALL MOBULA_INPUT", "LC_ALL=POSIX TZ='A B' printenv LC_ALL TZ", "sh -c 'env | sort; umask; ulimit -n'",
		"grep -E '^Sig(Ign|Blk)|^Cap' /proc/self/status", "ls missing 2>&1", "ls . missing 2>&1 >/dev/null", "ls missing &>/dev/null",
		"/usr/bin/printf '<%s>' WORD WORD WORD", "./script WORD", "./no-interpreter WORD", "./bad-interpreter",
	}
	differentialFilters = []string{
		"grep -c ACGTA", "grep NONE", `egrep "A{4}|\$\\"`, "fgrep -v GG", "wc -l", "sort", "LC_ALL=C sort -r 2>/dev/null", "tr A-Z a-z",
		`awk '{n += length($0)} END {print n}'`, `awk -v name="$MOBULA_JOB_ID" "END {print name, NR, \"\$\"}"`,
		"cat >&2", "cat >/dev/null", "sh -c 'cat; exit 1'", "sh -c 'cat; echo warning >&2; exit 3'", `sed s/A/\\n/`,
	}
	differentialWordParts = []string{
		"a", "''", `""`, `\ `, `\\`, `\$`, `'$x \'`, `"a b"`, `"\a\$\"\\"`, "\"\\`\"", "$MOBULA_INPUT", "${MOBULA_JOB_ID}", `"$MOBULA_INPUT"`,
		`"${MOBULA_INPUT_FILE}.bai"`, "=", "%", "é", "!", "]", "}", `'*'`, `\*`, "*", "{a,b}", "~", `$'\t'`, `"$"`, "a#", "'\n'", "\\\n",
	}
	differentialNames = []string{"plain.gz", "two words", "*", "$(touch x)", "-n", "a'b\"c", "\xff\n", `back\slash`, "{a,b}", "[s]cript"}
)

func generateCommand(random *rand.Rand) string {
	pick := func(choices []string) string { return choices[random.IntN(len(choices))] }
	command := pick(differentialSources)
	if random.IntN(3) == 0 {
		command = "/usr/bin/printf '<%s>' WORD WORD"
	}
	for strings.Contains(command, "WORD") {
		command = strings.Replace(command, "WORD", pick(differentialWordParts)+pick(differentialWordParts), 1)
	}
	for range random.IntN(3) {
		command += " | " + pick(differentialFilters)
	}
	return command
}

func TestDirectExecutionMatchesBash(t *testing.T) {
	t.Parallel()
	const seed, caseCount = 20270108, 300
	random := rand.New(rand.NewPCG(seed, 0))
	reads := generateReads(seed, 200)
	inputs := [][]byte{nil, reads, compressBytes(reads), compressBytes(reads)[:1000]}
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: []File{
		{Name: "script", Data: []byte("#!/bin/sh\necho \"$0\" $# \"$@\"\n")},
		{Name: "no-interpreter", Data: []byte("echo $# \"$@\"\n")},
		{Name: "bad-interpreter", Data: []byte("#!/missing\n")},
	}})
	directCount := 0
	for range caseCount {
		name := differentialNames[random.IntN(len(differentialNames))]
		task := Task{Command: generateCommand(random), Input: &File{Name: name, Data: inputs[random.IntN(len(inputs))]}, InputURL: "s3://runs/" + name}
		description := fmt.Sprintf("command %q, name %q", task.Command, name)
		command, err := shell.Parse(task.Command)
		require.NoError(t, err, description)
		if interpreter.ExpandPipeline(command, interpreter.Variables{InputFile: name, Input: name, Environment: map[string]string{taskenv.JobIDVariable: "job"}}, interpreter.Channels{{}, {}, {}}) != nil {
			directCount++
		}
		stdout, failure := s.runTask(task)
		task.Command = forceBash(task.Command)
		expectedStdout, expectedFailure := s.runTask(task)
		require.Equal(t, expectedStdout, stdout, description)
		if failure != nil && expectedFailure != nil {
			// Stages write to stderr concurrently.
			require.ElementsMatch(t, []byte(expectedFailure.Stderr), []byte(failure.Stderr), description)
			failure.Stderr = expectedFailure.Stderr
		}
		require.Equal(t, expectedFailure, failure, description)
	}
	require.Greater(t, directCount, caseCount/2)
}

func TestSimplePipelineRunsWithoutShell(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requireOutput("cat | grep PPid /proc/self/status", "PPid:\t1\n")
}

func TestJobIsCheckedWheneverItEnds(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for _, command := range []string{
		`mkfifo p; sh -c 'cat p; exit 3' & eval "trap ': >p; while kill -0 $!; do :; done' EXIT"`,
		"sh -c 'exit 3' & kill -0 $$", "(sh -c 'exit 3' & kill -0 $$); :", "sh -c 'exit 3' & kill -0 $$; disown; exit 0",
	} {
		s.requireFailure(command, api.NonZeroExit, "sh exited with status 3")
	}
}

func TestRunMarkerIgnoresTheUmask(t *testing.T) {
	t.Parallel()
	newFixture(t, Config{}).newSandbox(Spec{}).requireOutput("umask 777; for p in a b a b; do grep -c $p <<<a$((0)); done", "1\n0\n1\n0\n")
}

func TestBuiltinNeedsNoRunMarker(t *testing.T) {
	t.Parallel()
	// Without forks in between, the two subshells have adjacent process IDs, unless a thread of the runner takes one.
	const command = `rows=(a) c=echo; first=$(echo $BASHPID); for n in {1..100}; do read -r row <<<"${rows[0]}" && $c >>log; done; echo $(($(echo $BASHPID) - first < 100))`
	newFixture(t, Config{}).newSandbox(Spec{}).requireOutput(command, "1\n")
}

func TestRunMarkersAreRemoved(t *testing.T) {
	t.Parallel()
	const command = "f() { grep -c $1 <<<a$((0)); :; }; export -f f; echo $(f a) $(f b) $(bash -c 'f a') $(grep -c a <<<a$((0))); ls -A /dev/shm"
	newFixture(t, Config{}).newSandbox(Spec{}).requireOutput(command, "1 0 1 1\n")
}

func TestScriptThatEndsInHeadPasses(t *testing.T) {
	t.Parallel()
	const header = "#!/bin/bash\nset -euo pipefail\n"
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: []File{
		{Name: "complete.sh", Data: []byte(header + "REF_PATH=:\necho complete.sh >&2\ncount=$(seq 2 | wc -l)\nyes | head -$count\n")},
		{Name: "stopped.sh", Data: []byte(header + "yes | head -1\nyes | head -1\n")},
	}})
	for _, suffix := range []string{"", " | awk 1", " >f; cat f"} {
		for _, command := range []string{"./complete.sh", "timeout 100 bash complete.sh a", "bash -o pipefail -c 'yes | head -2'"} {
			s.requireOutput(command+suffix, "y\ny\n")
		}
	}
	for _, command := range []string{
		"./stopped.sh", "bash stopped.sh complete.sh", "bash -e -c './stopped.sh; yes | head -1'", "bash -e -c '. stopped.sh; yes | head -1'",
		"bash -eo pipefail -c 'for n in 1 2; do yes | head -1; done'", "bash -eo pipefail -c 'yes | head -1 && echo end'",
		"bash -e -c 'yes > >(head -1); yes | head -1'", "bash -o pipefail -c 'seq 1000000 | tee f | head -1'", "mkdir d; cp stopped.sh d/complete.sh; cd d; ./complete.sh",
	} {
		s.requireFailure(command, api.NonZeroExit, "status 141")
	}
}

// newStoppedScriptSandbox has a script that its own pipefail stops, as tools/stopped.
func newStoppedScriptSandbox(t *testing.T) testSandbox {
	script := []byte("#!/bin/bash\nset -eo pipefail\nyes | head -1\necho end\n")
	return newFixture(t, Config{}).newSandbox(Spec{Assets: []File{{Name: "tools/stopped", Data: script}}})
}

func TestStoppedScriptFailsHoweverItIsCalled(t *testing.T) {
	t.Parallel()
	s := newStoppedScriptSandbox(t)
	for _, command := range []string{
		"tools/stopped", "/work/tools/stopped", "~/tools/stopped", "S=tools/stopped; $S", "S=tools/stopped; f() { :; }; $S | awk 1", "$(echo tools/stopped) | awk 1",
		"eval tools/stopped", "flock lock tools/stopped", "bash -e -c 'tools/stopped; true | cat'", "bash -e -c 'command bash tools/stopped; true | cat'",
		"bash -e -c 'PATH=tools:$PATH; stopped; true | cat'", "tools/stopped >&1", "tools/stopped >&2", "tools/stopped 3>f >&3", "{ tools/stopped 2>&1 >&3 | cat; } 3>&1",
		"out=/dev/stdout; tools/stopped >$out", "tools/stopped > >(tee log) 2> >(cat >&2)", "tools/stopped >f & kill -0 $$; wait $!",
		"PATH=tools:$PATH; stopped", "tools/stopped > >(awk 1)", "mkfifo p; cat p & tools/stopped >p", "tail -n +2 tools/stopped >plain; chmod +x plain; ./plain",
		`perl -e 'exit(system("tools/stopped") >> 8)'`, "tools/stopped >f 2> >(true)",
		`bash -eo pipefail -c 'bash -o pipefail -c "yes | head -1" | sort; yes | head -1'`,
	} {
		s.requireFailure(command, api.NonZeroExit, "status 141")
	}
	for _, command := range []string{
		"Y=yes; $Y | head -1", "$(echo yes) | head -1", "sh -c yes > >(head -1)", "exec 3> >(head -1); sh -c yes >&3", "exec 3> >(head -1); sh -c yes >/dev/fd/3",
		"{ sh -c yes > >(cat); } | head -1", "{ sh -c yes & kill -0 $$; wait; } | head -1", "mkfifo p; sh -c yes >p & kill -0 $$; head -1 p; wait",
		"set -o pipefail; f() { yes | head -1; }; F=f; $F", "set -o pipefail; eval 'yes | head -1'",
		"{ tools/stopped || [ $? = 141 ]; } | sort", "set +e; tools/stopped", "tools/stopped | head -1", "trap tools/stopped EXIT",
	} {
		s.requireOutput(command, "y\n")
	}
}

func TestReaderSeesTheClosedStdoutOfAScript(t *testing.T) {
	t.Parallel()
	newFixture(t, Config{}).newSandbox(Spec{}).requireOutput(`mkfifo f; bash -c 'echo a; exec >&-; read <f' | { cat; echo >f; }`, "a\n")
}
