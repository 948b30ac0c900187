package sandbox

import (
	"testing"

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
