package filter

import (
	"encoding/binary"
	"math/bits"
)

// findCandidateInWords returns an offset before which the literal does not start. Unless its probes may match there,
// the rest of text is too short for another comparison.
func findCandidateInWords(l *literal, text []byte) (offset int, isCandidate bool) {
	const ones, wordBytes = 0x0101010101010101, 8
	for ; offset+len(l.text)+wordBytes <= len(text); offset += wordBytes {
		compareProbe := func(index int) uint64 {
			return binary.LittleEndian.Uint64(text[offset+l.offsets[index]:]) ^ ones*uint64(l.values[index])
		}
		differences := compareProbe(0) | compareProbe(2) | compareProbe(3) | compareProbe(probeCount-1)
		// The high bit of the first zero byte is the lowest one that is set.
		if candidates := (differences - ones) &^ differences & (ones << 7); candidates != 0 {
			return offset + bits.TrailingZeros64(candidates)/8, true
		}
	}
	return offset, false
}
