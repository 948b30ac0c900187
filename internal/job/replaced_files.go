package job

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// DeleteReplacedFiles follows a stage of a retry of the job retryOfID. It deletes the files that a successful task published in
// an earlier job of the chain of retries, and no longer has. Their names may differ between runs, so they would be duplicates.
func (p *Publisher) DeleteReplacedFiles(ctx context.Context, retryOfID string, stage uint32) error {
	if p.plan.PublishBucket == nil || retryOfID == "" {
		return nil
	}
	visitResults := func(jobID string, visit func(rowKey []byte, result *jobpb.Result) error) error {
		return p.retry(func() error {
			return scanRows(ctx, p.objects.Metadata, jobID, stage, false, func(rows []*metadatapb.TaskResult) error {
				for _, row := range rows {
					result, err := DecodeResult(row)
					if err == nil && !row.Failed {
						err = visit(row.Task, result)
					}
					if err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	hasSucceeded, isCurrent := map[string]bool{}, map[string]bool{}
	err := visitResults(p.plan.Id, func(rowKey []byte, result *jobpb.Result) error {
		hasSucceeded[string(rowKey)] = true
		for _, file := range result.Files {
			isCurrent[file.Name] = true
		}
		return nil
	})
	for id := retryOfID; id != "" && err == nil; {
		err = visitResults(id, func(rowKey []byte, result *jobpb.Result) error {
			replaced := Publication{Publisher: p, stage: stage, rowKey: rowKey}
			for _, file := range result.Files {
				if hasSucceeded[string(rowKey)] && !isCurrent[file.Name] {
					replaced.files = append(replaced.files, file)
				}
			}
			return replaced.visitFiles(ctx, maxConcurrentFileCount, func(file *jobpb.OutputFile, target fileLocation) error {
				return p.deleteFile(ctx, target, func(stored *metadatapb.Object) bool {
					return holdsFile(stored, file) && stored.Attributes.GetProvenance().GetJobId() == id
				})
			})
		})
		if err == nil {
			err = p.retry(func() error {
				record, err := GetRecord(ctx, p.objects.Metadata, id)
				if err == nil || errors.Is(err, metadata.ErrNoSuchJob) {
					id, err = record.GetRetryOfId(), nil
				}
				return err
			})
		}
	}
	return err
}
