package publish

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// DeleteReplacedFiles follows a stage of a retry. It deletes the files that a successful task published in
// a failed or cancelled job over the same snapshot, and no longer has. Their names may differ between runs, so they would be duplicates.
func (p *Publisher) DeleteReplacedFiles(ctx context.Context, stage uint32) error {
	if p.plan.PublishBucket == nil || p.pinOwnerID == "" {
		return nil
	}
	var predecessorIDs []string
	if err := p.retry(func() (err error) { predecessorIDs, err = p.listPredecessors(ctx); return err }); err != nil {
		return err
	}
	visitResults := func(jobID string, visit func(rowKey []byte, result *jobpb.Result) error) error {
		return p.retry(func() error {
			return shuffle.ScanRows(ctx, p.objects.Metadata, jobID, stage, false, func(rows []*metadatapb.TaskResult) error {
				for _, row := range rows {
					result, err := jobresult.DecodeResult(row)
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
	for _, id := range predecessorIDs {
		if err != nil {
			break
		}
		err = visitResults(id, func(rowKey []byte, result *jobpb.Result) error {
			replaced := Publication{Publisher: p, stage: stage, rowKey: rowKey}
			for _, file := range result.Files {
				if hasSucceeded[string(rowKey)] && !isCurrent[file.Name] {
					replaced.files = append(replaced.files, file)
				}
			}
			return replaced.visitFiles(ctx, maxConcurrentFileCount, func(file *jobpb.OutputFile, target FileLocation) error {
				return p.deleteFile(ctx, target, func(stored *metadatapb.Object) bool {
					origin := stored.Attributes.GetProvenance()
					return holdsFile(stored, file) && origin.GetJobId() == id && !origin.IsShared
				})
			})
		})
	}
	return err
}

// listPredecessors returns none if another job over the snapshot is running or has succeeded, because it may have reused their files in place.
// Only a retry that format version 2 started can have such a sibling; see checkFileUsers.
func (p *Publisher) listPredecessors(ctx context.Context) (predecessorIDs []string, _ error) {
	for ids := []string{p.pinOwnerID}; len(ids) > 0; ids = ids[1:] {
		record, err := job.GetRecord(ctx, p.objects.Metadata, ids[0])
		if err != nil && !errors.Is(err, metadata.ErrNoSuchJob) {
			return nil, err
		}
		if state := record.GetState(); state == jobpb.State_STATE_FAILED || state == jobpb.State_STATE_CANCELLED {
			predecessorIDs = append(predecessorIDs, ids[0])
		} else if ids[0] != p.plan.Id && (state == jobpb.State_STATE_RUNNING || state == jobpb.State_STATE_SUCCEEDED) {
			return nil, nil
		}
		ids = append(ids, record.GetPinUserIds()...)
	}
	return predecessorIDs, nil
}
