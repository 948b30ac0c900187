package sandbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// realBashPrefix keeps a command from the interpreter.
const realBashPrefix = "trap : EXIT; "

func (f *fixture) newRealBashSandbox() testSandbox {
	return f.newPersistentSandbox(Spec{
		keepsPriority: true, Assets: []File{{Name: "count.sh", Data: []byte(benchmarkScript)}},
	})
}

// warmUpBash runs command until all of programs are idle in the sandbox.
func (s testSandbox) warmUpBash(command string, input []byte, programs ...string) {
	s.Helper()
	var idle []string
	for range 100 {
		s.runTask(newTask(command, input))
		idle = s.listPersistentPrograms()
		if !slices.ContainsFunc(programs, func(name string) bool { return !slices.Contains(idle, name) }) {
			return
		}
	}
	require.Subset(s, idle, programs, command)
}

func TestForkedBashAndDelegatedProgramsEqualNewOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	intact := compressBytes(generateReads(1, 400))
	for command, programs := range map[string]string{
		`zcat -f | grep -c GATTACA`: "bash gzip grep",
		`cd /tmp; zcat -f >reads; mkdir d; cd d; wc -l ../reads; cd /; readlink -f .`:        "gzip wc readlink",
		`zcat -f | awk '/^AAA/ {n++} END {print n + 0, ENVIRON["MOBULA_INPUT"]}'`:            "gzip awk",
		`zcat -f | cut -c1-9 | sort | cut -c1-2 | uniq -c | sort -n | tail -2`:               "cut sort uniq tail",
		`paste <(zcat -f "$MOBULA_INPUT_FILE" | wc -l) <(md5sum <"$MOBULA_INPUT_FILE")`:      "paste md5sum",
		`head -c 5 >/dev/null; { cat | md5sum; } 2>/dev/null; wc -c`:                         "head cat",
		`for m in AAAA X; do if zcat -f "$MOBULA_INPUT_FILE" | grep -c $m; then :; fi; done`: "grep",
		`zcat -f | grep -c X; echo "${PIPESTATUS[*]} $? $_ $# $0 $LINENO"`:                   "grep",
		`printenv; export A=1; B=2 printenv A B; declare -p MOBULA_INPUT`:                    "printenv",
		`echo "$_ $BASH_SUBSHELL ${#BASH_SOURCE[@]} $-"; ls /dev/fd/; ((BASHPID == $$))`:     "bash",
		`bash count.sh "$MOBULA_INPUT_FILE"; sh -c 'zcat -f | wc -l'`:                        "basename awk",
		// A persistent process cannot stand in for these.
		`zcat | wc -c; gzip -t "$MOBULA_INPUT_FILE" || echo damaged`:                      "wc",
		`seq 100000 | head -1; wc -c; echo "${PIPESTATUS[*]}"`:                            "wc",
		`wc -c; trap '' PIPE; perl -e 'print $SIG{PIPE}'`:                                 "wc",
		`wc -c; perl -e 'print getppid == $ARGV[0]' $$`:                                   "wc",
		`wc -c; ulimit -n 4; paste /dev/null /dev/null /dev/null || echo limited`:         "wc",
		`wc -c; exec 5<<<five; cat /dev/fd/5; cat <&- 2>&1 || echo closed`:                "wc",
		`wc -c; mkfifo f; cat f & exec 3>f; kill $!; wait $! || echo $?`:                  "bash",
		`wc -c; cmp -s /etc/hosts /etc/group || echo $?; awk 'BEGIN {exit 3}' || echo $?`: "wc",
		`wc -c; mkdir b; echo 'echo own' >b/gzip; chmod +x b/gzip; PATH=b:$PATH zcat`:     "wc",
	} {
		command = realBashPrefix + command
		s := f.newRealBashSandbox()
		s.requirePrograms("perl")
		s.warmUpBash(command, intact, strings.Fields(programs)...)
		random := rand.New(rand.NewPCG(1, 2))
		for _, name := range []string{"a.gz", "it's $(two) \"words\"*\\.gz", "line\nbreak\x01.gz", "\xff\xfe.gz"} {
			s.requireSameAsNewProcesses(command, name, compressBytes(generateReads(random.Uint64(), random.IntN(2000))))
		}
		for _, input := range [][]byte{compressBytes(nil), intact[:len(intact)/2], []byte("plain\n"), intact} {
			s.requireSameAsNewProcesses(command, "input", input)
		}
		s.Close()
	}
}

func TestForksOfBashShareNoState(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newRealBashSandbox()
	const command = realBashPrefix + `echo "${v-unset} $PWD $(umask) $(ulimit -t)"; echo $$ $RANDOM$RANDOM $(echo $RANDOM$RANDOM) >&2
		v=set; cd /tmp; umask 77; ulimit -t 100`
	s.warmUpBash(command, nil, "bash")
	seen := map[string]bool{}
	for range 20 {
		outcome := s.getOutcome(newTask(command, nil))
		require.Equal(t, "unset /work 0022 unlimited\n", outcome.stdout)
		for index, value := range strings.Fields(outcome.stderr) {
			require.False(t, seen[fmt.Sprint(index, ":", value)], outcome.stderr)
			seen[fmt.Sprint(index, ":", value)] = true
		}
	}
}

func TestForkOfBashCountsSecondsFromItsOwnStart(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newRealBashSandbox()
	// Bit 64 of the flags is PF_FORKNOEXEC. The variable hides the path, which would rule out a fork.
	const command = realBashPrefix + `p=/proc; read -ra stat <$p/$$/stat; echo $SECONDS $((stat[8] & 64))`
	s.warmUpBash(command, nil, "bash")
	serverStart := time.Now()
	require.Eventually(t, func() bool {
		var seconds, forkFlag int
		start := time.Now()
		stdout := s.getOutcome(newTask(command, nil)).stdout
		maxSeconds := int(time.Since(start).Seconds()) + 1
		_, err := fmt.Sscan(stdout, &seconds, &forkFlag)
		assert.NoError(t, err)
		assert.LessOrEqual(t, seconds, maxSeconds)
		// The last task is a fork whose server's own count exceeds the bound.
		return forkFlag != 0 && int(start.Sub(serverStart).Seconds()) > maxSeconds
	}, defaultLimits.Timeout, 100*time.Millisecond)
}

func TestTaskThatSignalsIdleProcessesHarmsNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newRealBashSandbox()
	const command = realBashPrefix + `read -r signal; [ "$signal" = none ] || kill -"$signal" -1; wc -l`
	for _, signal := range []string{"STOP", "KILL", "TERM"} {
		s.warmUpBash(command, []byte("none\n"), "bash", "wc")
		for _, line := range []string{signal, "none", "none"} {
			s.requireTaskOutput(newTask(command, []byte(line+"\na\n")), "1\n")
		}
	}
}

func TestBatchOnAFullDiskYieldsNoResult(t *testing.T) {
	runOnSmallDisk(t, Config{}, func(f *fixture) {
		s, inputs := f.newRealBashSandbox(), []BatchInput{{Name: "a", Data: []byte("a")}, {Name: "b", Data: []byte("b")}}
		const command = realBashPrefix + "sh -c 'cat >file; cat file; rm file'"
		f.fillDisk()
		results, isDeclined, err := s.RunBatch(t.Context(), command, inputs)
		require.NoError(t, err)
		require.Empty(t, results)
		require.True(t, isDeclined)
	})
}

func TestOnlyShortWorkOfBashIsPinned(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newRealBashSandbox()
	// The first run of a command is not pinned. The variable hides the path, which would rule out a fork.
	const command = realBashPrefix + `p=/proc; wc -c >/dev/null; find $p/self/status -exec grep Cpus_allowed: {} +
		[ ! -s "$MOBULA_INPUT_FILE" ] || { read -t 0.5 <> <(:) || true; while read -r line; do
		[[ $line != Cpus_allowed:* ]] || echo "$line"; done <$p/$$/status; }`
	mask, _ := s.runTask(newTask(command, nil))
	s.warmUpBash(command, nil, "bash", "wc")
	s.requireOutput(command, mask)
	s.requireTaskOutput(newTask(command, []byte("long")), mask+mask)
}

func TestVoidDelegationRepeatsNoOutput(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newRealBashSandbox()
	// The node has taken over stdout when awk starts, whose status would void a delegated call.
	const command = realBashPrefix + `read -r size; printf "%${size}s" ''; awk '{exit 3}' || echo tested`
	s.warmUpBash(command, []byte("0\n"), "bash", "awk")
	s.requireTaskOutput(newTask(command, []byte("300000\nx\n")), strings.Repeat(" ", 300000)+"tested\n")
}

func TestDelegatedGrepDoesNotHideACrash(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newRealBashSandbox()
	const command = realBashPrefix + `bash -c 'read -r crash
		[ -z "$crash" ] || python3 -Sc "import ctypes; ctypes.string_at(0)"; grep x; exit' || echo tested`
	s.requirePrograms("python3")
	s.warmUpBash(command, []byte("\n"), "grep")
	_, failure := s.runTask(newTask(command, []byte("yes\n")))
	require.NotNil(t, failure)
	require.Contains(t, failure.Message, "crashed")
}
