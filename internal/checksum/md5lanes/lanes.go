package md5lanes

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"hash"
	"math"
)

const (
	vectorWidth = 8
	// One stream alone is faster in crypto/md5.
	minVectorLanes = 2
)

// kernel advances each lane by length bytes from its pointer. length is a positive multiple of md5.BlockSize.
type kernel func(state *laneState, pointers *[vectorWidth]*byte, length int, sines *[64]uint32)

// laneCount is the number of streams that one worker hashes at a time.
var fastestKernel, laneCount = func() (kernel, int) {
	if kernels := listKernels(); len(kernels) > 0 {
		return kernels[0], vectorWidth
	}
	return nil, 1
}()

// The offsets of the four words and the byte count in the marshaled state of crypto/md5, which Go keeps compatible.
const (
	wordsOffset  = 4
	lengthOffset = wordsOffset + md5.Size + md5.BlockSize
)

// laneState has each of MD5's four words for each lane.
type laneState [4][vectorWidth]uint32

// sineTable is table T of RFC 1321.
var sineTable = func() (table [64]uint32) {
	for index := range table {
		table[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return table
}()

// writeLanes writes each input to its digest, which has taken whole blocks so far. There are at most laneCount.
func (k kernel) writeLanes(digests []hash.Hash, inputs [][]byte) {
	for offset := 0; ; {
		// The lanes run as far as the shortest input that has a block left.
		var active []hash.Hash
		var starts []*byte
		length := math.MaxInt
		for index, input := range inputs {
			if rest := (len(input) - offset) &^ (md5.BlockSize - 1); rest > 0 {
				active, starts, length = append(active, digests[index]), append(starts, &input[offset]), min(length, rest)
			}
		}
		if len(active) < minVectorLanes {
			for index, input := range inputs {
				digests[index].Write(input[min(offset, len(input)&^(md5.BlockSize-1)):])
			}
			return
		}
		k.advanceDigests(active, starts, length)
		offset += length
	}
}

// advanceDigests writes length bytes from each start to its digest.
func (k kernel) advanceDigests(digests []hash.Hash, starts []*byte, length int) {
	var state laneState
	var pointers [vectorWidth]*byte
	var marshaled [vectorWidth][]byte
	for lane := range pointers {
		pointers[lane] = starts[lane%len(starts)] // A spare lane repeats another.
	}
	for lane, digest := range digests {
		marshaled[lane], _ = digest.(encoding.BinaryMarshaler).MarshalBinary() // It cannot fail.
		if binary.BigEndian.Uint64(marshaled[lane][lengthOffset:])%md5.BlockSize != 0 {
			panic("md5lanes: a chunk follows one that is not a multiple of the block size")
		}
		for word := range state {
			state[word][lane] = binary.BigEndian.Uint32(marshaled[lane][wordsOffset+4*word:])
		}
	}
	k(&state, &pointers, length, &sineTable)
	for lane, digest := range digests {
		for word := range state {
			binary.BigEndian.PutUint32(marshaled[lane][wordsOffset+4*word:], state[word][lane])
		}
		byteCount := marshaled[lane][lengthOffset:]
		binary.BigEndian.PutUint64(byteCount, binary.BigEndian.Uint64(byteCount)+uint64(length))
		if err := digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(marshaled[lane]); err != nil {
			panic(err)
		}
	}
}
