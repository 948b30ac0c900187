package bench

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
)

// Motif is the sequence that the job workloads count.
const Motif = "GATTACA"

const (
	poolSize   = 4 << 20
	readLength = 100
)

// generator makes reproducible content by slicing seeded pools, fast enough not to limit a load.
type generator struct {
	seed                    uint64
	bytes, bases, qualities []byte
}

func newGenerator(seed uint64) *generator {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	g := &generator{seed: seed, bytes: make([]byte, poolSize), bases: make([]byte, poolSize), qualities: make([]byte, poolSize)}
	_, _ = rand.NewChaCha8(key).Read(g.bytes) // never fails
	for index, value := range g.bytes {
		g.bases[index], g.qualities[index] = "ACGT"[value&3], "FFFFFF:,"[value>>2&7]
	}
	return g
}

func (g *generator) newRandom(id uint64) *rand.Rand { return rand.New(rand.NewPCG(g.seed, id)) }

// generateBytes returns 8 to poolSize/2 incompressible bytes that differ for each id.
func (g *generator) generateBytes(id uint64, size int) []byte {
	offset := int(id * 0x9e3779b97f4a7c15 >> 32 % (poolSize / 2))
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, size), id), g.bytes[offset:offset+size-8]...)
}

// generateFASTQ returns whole FASTQ records of at least size bytes, and the number of reads that contain Motif.
func (g *generator) generateFASTQ(id uint64, size int) (text []byte, matchCount int) {
	random := g.newRandom(id)
	text = make([]byte, 0, size+4*readLength)
	for number := 0; len(text) < size; number++ {
		offset := random.IntN(poolSize - readLength)
		bases := g.bases[offset : offset+readLength]
		if bytes.Contains(bases, []byte(Motif)) {
			matchCount++
		}
		text = fmt.Appendf(text, "@run%d.%d\n%s\n+\n%s\n", id, number, bases, g.qualities[offset:offset+readLength])
	}
	return text, matchCount
}

func drawLogUniform(random *rand.Rand, low, high int) int {
	return int(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func computeETag(data []byte) string {
	digest := md5.Sum(data)
	return hex.EncodeToString(digest[:])
}
