package checksum

// hash/crc32 reads three offsets of a page in turn, which defeats the prefetcher: on bytes that a disk has just
// delivered it reaches a sixth of its rate. Folding reads them in order. See journal/bulk-cpu.md.

import "github.com/klauspost/cpuid/v2"

const (
	// foldSize is the stride of foldBlocks.
	foldSize = 256
	// A shorter input is usually in the CPU's cache.
	minFoldedSize = 16 << 10
)

var canFold = cpuid.CPU.Supports(cpuid.AVX2, cpuid.VPCLMULQDQ, cpuid.SSE42)

// foldFactors move the two halves of 16 bytes ahead by foldSize. A carry-less product with one is 33 degrees too high.
var foldFactors = [2]uint64{computePower(8*foldSize + 64 - 33), computePower(8*foldSize - 33)}

// computePower returns x^exponent modulo the polynomial of CRC-32C.
func computePower(exponent int64) uint64 {
	return CRC32C.Combine(1<<(31-exponent%8), 0, exponent/8)
}

// foldPrefix extends a CRC-32C with a prefix of data, and returns the rest.
func foldPrefix(sum uint32, data []byte) (_ uint32, rest []byte) {
	if len(data) < minFoldedSize || !canFold {
		return sum, data
	}
	length := len(data) / foldSize * foldSize
	return ^foldBlocks(^sum, &data[0], length, &foldFactors), data[length:]
}

// foldBlocks extends the CRC's register with length bytes, a multiple of foldSize and at least twice that.
//
//go:noescape
func foldBlocks(register uint32, data *byte, length int, factors *[2]uint64) uint32
