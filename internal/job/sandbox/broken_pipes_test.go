package sandbox

import (
	"strings"
	"testing"

	"github.com/mobula-store/mobula/api"
)

// failingWriter gets BrokenPipeError, and exits with 1.
const failingWriter = `python3 -uc 'while 1: print("y")'`

func TestProgramThatFailsAtAClosedStdoutPasses(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	for _, writer := range []string{failingWriter, `python3 -c 'while 1: print("y")'`} {
		for _, command := range []string{
			"WRITER | head -1", ":; WRITER | head -1", "WRITER | cat | head -1", "cat | WRITER | head -1", "x=$(WRITER | head -1); echo $x", "timeout 1000 WRITER | head -1",
			"{ WRITER; } | head -1", "for i in 1 2; do WRITER; done | head -1", "head -1 <(WRITER)", `sh -c '"$@"; exit' sh WRITER | head -1`,
			"seq 2 | xargs -n1 WRITER | head -1", "mkfifo p; WRITER >p & kill -0 $$; head -1 p; wait", "WRITER | grep -q y && echo y",
			"set -euo pipefail; WRITER | head -1", "echo y | xargs yes | head -1",
		} {
			// The repetitions reach the fast paths.
			for range 4 {
				s.requireOutput(strings.Replace(command, "WRITER", writer, 1), "y\n")
			}
		}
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
		s.requireFailure(strings.NewReplacer("WRITER", failingWriter, "AWAIT", awaitClose, "HANDLER", handler).Replace(command), api.NonZeroExit, expected)
	}
}
