package sandbox

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

// failingWriter gets BrokenPipeError, and exits with 1.
const failingWriter = `python3 -uc 'while 1: print("y")'`

func TestKnownBugProgramThatFailsAtAClosedStdoutFailsItsTask(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	for _, writer := range []string{failingWriter, "echo y | xargs yes"} {
		s.requireOutput("{ "+writer+" || true; } | head -1", "y\n")
		_, failure := s.runTask(newTask(writer+" | head -1", nil))
		testenv.ExpectBugIf(t, "N1121", failure != nil && failure.Code == api.NonZeroExit, "%s has failed before head", writer)
	}
}

func TestSIGPIPEExcusesNoOtherFailure(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3", "perl")
	for command, expected := range map[string]string{
		// The select returns once stdout has lost its reader, so the traceback gets SIGPIPE.
		`python3 -c 'import select; select.select([1], [], []); int("a")' 2>&1 | true`: "python3 (stage 1 of 2)",
		`seq 3 | xargs -n1 bash -c 'exec > >(head -1); yes $0'`:                        "xargs (stage 2 of 2)",
		`perl -e 'system("yes"); die' | head -1`:                                       "perl (stage 1 of 2)",
	} {
		s.requireFailure(command, api.NonZeroExit, expected)
	}
}

func TestClosedStdoutExcusesNoOtherFailure(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	// This exits with its argument once its stdout has lost its reader, and gets no signal.
	const awaitClose = `python3 -c 'import select, sys; select.select([1], [], []); sys.exit(int(sys.argv[1]))'`
	// This handles EPIPE, and then runs its argument.
	const handler = `python3 -c 'import os, sys, time
try:
    while 1: os.write(1, b"y\n")
except OSError: exec(sys.argv[1])
sys.exit(1)'`
	for command, expected := range map[string]string{
		"AWAIT 1 | true":                                                                               "python3 (stage 1 of 2)",
		"WRITER | head -1; AWAIT 1 | true":                                                             "python3 (stage 1 of 2)",
		"sh -c 'exit 1' | WRITER | head -1":                                                            "sh (stage 1 of 3)",
		":; sh -c 'exit 1' | WRITER | head -1":                                                         "sh (stage 1 of 3)",
		"WRITER | sh -c 'exit 1'; sleep 1000":                                                          "sh (stage 2 of 2)",
		"{ WRITER || true; cd absent; } | head -1":                                                     "cd exited",
		"{ WRITER; sh -c 'exit 1'; } | head -1":                                                        "sh exited",
		`sh -c '/bin/false; "$@"; exit 1' sh WRITER | head -1`:                                         "sh (stage 1 of 2)",
		`sh -c 'yes | head -1 >/dev/null; "$@"; exit 1' sh AWAIT 0 | true`:                             "sh (stage 1 of 2)",
		`sh -c '"$@"; /bin/true; exit 1' sh WRITER | head -1`:                                          "sh (stage 1 of 2)",
		"HANDLER 'os.kill(os.getpid(), 9)' | head -1":                                                  "killed",
		`HANDLER 'os.system("true")' | head -1`:                                                        "python3 (stage 1 of 2)",
		"HANDLER $'end = time.process_time() + 1.1\\nwhile time.process_time() < end: pass' | head -1": "python3 (stage 1 of 2)",
		`perl -e '$SIG{PIPE} = "IGNORE"; 1 while print "y\n"; exit 1' | head -1`:                       "perl (stage 1 of 2)",
		`python3 -c 'import os; r, w = os.pipe(); os.close(r); os.write(w, b"y")' | cat`:               "python3 (stage 1 of 2)",
	} {
		command = strings.NewReplacer("AWAIT", awaitClose, "HANDLER", handler).Replace(command)
		s.requireFailure(strings.Replace(command, "WRITER", "yes", 1), api.NonZeroExit, expected)
		if strings.Contains(command, "WRITER") {
			// While N1121 is open, this writer's own failure may be the first.
			failure := s.requireFailure(strings.Replace(command, "WRITER", failingWriter, 1), api.NonZeroExit, "")
			require.True(t, strings.Contains(failure.Message, expected) || strings.HasPrefix(failure.Message, "python3 "), "%s: %s", command, failure.Message)
		}
	}
}
