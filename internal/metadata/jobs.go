package metadata

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// resultPageRowCount is the size of the pages that ScanResults visits.
const resultPageRowCount = 16384

// jobBucketID stands for the bucket in the hash of a job's ID. No bucket has it.
const jobBucketID = 0

// PutJob creates the job if job.Revision is 0, and otherwise replaces that revision. It returns the new revision or ErrJobRevision.
func (c *Client) PutJob(ctx context.Context, job *metadatapb.Job) (uint64, error) {
	return c.putJob(ctx, job, shared)
}

// PutJobOnMajority is PutJob for a change that must succeed while a site is unreachable.
func (c *Client) PutJobOnMajority(ctx context.Context, job *metadatapb.Job) (uint64, error) {
	return c.putJob(ctx, job, directMajority)
}

func (c *Client) putJob(ctx context.Context, job *metadatapb.Job, mode delivery) (uint64, error) {
	mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_PutJob{PutJob: job}}
	if _, err := c.applyToShard(ctx, c.ComputeShard(jobBucketID, job.Id), mutation, mode); err != nil {
		return 0, err
	}
	return job.Revision + 1, nil
}

// GetJobNonce returns a value for Job.RequiredNonce that every later restore or rollback of the job's shard invalidates, or 0 if none is known.
func (c *Client) GetJobNonce(id string) uint64 {
	_, nonce, _ := c.GetConfirmedEntry(c.ComputeShard(jobBucketID, id))
	return nonce
}

// GetJob returns the job's record or ErrNoSuchJob.
func (c *Client) GetJob(ctx context.Context, id string) (*metadatapb.Job, error) {
	answer, err := c.runQuery(ctx, lookupMethod, &metadatapb.Query{Shard: c.ComputeShard(jobBucketID, id), Operation: &metadatapb.Query_GetJob{GetJob: id}})
	if err != nil {
		return nil, err
	}
	return answer.Jobs[0], nil
}

// ConfirmJob returns once both sites hold the record that GetJob has returned.
func (c *Client) ConfirmJob(ctx context.Context, id string) error {
	return c.confirmBothSites(ctx, c.ComputeShard(jobBucketID, id))
}

// ListJobs returns the jobs of ownerID, or of all users if it is 0, in order of ID. It omits tombstones.
func (c *Client) ListJobs(ctx context.Context, ownerID uint64, activeOnly bool) ([]*metadatapb.Job, error) {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ListJobs{ListJobs: &metadatapb.ListJobs{OwnerId: ownerID, ActiveOnly: activeOnly}}}
	jobsByShard, err := collectAllShards(ctx, c, query, (*metadatapb.Answer).GetJobs)
	jobs := slices.Concat(jobsByShard...)
	slices.SortFunc(jobs, func(first, second *metadatapb.Job) int { return cmp.Compare(first.Id, second.Id) })
	return jobs, err
}

// ScanJobs streams the tombstones of removed jobs, or all other jobs, in no particular order.
func (c *Client) ScanJobs(ctx context.Context, removedOnly bool, visit func(page []*metadatapb.Job) error) error {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ListJobs{ListJobs: &metadatapb.ListJobs{RemovedOnly: removedOnly}}}
	var mutex sync.Mutex
	return c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		return scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetJobs, func(page []*metadatapb.Job) error {
			mutex.Lock()
			defer mutex.Unlock()
			return visit(page)
		})
	})
}

// DeleteResults closes the job for good, and removes its result rows from every shard.
func (c *Client) DeleteResults(ctx context.Context, id string) error {
	_, err := c.applyToAllShards(ctx, &metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteResults{DeleteResults: id}}, shared)
	return err
}

// OpenJob lets every shard accept the job's results. A closed job stays closed.
// It fails with ErrJobRestored if a shard has known the ID since before its last restore.
func (c *Client) OpenJob(ctx context.Context, id string) error {
	_, err := c.applyToAllShards(ctx, &metadatapb.Mutation{Operation: &metadatapb.Mutation_OpenJob{OpenJob: id}}, shared)
	return err
}

// PhaseCounts counts the result rows of one phase.
type PhaseCounts struct{ Succeeded, Failed int64 }

func addPhaseCounts(totals map[uint32]PhaseCounts, counts []*metadatapb.PhaseCount) {
	for _, count := range counts {
		total := totals[count.Phase]
		totals[count.Phase] = PhaseCounts{total.Succeeded + count.Succeeded, total.Failed + count.Failed}
	}
}

// CloseJob makes every shard reject further results, and returns the final counts by phase. It is idempotent.
func (c *Client) CloseJob(ctx context.Context, id string) (map[uint32]PhaseCounts, error) {
	outcomes, err := c.applyToAllShards(ctx, &metadatapb.Mutation{Operation: &metadatapb.Mutation_CloseJob{CloseJob: id}}, shared)
	if err != nil {
		return nil, err
	}
	totals := map[uint32]PhaseCounts{}
	for _, outcome := range outcomes {
		addPhaseCounts(totals, outcome.GetCounts())
	}
	return totals, nil
}

// CountResults returns the current counts by phase, without a scan.
func (c *Client) CountResults(ctx context.Context, id string) (map[uint32]PhaseCounts, error) {
	counts, err := collectAllShards(ctx, c, &metadatapb.Query{Operation: &metadatapb.Query_CountResults{CountResults: id}}, (*metadatapb.Answer).GetCounts)
	if err != nil {
		return nil, err
	}
	totals := map[uint32]PhaseCounts{}
	addPhaseCounts(totals, slices.Concat(counts...))
	return totals, nil
}

// ListShardsWithoutJob returns the shards that have not opened the job. For one that has started, a restore has
// returned them to an earlier state. A replica of version 4 reports nothing.
func (c *Client) ListShardsWithoutJob(ctx context.Context, id string) (shardIDs []uint32, _ error) {
	query := &metadatapb.Query{Operation: &metadatapb.Query_CountResults{CountResults: id}}
	flagsByShard, err := collectAllShards(ctx, c, query, func(answer *metadatapb.Answer) []bool { return []bool{answer.GetIsJobUnknown()} })
	for shardID, flags := range flagsByShard {
		if slices.Contains(flags, true) {
			shardIDs = append(shardIDs, uint32(shardID))
		}
	}
	return shardIDs, err
}

// SumPublications returns the sum of the checksums of the IDs of the job's applied publications. Only a restore and the job's removal undo one.
func (c *Client) SumPublications(ctx context.Context, id string) (sum uint64, err error) {
	pages, err := collectAllShards(ctx, c, &metadatapb.Query{Operation: &metadatapb.Query_SumPublications{SumPublications: id}}, (*metadatapb.Answer).GetCounts)
	for _, page := range slices.Concat(pages...) {
		sum += uint64(page.Succeeded)
	}
	return sum, err
}

// ScanResults streams a phase's rows in task order, merged over all shards, in bounded memory.
func (c *Client) ScanResults(ctx context.Context, jobID string, phase uint32, withOutputs bool, visit func(page []*metadatapb.TaskResult) error) error {
	return c.scanResults(ctx, &metadatapb.ScanResults{JobId: jobID, Phase: phase, WithOutputs: withOutputs}, visit)
}

// maxUnorderedScanCount bounds the shards whose pages ScanResultsUnordered holds at once.
const maxUnorderedScanCount = 8

// ScanResultsUnordered is ScanResults without outputs and without the merge. It calls visit concurrently.
func (c *Client) ScanResultsUnordered(ctx context.Context, jobID string, phase uint32, visit func([]*metadatapb.TaskResult) error) error {
	request := &metadatapb.ScanResults{JobId: jobID, Phase: phase}
	query := &metadatapb.Query{Limit: maxMergePageRowCount, Operation: &metadatapb.Query_ScanResults{ScanResults: request}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxUnorderedScanCount)
	for shardID := range c.GetShardCount() {
		group.Go(func() error { return scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetResults, visit) })
	}
	return group.Wait()
}

// ScanOutputs is ScanResults with outputs, for a caller that only reads one partition of them. See metadatapb.ScanResults.
func (c *Client) ScanOutputs(ctx context.Context, jobID string, phase, partition uint32, visit func(page []*metadatapb.TaskResult) error) error {
	return c.scanResults(ctx, &metadatapb.ScanResults{JobId: jobID, Phase: phase, WithOutputs: true, ReadPartition: &partition}, visit)
}

func (c *Client) scanResults(ctx context.Context, request *metadatapb.ScanResults, visit func(page []*metadatapb.TaskResult) error) error {
	return c.scanResultsFrom(ctx, request, resultPageRowCount, visit)
}

// scanResultsFrom starts with a page of rowCount rows, and doubles that up to resultPageRowCount.
func (c *Client) scanResultsFrom(
	ctx context.Context, request *metadatapb.ScanResults, rowCount int, visit func(page []*metadatapb.TaskResult) error,
) error {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ScanResults{ScanResults: request}}
	// Rows of one task under different output keys would be a caller's bug; they must stay visible.
	m := newMerger(c, query, (*metadatapb.Answer).GetResults, func(first, second *metadatapb.TaskResult) int {
		if order := bytes.Compare(first.Task, second.Task); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(first.OutputBucketId, second.OutputBucketId), cmp.Compare(first.OutputKey, second.OutputKey))
	})
	return visitPages(ctx, visit, func(ctx context.Context) ([]*metadatapb.TaskResult, bool, error) {
		page, err := m.readRows(ctx, rowCount)
		isFull := len(page) == rowCount
		rowCount = min(2*rowCount, resultPageRowCount)
		return page, isFull, err
	})
}
