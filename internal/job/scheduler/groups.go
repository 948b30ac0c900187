package scheduler

// A stage with groups has one task for each value among the previous stage's results, which are immutable by then, so
// every scheduler derives the same tasks. Each task carries its members' rows: a scan for each group would be
// quadratic. See journal/task-groups.md.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// A group whose rows exceed maxMembersSize scans the stage itself.
	maxMembersSize = 2 << 20
	// One scan collects the rows of groups up to maxGroupBatchSize. They start when groupBatchOverlap tasks remain.
	maxGroupBatchSize = 64 << 20
	groupBatchOverlap = 256
)

// taskGroup summarizes the members of one group.
type taskGroup struct {
	value string
	// variables are those that all members share.
	variables                   []string
	succeededCount, failedCount int
	// unexcusedCount counts the failed members that --allow-partial does not excuse.
	unexcusedCount int
	membersSize    int
}

// stageGroups has the groups of one stage, in the order of their first members.
type stageGroups struct {
	*runner
	stage         uint32
	upstreamCount int64
	// wasOmitted has the result of addGroupTasks for the previous stage.
	wasOmitted   map[string]bool
	grouping     jobplan.Grouping
	groups       []taskGroup
	indexByValue map[string]int
}

// addGroupTasks adds the stage's tasks without a row. It returns the values of the groups whose members have all failed
// and are excused. --allow-partial excuses a failed input and such a group, but no other reduce task.
func (r *runner) addGroupTasks(
	stage uint32, finished rowKeySet, upstream stageCounts, wasOmitted map[string]bool,
) (isOmitted map[string]bool, err error) {
	plan := r.initial.Plan
	s := &stageGroups{runner: r, stage: stage, upstreamCount: upstream.succeeded + upstream.failed}
	s.wasOmitted, isOmitted = wasOmitted, map[string]bool{}
	if s.grouping, err = jobplan.NewGrouping(plan.Stages[stage]); err != nil {
		return nil, err
	}
	if err := r.retryTransient(s.listGroups); err != nil {
		return nil, err
	}
	r.post(func() {
		counts := map[uint32]int64{stage: int64(len(s.groups))}
		maps.Copy(counts, r.groupCounts)
		r.groupCounts = counts
	})
	numbering := jobplan.NewTaskNumbering(r.objects.Metadata, plan, 0, 1)
	batch, batchSize := map[string]*jobpb.Task{}, 0
	for index, group := range s.groups {
		if group.succeededCount == 0 && group.unexcusedCount == 0 {
			isOmitted[group.value] = true
		}
		task := s.newTask(index)
		if numbering.NumberTask(task); !finished.hasKey(jobplan.GetRowKey(plan, task)) {
			batch[group.value], batchSize = task, batchSize+taskOverheadSize+min(group.membersSize, maxMembersSize)
		}
		if batchSize >= maxGroupBatchSize || index == len(s.groups)-1 {
			if err := s.addBatch(batch); err != nil {
				return nil, err
			}
			batch, batchSize = map[string]*jobpb.Task{}, 0
		}
	}
	return isOmitted, nil
}

func (s *stageGroups) newTask(index int) *jobpb.Task {
	group := &s.groups[index]
	task := &jobpb.Task{
		Stage: s.stage, Reducer: uint32(index), UpstreamCount: s.upstreamCount,
		Group: &jobpb.Group{Value: group.value}, Row: &jobpb.Row{Variables: group.variables},
	}
	switch {
	case group.succeededCount == 0:
		task.Failure = jobplan.NewFailure(api.UpstreamFailed,
			"not run, because all %d tasks of the group failed", group.failedCount)
	case group.unexcusedCount > 0 && s.stage > 1:
		task.Failure = jobplan.NewFailure(api.UpstreamFailed,
			"not run, because %d of the group's reduce tasks failed", group.unexcusedCount)
	case group.unexcusedCount > 0:
		task.Failure = jobplan.NewFailure(api.UpstreamFailed,
			"not run, because %d of the group's tasks failed; --allow-partial reduces over the others", group.failedCount)
	}
	return task
}

// scanMembers visits the previous stage's rows that belong to a group.
func (s *stageGroups) scanMembers(
	visit func(value string, row *metadatapb.TaskResult, result *jobpb.Result) error,
) error {
	plan, rowCount := s.initial.Plan, int64(0)
	visitRow := func(row *metadatapb.TaskResult) error {
		result, err := jobresult.DecodeResult(row)
		if err != nil {
			return err
		}
		if !plan.Stages[s.stage].ReadsFiles {
			row.Body = nil
		}
		if value, isFound := s.grouping.FindGroup(row.Task, result.Row); isFound {
			return visit(value, row, result)
		} else if s.stage > 1 || !row.Failed {
			return fmt.Errorf("%w: phase %d groups by %s, but the tasks of the earlier group %.200q differ in it",
				table.ErrUnusable, plan.Stages[s.stage].FirstPhase, plan.Stages[s.stage].GroupVariable, result.GetGroup())
		}
		return nil
	}
	records := s.objects.Metadata
	err := records.ScanResults(s.ctx, plan.Id, s.stage-1, true, func(rows []*metadatapb.TaskResult) (err error) {
		for index := 0; index < len(rows) && err == nil; index++ {
			rowCount, err = rowCount+1, visitRow(rows[index])
		}
		return err
	})
	if err == nil && rowCount != s.upstreamCount {
		return fmt.Errorf("stage %d has %d result rows, expected %d: %w",
			s.stage-1, rowCount, s.upstreamCount, errResultsLost)
	}
	return err
}

func (s *stageGroups) listGroups() error {
	s.groups, s.indexByValue = nil, map[string]int{}
	return s.scanMembers(func(value string, row *metadatapb.TaskResult, result *jobpb.Result) error {
		variables := result.Row.GetVariables()
		index, isKnown := s.indexByValue[value]
		if !isKnown {
			value, index = strings.Clone(value), len(s.groups)
			s.indexByValue[value] = index
			s.groups = append(s.groups, taskGroup{value: value, variables: slices.Clone(variables)})
		}
		group := &s.groups[index]
		if group.variables = jobplan.KeepSharedVariables(group.variables, variables); row.Failed {
			group.failedCount++
			if isExcused := s.stage == 1 && s.initial.Plan.AllowPartial || s.wasOmitted[result.GetGroup()]; !isExcused {
				group.unexcusedCount++
			}
		} else {
			group.succeededCount, group.membersSize = group.succeededCount+1, group.membersSize+row.SizeVT()
		}
		return nil
	})
}

// addBatch gives the tasks their members, and passes them to the machine once it has nearly finished the earlier ones.
func (s *stageGroups) addBatch(batch map[string]*jobpb.Task) error {
	err := s.retryTransient(func() error {
		for _, task := range batch {
			task.Group.Members = nil
		}
		return s.scanMembers(func(value string, row *metadatapb.TaskResult, _ *jobpb.Result) error {
			task := batch[value]
			if task == nil || task.Failure != nil || row.Failed || s.groups[task.Reducer].membersSize > maxMembersSize {
				return nil
			}
			encoded, err := row.MarshalVT()
			task.Group.Members = append(task.Group.Members, encoded)
			return err
		})
	})
	if err == nil {
		err = s.waitForUnfinished(groupBatchOverlap)
	}
	if err != nil {
		return err
	}
	specs := make([]taskSpec, 0, len(batch))
	for _, group := range s.groups {
		if task := batch[group.value]; task != nil {
			specs = append(specs, newTaskSpec(task))
		}
	}
	s.post(func() {
		for _, spec := range specs {
			if s.machine.cancellation != nil {
				spec.failure = nil
			}
			s.machine.addTask(spec)
		}
	})
	return nil
}
