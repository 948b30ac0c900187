package plan

import (
	"crypto/sha256"
	"fmt"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// ListStageDigests returns a digest of each stage, also for a tombstone. It is stored, so its input must not change.
func ListStageDigests(plan *jobpb.Plan) (digests [][]byte) {
	if len(plan.Stages) == 0 {
		return plan.StageDigests
	}
	for _, stage := range plan.Stages {
		digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %q %t %q %q %d", stage.FirstPhase, stage.ReducerCount,
			stage.Commands, stage.ReadsFiles, stage.GroupVariable, stage.GroupKeyPattern, stage.WorkerIndexes))
		digests = append(digests, digest[:])
	}
	return digests
}
