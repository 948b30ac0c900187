package md5lanes

import (
	"crypto/md5"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/chunkpool"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func TestLanesEqualTheStandardLibrary(t *testing.T) {
	data, random := generateBytes(4096), rand.New(rand.NewPCG(1, 2))
	kernels := append(listKernels(), fastestKernel) // It is nil if there is only one lane.
	for index := range 3000 {
		var digests []hash.Hash
		var inputs, messages [][]byte
		for range 1 + random.IntN(laneCount) {
			prefixLength := random.IntN(3) * md5.BlockSize
			message := data[random.IntN(2000):][:prefixLength+random.IntN(700)]
			digest := md5.New()
			digest.Write(message[:prefixLength])
			digests, inputs, messages = append(digests, digest), append(inputs, message[prefixLength:]), append(messages, message)
		}
		kernels[index%len(kernels)].writeLanes(digests, inputs)
		for index, message := range messages {
			require.Equal(t, md5.Sum(message), [md5.Size]byte(digests[index].Sum(nil)))
		}
	}
}

// The bubble fails if a stream or a worker blocks for ever.
func TestConcurrentStreamsGetTheirOwnSums(t *testing.T) {
	data := generateBytes(3 << 20)
	for _, streamCount := range []int{1, 2, vectorWidth, vectorWidth + 1, 40} {
		synctest.Test(t, func(t *testing.T) {
			var hasher Hasher
			stalled := hasher.NewStream()
			stalled.Add(chunkpool.Slice{Data: data[:md5.BlockSize]})
			var group sync.WaitGroup
			for index := range streamCount {
				group.Go(func() {
					random := rand.New(rand.NewPCG(uint64(streamCount), uint64(index)))
					message, stream := data[index:][:random.IntN(2<<20)], hasher.NewStream()
					defer stream.Close()
					for piece := range slices.Chunk(message, (1+random.IntN(8000))*md5.BlockSize) {
						buffer := chunkpool.Allocate()
						stream.Add(chunkpool.Slice{Data: append(buffer.Memory[:0], piece...), Buffer: buffer})
						buffer.Release()
					}
					if index%5 != 4 { // The others are abandoned.
						assert.Equal(t, md5.Sum(message), [md5.Size]byte(stream.Sum()))
					}
				})
			}
			group.Wait()
			stalled.Close()
			synctest.Wait()
			require.Empty(t, hasher.waiting)
			require.Zero(t, hasher.workerCount)
		})
	}
}

func BenchmarkLanes(b *testing.B) {
	data := generateBytes(vectorWidth * stepSize)
	for index, kernel := range listKernels() {
		for count := 1; count <= laneCount; count *= 2 {
			b.Run(fmt.Sprintf("kernel=%d/streams=%d", index, count), func(b *testing.B) {
				var digests []hash.Hash
				for range count {
					digests = append(digests, md5.New())
				}
				inputs := slices.Collect(slices.Chunk(data[:count*stepSize], stepSize))
				b.SetBytes(int64(count * stepSize))
				for b.Loop() {
					kernel.writeLanes(digests, inputs)
				}
			})
		}
	}
}
