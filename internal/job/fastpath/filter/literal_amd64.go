package filter

import "golang.org/x/sys/cpu"

var findCandidate = findCandidateInWords

func init() {
	if cpu.X86.HasAVX2 {
		findCandidate = findCandidateInVectors
	}
}

// findCandidateInVectors is findCandidateInWords for 32 offsets at once.
//
//go:noescape
func findCandidateInVectors(l *literal, text []byte) (offset int, isCandidate bool)
