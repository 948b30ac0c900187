// Package checksum computes and combines the CRCs that protect stored bytes.
package checksum

import (
	"hash/crc32"

	"github.com/minio/crc64nvme"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeBlock returns the CRC-32C of data. It protects blocks and log records.
func ComputeBlock(data []byte) uint32 { return UpdateBlock(0, data) }

// UpdateBlock extends a CRC-32C with data.
func UpdateBlock(sum uint32, data []byte) uint32 {
	sum, rest := foldPrefix(sum, data)
	return crc32.Update(sum, castagnoliTable, rest)
}

// Compute returns the CRC-64/NVME of data. It protects whole blobs.
func Compute(data []byte) uint64 { return crc64nvme.Checksum(data) }

// Update extends a CRC-64/NVME with data.
func Update(sum uint64, data []byte) uint64 { return crc64nvme.Update(sum, data) }

// Polynomial is the reflected generator polynomial of a CRC of Width bits.
type Polynomial struct {
	Reflected uint64
	Width     uint
}

// The polynomials of S3's full-object checksums.
var (
	CRC32     = Polynomial{crc32.IEEE, 32}
	CRC32C    = Polynomial{crc32.Castagnoli, 32}
	CRC64NVME = Polynomial{crc64nvme.NVME, 64}
)

// Combine returns the CRC of two concatenated byte strings, given their CRCs
// and the size of the second. It multiplies first by x^(8*secondSize).
func (p Polynomial) Combine(first, second uint64, secondSize int64) uint64 {
	power := uint64(1) << (p.Width - 1 - 8) // x^8
	for ; secondSize > 0; secondSize >>= 1 {
		if secondSize&1 != 0 {
			first = p.multiply(first, power)
		}
		power = p.multiply(power, power)
	}
	return first ^ second
}

// multiply returns a*b modulo p. The top bit is the coefficient of x^0.
func (p Polynomial) multiply(a, b uint64) uint64 {
	var product uint64
	for bit := uint64(1) << (p.Width - 1); bit != 0; bit >>= 1 {
		if a&bit != 0 {
			product ^= b
		}
		b = b>>1 ^ p.Reflected&-(b&1)
	}
	return product
}
