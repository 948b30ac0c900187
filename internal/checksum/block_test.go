package checksum

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockChecksumEqualsTheStandardLibrary(t *testing.T) {
	data, random := make([]byte, 1<<17), rand.New(rand.NewPCG(1, 2))
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	for _, baseLength := range []int{0, 16<<10 - 300, 64<<10 - 300} {
		for length := baseLength; length < baseLength+600; length++ {
			block, sum := data[random.IntN(100):][:length], random.Uint32()
			require.Equal(t, crc32.Update(sum, castagnoliTable, block), UpdateBlock(sum, block), "length %d", length)
		}
	}
}

func BenchmarkComputeBlock(b *testing.B) {
	const blockSize = 64 << 10
	for _, size := range []int{256 << 10, 256 << 20} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(blockSize)
			for offset := 0; b.Loop(); offset = (offset + blockSize) % size {
				ComputeBlock(data[offset:][:blockSize])
			}
		})
	}
}
