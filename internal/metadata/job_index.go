package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxIndexedJobCount bounds the jobs that one entry adds to the index.
const maxIndexedJobCount = 256

// ScanJobIndex returns the first count jobs that request selects, or fewer if there are no more.
// It fails with ErrJobsNotIndexed until IndexOldJobs has succeeded, if a shard has jobs of an earlier format.
func (c *Client) ScanJobIndex(ctx context.Context, request *metadatapb.ScanJobIndex, count int) ([]*metadatapb.Job, error) {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ScanJobIndex{ScanJobIndex: request}}
	return newMerger(c, query, (*metadatapb.Answer).GetJobs, func(first, second *metadatapb.Job) int {
		if request.NewestFirst {
			first, second = second, first
		}
		return cmp.Or(cmp.Compare(first.IndexEntry.SubmittedUnixMs, second.IndexEntry.SubmittedUnixMs), cmp.Compare(first.Id, second.Id))
	}).readRows(ctx, count)
}

// IndexOldJobs gives each job without an index entry that of getEntry, unless that is nil. It works while a site is
// unreachable. It is idempotent and safe to run concurrently.
func (c *Client) IndexOldJobs(ctx context.Context, getEntry func(*metadatapb.Job) *metadatapb.JobIndexEntry) error {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ListJobs{ListJobs: &metadatapb.ListJobs{}}}
	return c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		propose := func(ctx context.Context, request *metadatapb.IndexJobs) error {
			mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_IndexJobs{IndexJobs: request}}
			_, err := c.applyToShard(withRowCost(ctx, credit.Job, len(request.Jobs)), shardID, mutation, directMajority)
			return err
		}
		err := scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetJobs, func(page []*metadatapb.Job) error {
			var entries []*metadatapb.Job
			for _, job := range slices.DeleteFunc(page, func(job *metadatapb.Job) bool { return job.IndexEntry != nil }) {
				if entry := getEntry(job); entry != nil {
					entries = append(entries, &metadatapb.Job{Id: job.Id, IndexEntry: entry})
				}
			}
			return forEachChunk(ctx, entries, maxIndexedJobCount, func(ctx context.Context, chunk []*metadatapb.Job) error {
				return propose(ctx, &metadatapb.IndexJobs{Jobs: chunk})
			})
		})
		if err != nil {
			return err
		}
		return propose(ctx, &metadatapb.IndexJobs{IsLast: true})
	})
}
