package publish

// The reused job's results need not list an input's latest files: the input may have failed there or been left out, or
// another job may have run it since. So the files that are still under the prefix say which jobs to consult.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// earlierRun is another job with this job's prefix, or a tombstone without a prefix: see hasKnownPrefix.
// Only a predecessor and an ancestor are known to have ended before this job began. Any other may be later, or running.
type earlierRun struct {
	plan *jobpb.Plan
	// isPredecessor means that it is a failed or cancelled job over the snapshot of this retry.
	isPredecessor bool
	// isAncestor means that it is in this job's chain of reused and retried jobs.
	isAncestor bool
	// isRelated means that its own chain meets that one. isRevision means that they also have the same maps, or meet
	// without another step between.
	isRelated, isRevision bool
	// hasSameCommands means that its commands in the current stage are this job's.
	hasSameCommands bool
	// movedPhases are the last phases of its other stages with those commands.
	movedPhases []uint32
	// These two describe its successful tasks of stage 0, and are set after that stage. A removed job has neither.
	// hasDeletedInput is indexed by the current stage's group.
	hasOnlyCurrentInputs bool
	hasDeletedInput      map[string]bool
}

// hasKnownPrefix is false for the tombstone of a job without a prefix, and for any tombstone from before format version 4.
func (r *earlierRun) hasKnownPrefix() bool { return r.plan.PublishBucket != nil }

// isPublishedKey reports whether the run's object at key is a published file. Its stdout may also lie under the prefix.
func (r *earlierRun) isPublishedKey(key string) bool {
	if !r.hasKnownPrefix() {
		return !strings.Contains(key, r.plan.Id+"/")
	}
	return !strings.HasPrefix(key, jobplan.GetOutputRoot(r.plan))
}

// listEarlierRuns returns, by ID, the predecessors and those other writers of the prefix that are related or have the same maps.
func (p *Publisher) listEarlierRuns(ctx context.Context, current *currentFiles) (runs map[string]*earlierRun, err error) {
	writerIDs, err := p.listOtherWriters(ctx, current)
	if err != nil {
		return nil, err
	}
	err = p.retry(func() (err error) {
		runs = map[string]*earlierRun{}
		if err := p.addWriters(ctx, current.stage, runs, writerIDs); err != nil {
			return err
		}
		predecessors, err := p.listPredecessors(ctx)
		for _, plan := range predecessors {
			runs[plan.Id] = cmp.Or(runs[plan.Id], &earlierRun{plan: plan})
			runs[plan.Id].isPredecessor = true
		}
		return err
	})
	for id, run := range runs {
		if err == nil && current.stage > 0 && writerIDs[id] {
			err = p.compareInputs(ctx, current, run)
		}
	}
	return runs, err
}

// listOtherWriters returns none without --reuse. Otherwise it returns the jobs that have objects under the prefix which
// are none of this job's files, and with them the reused job, whose results list the files that it has reused in place.
func (p *Publisher) listOtherWriters(ctx context.Context, current *currentFiles) (map[string]bool, error) {
	if p.plan.ReusedJobId == "" {
		return nil, nil
	}
	writerIDs := map[string]bool{}
	var mutex sync.Mutex
	err := p.visitOtherOutputs(ctx, current, func(_ FileLocation, stored *metadatapb.Object) error {
		mutex.Lock()
		defer mutex.Unlock()
		writerIDs[stored.Attributes.Provenance.JobId], writerIDs[p.plan.ReusedJobId] = true, true
		return nil
	})
	return writerIDs, err
}

func (p *Publisher) addWriters(ctx context.Context, stage uint32, runs map[string]*earlierRun, writerIDs map[string]bool) error {
	if len(writerIDs) == 0 {
		return nil
	}
	chains := map[string]*reuseChain{}
	own, err := p.findChain(ctx, p.plan.Id, chains)
	if err != nil {
		return err
	}
	for id := range writerIDs {
		if chain := chains[id]; chain != nil {
			runs[id] = &earlierRun{isAncestor: true}
		}
	}
	for id := range writerIDs {
		chain, err := p.findChain(ctx, id, chains)
		if err != nil {
			return err
		}
		run := cmp.Or(runs[id], &earlierRun{})
		hasSameMaps := jobplan.IsSameAnalysis(chain.plan, p.plan, 0)
		run.plan, run.isRelated = chain.plan, chain.rootID == own.rootID
		run.isRevision = chain.stepID == own.stepID || run.isRelated && hasSameMaps
		// The reused job is listed although it may have written nothing.
		if chain.isLost && id != p.plan.ReusedJobId {
			run.plan, run.isRelated, run.isRevision = &jobpb.Plan{Id: id}, true, true
		}
		run.hasSameCommands, run.movedPhases = chain.hasSameCommands(p.plan, stage), chain.listMovedPhases(p.plan, stage)
		runs[id] = run
		if !p.mayHaveSamePrefix(run.plan) || !run.isRelated && !hasSameMaps {
			delete(runs, id)
		}
	}
	return nil
}

func (p *Publisher) mayHaveSamePrefix(other *jobpb.Plan) bool {
	if other.GetPublishBucket() == nil {
		return len(other.Stages) == 0
	}
	return other.PublishBucket.Id == p.plan.PublishBucket.Id && other.PublishPrefix == p.plan.PublishPrefix
}

// reuseChain describes the chain of reused and retried jobs that ends in the job with plan.
// A job whose record a restore has lost counts as a tombstone without a prefix.
type reuseChain struct {
	plan *jobpb.Plan
	// rootID is the first job. stepID is the last one that has other maps than its parent and no --overwrite, or the first.
	rootID, stepID string
	// isLost means that a restore has lost the record of the last job, whose chain and commands are then unknown.
	isLost bool
	// provenanceCommands are those of all phases of a tombstone.
	provenanceCommands []string
}

// hasSameCommands reports whether the chain's last job has the commands of plan in the stage. A tombstone has no
// stages, so its phases with the same indexes count.
func (c *reuseChain) hasSameCommands(plan *jobpb.Plan, stage uint32) bool {
	own := plan.Stages[stage]
	if stages := c.plan.GetStages(); int(stage) < len(stages) {
		return slices.Equal(stages[stage].Commands, own.Commands)
	}
	end := int(own.FirstPhase) + len(own.Commands)
	return end <= len(c.provenanceCommands) && slices.Equal(c.provenanceCommands[own.FirstPhase:end], own.Commands)
}

// listMovedPhases returns the last phase of each reduce stage in which the chain's last job has the commands of plan
// in the stage, but at another position. A stage that plan has at that position too is compared there.
func (c *reuseChain) listMovedPhases(plan *jobpb.Plan, stage uint32) (phases []uint32) {
	if stage == 0 {
		return nil
	}
	commands, stages := plan.Stages[stage].Commands, c.plan.GetStages()
	for index := uint32(1); int(index) < len(stages); index++ {
		if slices.Equal(stages[index].Commands, commands) && (int(index) >= len(plan.Stages) || !c.hasSameCommands(plan, index)) {
			phases = append(phases, jobplan.GetLastPhase(c.plan, index))
		}
	}
	for start := 0; len(stages) == 0 && start+len(commands) <= len(c.provenanceCommands); start++ {
		isInPlace := func(own *jobpb.Stage) bool {
			return int(own.FirstPhase) == start && slices.Equal(own.Commands, commands)
		}
		if end := start + len(commands); slices.Equal(c.provenanceCommands[start:end], commands) && !slices.ContainsFunc(plan.Stages[1:], isInPlace) {
			phases = append(phases, uint32(end-1))
		}
	}
	return phases
}

// findChain adds job id and its ancestors to chains.
func (p *Publisher) findChain(ctx context.Context, id string, chains map[string]*reuseChain) (*reuseChain, error) {
	if chain := chains[id]; chain != nil {
		return chain, nil
	}
	record, err := p.findRecord(ctx, id)
	chain := &reuseChain{cmp.Or(record.GetPlan(), &jobpb.Plan{Id: id}), id, id, job.IsLostWriter(record), record.GetProvenanceCommands()}
	chains[id] = chain
	parentID := cmp.Or(record.GetRetryOfId(), chain.plan.GetReusedJobId())
	if parentID == "" {
		return chain, err
	}
	parent, err := p.findChain(ctx, parentID, chains)
	if err != nil {
		return nil, err
	}
	hasUnknownMaps := len(parent.plan.GetMapDigest()) == 0
	if chain.rootID = parent.rootID; chain.plan.Overwrites || hasUnknownMaps || jobplan.IsSameAnalysis(parent.plan, chain.plan, 0) {
		chain.stepID = parent.stepID
	}
	return chain, nil
}

// compareInputs sets run.hasOnlyCurrentInputs and run.hasDeletedInput.
func (p *Publisher) compareInputs(ctx context.Context, current *currentFiles, run *earlierRun) error {
	if len(run.plan.Stages) == 0 {
		return nil
	}
	grouping, err := jobplan.NewGrouping(p.plan.Stages[current.stage])
	if err != nil {
		return err
	}
	lacksInput := false
	run.hasDeletedInput = map[string]bool{}
	err = p.visitResults(ctx, run.plan, 0, func(publications []*Publication, _ bool) (err error) {
		for _, publication := range publications {
			if !current.hasSucceeded[0][publication.getTaskKey()] {
				group, hasGroup := grouping.FindGroup(publication.rowKey, publication.row)
				if lacksInput = true; err == nil && hasGroup && !run.hasDeletedInput[group] {
					run.hasDeletedInput[group], err = p.isInputDeleted(ctx, publication.getTaskName())
				}
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return p.retry(func() error {
		// A removal deletes the results, also during their scan.
		record, err := p.findRecord(ctx, run.plan.Id)
		run.hasOnlyCurrentInputs = !lacksInput && record != nil && !record.Removed
		return err
	})
}

// findRecord returns nil if the job does not exist.
func (p *Publisher) findRecord(ctx context.Context, id string) (*jobpb.Record, error) {
	record, err := job.GetRecord(ctx, p.objects.Metadata, id)
	if errors.Is(err, metadata.ErrNoSuchJob) {
		return nil, nil
	}
	return record, err
}

// listPredecessors returns none if another job over the snapshot is running or has succeeded, because it may have
// reused their files in place. Only a retry that format version 2 started can have such a sibling; see checkFileUsers.
func (p *Publisher) listPredecessors(ctx context.Context) (predecessors []*jobpb.Plan, _ error) {
	if p.pinOwnerID == "" {
		return nil, nil
	}
	for ids := []string{p.pinOwnerID}; len(ids) > 0; ids = ids[1:] {
		record, err := p.findRecord(ctx, ids[0])
		if err != nil {
			return nil, err
		}
		if state := record.GetState(); hasEndedWithoutSuccess(record) {
			predecessors = append(predecessors, record.Plan)
		} else if ids[0] != p.plan.Id && (state == jobpb.State_STATE_RUNNING || state == jobpb.State_STATE_SUCCEEDED) {
			return nil, nil
		}
		ids = append(ids, record.GetPinUserIds()...)
	}
	return predecessors, nil
}
