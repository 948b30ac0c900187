package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseCPUTicksLeavesOutGuestTime(t *testing.T) {
	idleTicks, totalTicks := parseCPUTicks("cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 9 9 9 9 9 9 9 9 9 9\n")
	require.EqualValues(t, 8+16, idleTicks)
	require.EqualValues(t, 255, totalTicks)
}
