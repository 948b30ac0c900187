package sandbox

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
)

// taskOutcome is all that a user can see of a task.
type taskOutcome struct {
	stdout, stderr string
	failure        *api.TaskError
}

func (s testSandbox) getOutcome(task Task) (outcome taskOutcome) {
	s.Helper()
	var stderr bytes.Buffer
	task.Stderr = &stderr
	outcome.stdout, outcome.failure = s.runTask(task)
	if outcome.stderr = stderr.String(); outcome.failure != nil {
		outcome.stdout = "" // It is discarded.
	}
	return outcome
}

// requireSameAsNewProcesses runs a task twice: with its input in memory, and with the
// input on disk, for which the runner uses no fast path and no stage of its own.
func (s testSandbox) requireSameAsNewProcesses(command, name string, input []byte) taskOutcome {
	s.Helper()
	task := Task{Command: command, Input: &File{Name: name, Data: input}, InputURL: "s3://runs/" + name}
	actual := s.getOutcome(task)
	task.Input, task.DeclinesStreams = &File{Name: name, Path: s.writeBlob(input)}, true
	expected := s.getOutcome(task)
	if strings.Contains(command, "$(") && expected.failure != nil && actual.failure != nil {
		expected.failure.Stderr, actual.failure.Stderr = "", "" // Bash goes on for a moment after a stage in a subshell has failed.
	}
	require.Equal(s, expected, actual, "%s on %q", command, input[:min(len(input), 200)])
	return actual
}

// listPersistentPrograms returns the names of the sandbox's idle processes.
func (s testSandbox) listPersistentPrograms() []string {
	stdout, failure := s.runTask(newTask(`for name in /proc/[0-9]*/comm; do [[ $name = /proc/@(1|$$)/comm ]] || { read -r name <$name; echo $name; }; done`, nil))
	require.Nil(s, failure)
	return strings.Fields(stdout)
}

// newPersistentSandbox skips the test where no process can be persistent.
func (f *fixture) newPersistentSandbox(spec Spec) testSandbox {
	s := f.newSandbox(spec)
	if _, failure := s.runTask(newTask("ldd --version | grep -i -e glibc -e 'gnu libc'", nil)); runtime.GOARCH != "amd64" || failure != nil {
		f.Skip("persistent processes need amd64 and glibc")
	}
	return s
}

// warmUp runs a command until program is persistent. On a busy machine a first run can take too long for that.
func (s testSandbox) warmUp(command, program string) {
	s.Helper()
	for range 50 {
		s.runTask(newTask(command, []byte("warm\n")))
		if slices.Contains(s.listPersistentPrograms(), program) {
			return
		}
	}
	require.Fail(s, "no persistent process", "%s in %s", program, command)
}

func TestPersistentProcessesEqualNewOnes(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		for command, program := range map[string]string{
			"grep -c GAT.ACA": "grep",
			`grep -H AAAAA "$MOBULA_INPUT_FILE" missing`: "grep",
			"wc":                                  "wc",
			"cat | wc":                            "wc",
			"cut -c3,1 | sort -k1b | uniq -c":     "sort",
			"tr A a | sed -n 's/aa/b/p' | md5sum": "sed",
			"gzip -n | gzip -cd | tail -3":        "gzip",
			"printenv MOBULA_INPUT MOBULA_INPUT_FILE LC_ALL _ SHLVL": "printenv",
			"grep . | head -qn1":                        "head",
			"sort 2>&1 >/dev/null -c":                   "sort",
			"sort -o sorted | sort - /dev/null | wc -m": "wc",
			`awk '/^AAA/ {exit 3} {seen[$0]++} END {print NR, length(seen), ENVIRON["MOBULA_INPUT"]; print "note" > "/dev/stderr"}'`: "awk",
			`awk '/^AC/ {system("echo child"); print > "file"} {print}' | wc -m`:                                                     "wc",
		} {
			s := f.newPersistentSandbox(Spec{})
			s.warmUp(command, program)
			random := rand.New(rand.NewPCG(1, 2))
			for index := range 10 {
				name := strings.Repeat("n", 1+random.IntN(200)) + fmt.Sprint(" ", index)
				s.requireSameAsNewProcesses(command, name, generateReads(uint64(index), random.IntN(1<<random.IntN(13))))
			}
			s.Close()
		}
	})
}

func TestPersistentProcessKeepsNoState(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{})
	s.requirePrograms("perl")
	const command = `perl -e 'open F, "</etc/hosts"; print fileno(F), " ", $SIG{USR1} // "default", " ", $ENV{MARK} // "unset"; ` +
		`$SIG{USR1} = "IGNORE"; $ENV{MARK} = 1; @big = map { "x" x 1000 } 1..5000'`
	s.warmUp(command, "perl")
	for range 5 {
		s.requireOutput(command, "3 default unset")
	}
	require.Contains(t, s.listPersistentPrograms(), "perl")
}

// A change to a file of Init replaces the working directory's mount, and System V objects replace the IPC namespace.
func TestPersistentProcessSeesTheCurrentWorkspace(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{Init: "echo original >shared"})
	s.requirePrograms("perl", "ipcmk")
	const command = `perl -e 'open F, "+<shared"; print <F>; print F <STDIN>'`
	s.warmUp("cat shared", "cat")
	for range 20 {
		s.requireTaskOutput(newTask(command, []byte("changed\n")), "original\n")
		s.requireOutput("cat shared", "original\n")
		s.requireOutput("cp /etc/hosts new; cat new shared", generatedFiles["/etc/hosts"]+"original\n")
	}
	s.warmUp("wc -m", "wc")
	s.requireOutput("ipcmk -M 4096 >/dev/null", "")
	require.Empty(t, s.listPersistentPrograms())
}

func TestPersistentProcessesDoNotRepeatRandomNumbers(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{})
	s.requirePrograms("perl", "gawk")
	for _, command := range []string{
		"shuf -i 1-1000000000000 -n 1", "perl -e 'print rand'", "perl -e 'print $$'", `gawk 'BEGIN {print PROCINFO["pid"]}'`,
	} {
		seen := map[string]bool{}
		for range 12 {
			stdout, failure := s.runTask(newTask(command, nil))
			require.Nil(t, failure)
			require.False(t, seen[stdout], "%s printed %s twice", command, stdout)
			seen[stdout] = true
		}
	}
}

func TestRerunRepeatsNoOutput(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{})
	s.requirePrograms("perl")
	// The input is the size of the output, and then an action.
	const command = `perl -e '($size, $action) = split / /, <STDIN>; $| = 1; print "x" x $size; print STDERR "once"; eval $action'`
	for _, size := range []int{10, maxInlineOutputBytes, 3 * maxInlineOutputBytes, MaxProvisionalOutputBytes, 3 * MaxProvisionalOutputBytes} {
		for _, action := range []string{"", "system('true')", "kill(11,$$)"} {
			s := s.newSandbox(Spec{})
			s.warmUp(command, "perl")
			outcome := s.requireSameAsNewProcesses(command, "input", fmt.Append(nil, size, " ", action))
			require.True(t, outcome.failure != nil || len(outcome.stdout) == size)
			s.Close()
		}
	}
}

func TestLimitsApplyToPersistentProcesses(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		const command = `perl -e 'eval <STDIN>; print "ok"'`
		for code, testCase := range map[api.TaskErrorCode]struct {
			limits Limits
			action string
		}{
			api.MemoryLimitExceeded: {Limits{MemoryBytes: 64 << 20}, `$big = "x" x 2e8; 1 while 1`},
			api.Timeout:             {Limits{Timeout: 3 * time.Second}, "1 while 1"},
		} {
			s := f.newPersistentSandbox(Spec{Limits: testCase.limits})
			s.requirePrograms("perl")
			s.warmUp(command, "perl")
			_, failure := s.runTask(newTask(command, []byte(testCase.action)))
			require.NotNil(f, failure)
			require.Equal(f, code, failure.Code)
			s.requireOutput(command, "ok")
		}
	})
}

func TestOtherTasksCanKillAndOutlastPersistentProcesses(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{})
	s.warmUp("wc -m", "wc")
	s.requireOutput("setsid -f sh -c 'sleep 0.1; echo late'", "late\n")
	s.requireOutput("wc -m", "0\n")
	s.requireOutput("kill -STOP -1", "")
	s.requireOutput("wc -m", "0\n")
	s.requireOutput("kill -KILL -1", "")
	s.requireOutput("wc -m", "0\n")
	s.warmUp("wc -m", "wc")
	time.Sleep(2 * maxCheckInterval) // The runner stops idle processes, and must continue them.
	s.requireOutput("wc -m", "0\n")
}

func TestTaskCannotTrace(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("perl")
	s.requireOutput(fmt.Sprintf(`perl -e 'syscall(%d, 0, 0, 0, 0, 0); print $!'`, unix.SYS_PTRACE), "Function not implemented")
}

// The filter kills a persistent tee as it opens the FIFO, for which paste then waits.
func TestRerunDoesNotWaitForOtherStages(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{Limits: Limits{Timeout: 30 * time.Second}})
	for range 40 {
		s.requireTaskOutput(newTask("mkfifo channel; tee channel | paste - channel", []byte("a\n")), "a\ta\n")
	}
}

func TestPersistentProcessChecksEachTasksArguments(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{})
	s.requirePrograms("gawk")
	const command = `gawk "BEGIN {print $(cat)}"`
	s.warmUp(command, "gawk")
	seen := map[string]bool{}
	for range 4 {
		stdout, failure := s.runTask(newTask(command, []byte(`PROCINFO["pid"]`)))
		require.Nil(t, failure)
		require.False(t, seen[stdout], "process ID %s was printed twice", stdout)
		seen[stdout] = true
	}
}

// Programs that are not known to be safe may seed their random numbers with an address.
func TestUnknownProgramIsNeverPersistent(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{})
	s.warmUp("factor 6 | wc -m", "wc")
	for range 4 {
		s.requireOutput("factor 6 | wc -m", "7\n")
	}
	require.NotContains(t, s.listPersistentPrograms(), "factor")
}
