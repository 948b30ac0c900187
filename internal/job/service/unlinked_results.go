package service

// A result is committed before its files are linked. A scheduler counts it only afterwards, and so must a gateway that
// reads the shards. The reservations are read after the results, so a file that they lack has been linked.

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// selectLinkedRows returns those of rows, results of a stage of a running job, whose files exist.
func (s *Service) selectLinkedRows(
	ctx context.Context, jobID string, stage uint32, rows []*metadatapb.TaskResult,
) (linked []*metadatapb.TaskResult, _ error) {
	var isReserved map[string]bool
	for _, row := range rows {
		result, err := jobresult.DecodeResult(row)
		if err == nil && len(result.Files) > 0 && isReserved == nil {
			var files []*metadatapb.StagedFile
			files, err = s.objects.Metadata.ListReservedFiles(ctx, jobID, stage)
			isReserved = map[string]bool{}
			for _, file := range files {
				isReserved[file.Id] = true
			}
		}
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(result.Files, func(file *jobpb.OutputFile) bool { return isReserved[file.StagedId] }) {
			linked = append(linked, row)
		}
	}
	return linked, nil
}

// countPublishingTasks returns the number of the job's tasks of stage 0 that have reservations. Some may have no result.
func (s *Service) countPublishingTasks(ctx context.Context, jobID string) (count int64, _ error) {
	files, err := s.objects.Metadata.ListReservedFiles(ctx, jobID, 0)
	isCounted := map[uint64]bool{}
	for _, file := range files {
		if hash := file.Siblings.GetAttemptHash(); file.Siblings == nil || !isCounted[hash] {
			isCounted[hash] = true
			count++
		}
	}
	return count, err
}
