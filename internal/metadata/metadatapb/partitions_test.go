package metadatapb

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestPartitionIndexLocatesEachPartition(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sizes := make([]int64, 2+random.IntN(300))
		checksums := make([]uint32, len(sizes)*int(seed%2))
		for range random.IntN(len(sizes)) {
			partition := random.IntN(len(sizes))
			if sizes[partition] = 1 + random.Int64N(1<<random.IntN(40)); len(checksums) > 0 {
				checksums[partition] = random.Uint32()
			}
		}
		row, err := (&TaskResult{Task: []byte("task"), Failed: true, Body: []byte("body"), Partitions: EncodePartitions(sizes, checksums)}).MarshalVT()
		require.NoError(t, err)
		decodedSizes, decodedChecksums := DecodePartitions(PeekPartitions(row))
		require.Equal(t, sizes, decodedSizes)
		require.Equal(t, checksums, decodedChecksums)
		var offset int64
		for partition, size := range sizes {
			var expected *OutputRange
			if size > 0 {
				if expected = (&OutputRange{Offset: offset, Length: size}); len(checksums) > 0 {
					expected.Checksum = checksums[partition]
				}
			}
			require.True(t, proto.Equal(expected, FindPartition(PeekPartitions(row), uint32(partition))), "seed %d, partition %d", seed, partition)
			offset += size
		}
	}
}
