package agent

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkPartitionLines partitions 64 MiB of 100-byte lines for 16 reducers, with its spills.
func BenchmarkPartitionLines(b *testing.B) {
	var input []byte
	for random := rand.New(rand.NewPCG(1, 2)); len(input) < 64<<20; {
		input = fmt.Appendf(input, "%020d\t%078d\n", random.Uint64(), random.Uint64())
	}
	b.SetBytes(int64(len(input)))
	for b.Loop() {
		spill := &spool{directory: b.TempDir(), getFreeSize: func() uint64 { return math.MaxUint64 }}
		partitions := newPartitioner(16, spill)
		for chunk := range slices.Chunk(input, 64<<10) {
			_, err := partitions.Write(chunk)
			require.NoError(b, err)
		}
		_, err := partitions.writePartitions(io.Discard)
		require.NoError(b, err)
		spill.remove()
	}
}
