package shuffle

import (
	"context"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// ScanUpstreamRows visits, in order, the rows of the previous stage that a reduce task without partitions reads.
// A group's have their outputs. It fails if the stage has another number of rows than the task expects.
func ScanUpstreamRows(
	ctx context.Context, records *metadata.Client, plan *jobpb.Plan, task *jobpb.Task,
	visit func([]*metadatapb.TaskResult) error,
) error {
	if members := task.Group.GetMembers(); len(members) > 0 {
		rows := make([]*metadatapb.TaskResult, len(members))
		for index, encoded := range members {
			rows[index] = &metadatapb.TaskResult{}
			if err := rows[index].UnmarshalVT(encoded); err != nil {
				return err
			}
		}
		return visit(rows)
	}
	grouping, err := jobplan.NewGrouping(plan.Stages[task.Stage])
	if err != nil {
		return err
	}
	stage, rowCount := task.Stage-1, int64(0)
	err = ScanRows(ctx, records, plan.Id, stage, task.Group != nil, func(rows []*metadatapb.TaskResult) (err error) {
		if rowCount += int64(len(rows)); task.Group != nil {
			if rows, err = selectMembers(grouping, task.Group.Value, rows); err != nil {
				return err
			}
		}
		return visit(rows)
	})
	if err == nil && rowCount != task.UpstreamCount {
		return fmt.Errorf("stage %d of job %s has %d result rows, expected %d", stage, plan.Id, rowCount, task.UpstreamCount)
	}
	return err
}

func selectMembers(
	grouping jobplan.Grouping, group string, rows []*metadatapb.TaskResult,
) (members []*metadatapb.TaskResult, err error) {
	members = slices.Grow(members, len(rows))
	for _, row := range rows {
		result, err := jobresult.DecodeResult(row)
		if err != nil {
			return nil, err
		}
		if value, isFound := grouping.FindGroup(row.Task, result.Row); isFound && value == group {
			members = append(members, row)
		}
	}
	return members, nil
}
