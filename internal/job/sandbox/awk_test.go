package sandbox

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
)

func TestHostWithoutGawkFailsOnlyTheTasksThatStartAwk(t *testing.T) {
	runOnSmallDisk(t, Config{}, func(f *fixture) {
		for gawk := findProgram(systemPathValue, "gawk"); gawk != ""; gawk = findProgram(systemPathValue, "gawk") {
			require.NoError(t, unix.Mount(os.DevNull, gawk, "", unix.MS_BIND, ""))
		}
		s := f.newSandbox(Spec{})
		s.requireOutput("echo a | grep -c a", "1\n")
		for _, command := range []string{"echo 1 | awk 1", "sh -c 'echo 1 | awk 1; echo done'"} {
			failure, err := s.RunTask(t.Context(), newTask(command, nil))
			require.NoError(t, err)
			require.NotNil(t, failure, command)
			require.Equal(t, api.NonZeroExit, failure.Code)
			require.Contains(t, failure.Stderr, "needs gawk")
		}
	})
}
