package service

import (
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
)

// The measured memory of a submission for each byte of a key that it derives, and for each such key.
const (
	memoryPerAlternativeByte = 6
	memoryPerSidecarByte     = 2
	memoryPerDerivedKey      = 150
	memoryPerRow             = 50
)

// EstimateExpansionMemory returns the bytes that a submission needs for the keys that spec does not spell out:
// the alternatives of its braces, and the sidecars of its named inputs.
func EstimateExpansionMemory(spec *api.JobSpec) (size int64) {
	sidecarCount, suffixBytes := 0, 0
	for _, sidecar := range spec.Sidecars {
		sidecarCount, suffixBytes = sidecarCount+1, suffixBytes+len(sidecar)
	}
	estimateSidecars := func(url string) int64 {
		return int64(sidecarCount*(memoryPerDerivedKey+memoryPerSidecarByte*len(url)) + memoryPerSidecarByte*suffixBytes)
	}
	for _, url := range spec.LiteralInputs {
		size += estimateSidecars(url)
	}
	cellKeyCount := min(table.EstimateURLCount(spec.Tasks), maxNamedKeyCount) * (1 + sidecarCount)
	size += int64(cellKeyCount*memoryPerDerivedKey + min(strings.Count(spec.Tasks, "\n"), table.MaxRowCount)*memoryPerRow)
	patternCount := 0
	for _, url := range spec.Inputs {
		count := int64(1)
		// parseSpec rejects longer and further patterns before it expands any.
		if glob.IsPattern(url) && len(url) <= 2*metadata.MaxKeyBytes && patternCount < maxSelectorCount {
			patternCount++
			count = int64(glob.CountAlternatives(url))
			size += count * int64(memoryPerDerivedKey+memoryPerAlternativeByte*len(url))
		}
		size += count * estimateSidecars(url)
	}
	return size
}
