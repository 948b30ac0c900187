package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// hwloc, and so Open MPI's mpirun, reads the same files as lscpu.
func TestCoresHaveATopology(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Limits: Limits{CPU: 3}})
	s.requirePrograms("lscpu")
	s.requireOutput("lscpu -p=CPU,CORE,SOCKET | grep -v '^#'", "0,0,0\n1,1,0\n2,2,0\n")
}

func TestCoreMaskHasGroupsOf32Bits(t *testing.T) {
	require.Equal(t, "00000001\n", formatCoreMask(0, 0))
	require.Equal(t, "ffffffff\n", formatCoreMask(0, 31))
	require.Equal(t, "00000003,ffffffff\n", formatCoreMask(0, 33))
	require.Equal(t, "00000001,00000000,00000000\n", formatCoreMask(64, 64))
}
