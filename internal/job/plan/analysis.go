package plan

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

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

// HasSameStage reports whether both plans have the stage, with the same commands and the same division into tasks.
func HasSameStage(earlier, plan *jobpb.Plan, stage uint32) bool {
	digests, ownDigests := ListStageDigests(earlier), ListStageDigests(plan)
	return int(stage) < min(len(digests), len(ownDigests)) && bytes.Equal(digests[stage], ownDigests[stage])
}

// ListGroupedStages returns the stages that have groups, also for a tombstone since format version 5.
func ListGroupedStages(plan *jobpb.Plan) (grouped []*jobpb.GroupedStage) {
	if len(plan.Stages) == 0 {
		return plan.GroupedStages
	}
	for index, stage := range plan.Stages {
		if index := uint32(index); HasGroups(plan, index) {
			grouped = append(grouped, &jobpb.GroupedStage{
				Stage: index, LastPhase: GetLastPhase(plan, index), GroupVariable: stage.GroupVariable, GroupKeyPattern: stage.GroupKeyPattern,
			})
		}
	}
	return grouped
}

// FindSameGrouping returns the stage of earlier if both plans form its groups alike, and otherwise nil. earlier may be a tombstone.
func FindSameGrouping(earlier, plan *jobpb.Plan, stage uint32) *jobpb.GroupedStage {
	for _, grouped := range ListGroupedStages(earlier) {
		if grouped.Stage == stage && HasGroups(plan, stage) &&
			grouped.GroupVariable == plan.Stages[stage].GroupVariable && grouped.GroupKeyPattern == plan.Stages[stage].GroupKeyPattern {
			return grouped
		}
	}
	return nil
}

// HasSameGrouping reports whether FindSameGrouping finds the stage.
func HasSameGrouping(earlier, plan *jobpb.Plan, stage uint32) bool {
	return FindSameGrouping(earlier, plan, stage) != nil
}

// IsSameAnalysis reports whether both plans make the same of equal inputs, up to lastStage. earlier may be a tombstone,
// and so may plan if lastStage is 0. The map digest covers the variables, the assets and the init command of all stages.
func IsSameAnalysis(earlier, plan *jobpb.Plan, lastStage uint32) bool {
	if len(earlier.GetMapDigest()) == 0 || !bytes.Equal(earlier.MapDigest, plan.MapDigest) {
		return false
	}
	joinsOutputs := plan.PieceSize > 0 || lastStage > 0
	if joinsOutputs && (earlier.JoinsText != plan.JoinsText || earlier.JoinsBytes != plan.JoinsBytes) {
		return false
	}
	for stage := uint32(1); stage <= lastStage; stage++ {
		hasOtherImage := func(phase uint32) bool {
			return GetPhaseImage(earlier, phase).GetDigest() != GetPhaseImage(plan, phase).GetDigest()
		}
		if !HasSameStage(earlier, plan, stage) || slices.ContainsFunc(ListPhases(plan, stage), hasOtherImage) {
			return false
		}
	}
	return true
}
