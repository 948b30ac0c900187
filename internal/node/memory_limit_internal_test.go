package node

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemoryFollowsTheCgroupLimit(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	previousReader := readCgroupMemoryLimit
	defer func() { readCgroupMemoryLimit = previousReader }()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))

	readCgroupMemoryLimit = func() (uint64, error) { return 1000 << 20, nil }
	require.EqualValues(t, 250<<20, computeMetadataCacheBytes())
	limitRuntimeMemory()
	require.EqualValues(t, 800<<20, debug.SetMemoryLimit(math.MaxInt64))

	t.Setenv("GOMEMLIMIT", "off")
	limitRuntimeMemory()
	require.EqualValues(t, math.MaxInt64, debug.SetMemoryLimit(-1))
}
