package checksum

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCombineEqualsChecksumOfConcatenation(t *testing.T) {
	data := make([]byte, 70_000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	algorithms := map[Polynomial]func([]byte) uint64{
		CRC64NVME: Compute,
		CRC32C:    func(data []byte) uint64 { return uint64(ComputeBlock(data)) },
		CRC32:     func(data []byte) uint64 { return uint64(crc32.ChecksumIEEE(data)) },
	}
	for polynomial, compute := range algorithms {
		for _, split := range []int{0, 1, 255, 4096, 69_999, 70_000} {
			combined := polynomial.Combine(compute(data[:split]), compute(data[split:]), int64(len(data)-split))
			require.Equal(t, compute(data), combined, "polynomial %x, split %d", polynomial.Reflected, split)
		}
	}
	require.Equal(t, Compute(data), Update(Compute(data[:100]), data[100:]))
}
