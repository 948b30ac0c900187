//go:build !amd64

package filter

var findCandidate = findCandidateInWords
