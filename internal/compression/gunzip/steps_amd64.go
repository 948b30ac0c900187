package gunzip

import "golang.org/x/sys/cpu"

// usesSteps is changed only by tests.
var usesSteps = cpu.X86.HasBMI2 && cpu.X86.HasSSSE3

// repetitions is indexed by a distance below wideBytes. It has the shuffle that repeats that many bytes, and then the
// largest multiple of the distance that fits in wideBytes.
var repetitions = buildRepetitions() //nolint:unused // inflateSteps reads it.

//nolint:unused // See repetitions.
func buildRepetitions() (table [wideBytes][2 * wideBytes]byte) {
	for distance := 1; distance < wideBytes; distance++ {
		for index := range wideBytes {
			table[distance][index] = byte(index % distance)
		}
		table[distance][wideBytes] = byte(wideBytes - wideBytes%distance)
	}
	return table
}

// inflateSteps stops near the end of the input or the output, and before the end of a block, an invalid symbol or a
// code that the tables lack. It returns false for a match that starts before memberStart.
//
//go:noescape
func inflateSteps(d *inflater) bool
