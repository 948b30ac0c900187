package publish

import (
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/checksum"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxSiblingCount bounds the other files that a record names, at 8 bytes each. An index sorts close to its data.
const maxSiblingCount = 32

// describeSiblings sets what plan.CheckSiblings needs of each file.
func (p *Publication) describeSiblings() {
	if len(p.files) < 2 {
		return
	}
	var attemptHash, taskHash uint64
	keyHashes := make([]uint64, len(p.files))
	for index, file := range p.files {
		keyHashes[index] = jobplan.ComputeKeyHash(file.Bucket.Id, file.Key)
		attemptHash = checksum.Update(attemptHash, []byte(file.StagedId))
	}
	windowSize := min(len(p.files), maxSiblingCount+1)
	if windowSize < len(p.files) {
		taskHash = jobplan.CombineTaskHashes(p.computeTaskHash(), computeKeySetHash(keyHashes))
	}
	for index, file := range p.files {
		start := min(max(0, index-maxSiblingCount/2), len(p.files)-windowSize)
		others := slices.Concat(keyHashes[start:index], keyHashes[index+1:start+windowSize])
		file.siblings = &metadatapb.Siblings{AttemptHash: attemptHash, KeyHashes: others, TaskHash: taskHash}
	}
}

// computeTaskHash is equal in two jobs whose tasks run the same commands on the same input, or for a reducer on the same
// INPUT arguments.
func (p *Publication) computeTaskHash() uint64 {
	var argumentDigest uint64
	if digests := p.plan.DestinationDigests; p.stage > 0 && len(digests) > 0 {
		argumentDigest = digests[len(digests)-1]
	}
	stageDigests := jobplan.ListStageDigests(p.plan)[:p.stage+1]
	return checksum.Compute(fmt.Appendf(nil, "%x %x %x %q", p.plan.MapDigest, stageDigests, argumentDigest, p.getTaskKey()))
}

func computeKeySetHash(keyHashes []uint64) uint64 {
	return checksum.Compute(fmt.Append(nil, keyHashes))
}
