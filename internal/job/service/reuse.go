package service

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/job/sortedlist"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A result can be reused if two things agree: the plans' map digests, and the fingerprints of the input's versions.

// computeMapDigest covers all of a plan that can change what the leading maps make of an input. Assets count by content.
func computeMapDigest(plan *jobpb.Plan) []byte {
	var others []string
	for _, summary := range plan.AssetSummaries {
		others = append(others, fmt.Sprintf("asset %q %s", summary.Name, summary.Digest))
	}
	for _, rule := range plan.Sidecars {
		others = append(others, fmt.Sprintf("sidecar %q %q", rule.OldSuffix, rule.NewSuffix))
	}
	if image := jobplan.GetImage(plan); image != nil {
		others = append(others, "image "+image.Digest)
	}
	for _, phase := range jobplan.ListPhases(plan, 0) {
		if digest := jobplan.GetPhaseImage(plan, phase).GetDigest(); digest != jobplan.GetImage(plan).GetDigest() {
			others = append(others, fmt.Sprintf("image of phase %d %s", phase, digest))
		}
	}
	for _, index := range plan.Stages[0].WorkerIndexes {
		others = append(others, fmt.Sprint("worker ", index))
	}
	if plan.PieceSize > 0 {
		others = append(others, fmt.Sprintf("joins bytes %t", plan.JoinsBytes))
	}
	if plan.SplitFormat != "" {
		others = append(others,
			fmt.Sprintf("split format %s %t %d", plan.SplitFormat, plan.SplitLacksHeader, plan.HeaderLineCount))
	}
	slices.Sort(others)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %d %d %d",
		plan.Stages[0].Commands, plan.Init, plan.Environment, others, plan.PieceSize, plan.RecordLineCount, jobplan.GetPartitionCount(plan, 0)))
	return digest[:]
}

// canReuseResults reports whether plan's leading maps would succeed wherever those of previous have, with the same result.
func canReuseResults(previous, plan *jobpb.Plan) bool {
	return jobplan.IsSameAnalysis(previous, plan, 0) && (plan.AllowDamagedInputs || !previous.AllowDamagedInputs)
}

// authorizeReuse checks that the user may see the reused job, and read its outputs.
func (s *Service) authorizeReuse(ctx context.Context, user *clusterpb.User, id string) error {
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return err
	}
	plan := record.Plan
	if !job.HasEnded(record) {
		return rpc.Errorf(rpc.Conflict, "job %s is still running; wait for it or cancel it before you reuse its results", id)
	}
	for _, source := range []publish.FileLocation{{Bucket: plan.OutputBucket, Key: jobplan.GetOutputRoot(plan)}, {Bucket: plan.PublishBucket, Key: plan.PublishPrefix}} {
		// Nothing can be reused from a deleted bucket.
		if source.Bucket != nil && s.objects.Member.GetMap().GetBucketByID(source.Bucket.Id) != nil {
			err = errors.Join(err, s.objects.Authorize(ctx, user, source.Bucket, source.Key, cluster.PermissionRead))
		}
	}
	return err
}

// HostChanges has, by node name, when a file that tasks on the host can see last changed, in Unix milliseconds of that node's clock.
type HostChanges map[string]int64

var errHostChanged = errors.New("a node's files have changed since one of its results")

// maxReusableRunSize is the memory beyond which a job's reusable results move to a file.
const maxReusableRunSize = 512 << 20

// ReusableOutputs holds the results that a job may take over. Each entry is the result of formatReusePrefix, the number
// of its job among those that were loaded, and an encoded jobpb.ReusedOutput. The zero value is empty.
type ReusableOutputs struct {
	// HostPrograms are those in the records of the jobs whose results are entries.
	HostPrograms []*jobpb.HostProgram

	entries  *sortedlist.List
	jobCount byte
}

// formatReusePrefix returns what starts only the entries with this jobplan.GetReuseKey.
func formatReusePrefix(key string) []byte {
	return append(binary.AppendUvarint(nil, uint64(len(key))), key...)
}

// IsEmpty reports whether Attach finds nothing.
func (r *ReusableOutputs) IsEmpty() bool { return r.entries == nil || r.entries.CountKeys() == 0 }

// EstimateSize returns the bytes of memory that r occupies.
func (r *ReusableOutputs) EstimateSize() int64 {
	if r.entries == nil {
		return 0
	}
	return r.entries.EstimateSize()
}

// Close follows the last Attach.
func (r *ReusableOutputs) Close() {
	if r.entries != nil {
		r.entries.Close()
	}
}

// ListReusableOutputs returns the results with an intact stdout of the jobs that record reuses and retries. Nodes check their files.
// It returns none if a node's files have changed since it made one of them.
func ListReusableOutputs(
	ctx context.Context, objects *object.Service, record *jobpb.Record, changes HostChanges,
) (*ReusableOutputs, error) {
	reusable := &ReusableOutputs{entries: sortedlist.New(objects.TemporaryDirectory, maxReusableRunSize)}
	err := reusable.addJobs(ctx, objects.Metadata, record, changes)
	if err == nil {
		return reusable, nil
	}
	if reusable.Close(); errors.Is(err, errHostChanged) {
		err = nil
	}
	return &ReusableOutputs{}, err
}

func (r *ReusableOutputs) addJobs(ctx context.Context, records *metadata.Client, record *jobpb.Record, changes HostChanges) error {
	for _, id := range []string{record.Plan.ReusedJobId, record.RetryOfId} {
		if id == "" {
			continue
		}
		previous, err := job.GetRecord(ctx, records, id)
		if r.jobCount++; err == nil && !previous.Removed && canReuseResults(previous.Plan, record.Plan) {
			r.HostPrograms = append(r.HostPrograms, previous.HostPrograms...)
			err = records.ScanResults(ctx, id, 0, true, func(rows []*metadatapb.TaskResult) error {
				return r.addRows(previous, rows, changes)
			})
		}
		if err != nil && !errors.Is(err, metadata.ErrNoSuchJob) {
			return err
		}
	}
	return r.entries.SortKeys(ctx)
}

func (r *ReusableOutputs) addRows(record *jobpb.Record, rows []*metadatapb.TaskResult, changes HostChanges) error {
	plan := record.Plan
	for _, row := range rows {
		if row.Output == nil {
			continue
		}
		result, err := jobresult.DecodeResult(row)
		if err != nil {
			return err
		}
		if !jobresult.IsReusableVersion(result.FormatVersion) {
			continue
		}
		if result.HostUnixMs != 0 && changes[result.NodeName] >= result.HostUnixMs {
			return errHostChanged
		}
		key := jobplan.GetReuseKey(row.Task, result.Row)
		result.Row = nil // The task has its own.
		reused := &jobpb.ReusedOutput{Blob: row.Output.Blob, Result: result}
		if !reused.Blob.IsInline() {
			reused.OutputBucket, reused.OutputKey = shuffle.NewOutputSource(plan, row).GetBucket(), row.OutputKey
		}
		for _, file := range result.Files {
			source := publish.GetFileLocation(plan, 0, row.Task, file)
			reused.FileBucket, reused.FileKeys = source.Bucket, append(reused.FileKeys, source.Key)
		}
		encoded, err := reused.MarshalVT()
		if err == nil {
			err = r.entries.AddKey(string(append(formatReusePrefix(key), r.jobCount)) + string(encoded))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// FindOutput returns the result with this jobplan.GetReuseKey, or nil. That of a retried job replaces a reused one's.
func (r *ReusableOutputs) FindOutput(key string) (*jobpb.ReusedOutput, error) {
	prefix, last := string(formatReusePrefix(key)), ""
	if err := r.entries.ScanPrefix(prefix, func(entry string) bool { last = entry; return true }); err != nil || last == "" {
		return nil, err
	}
	reused := &jobpb.ReusedOutput{}
	return reused, reused.UnmarshalVT([]byte(last[len(prefix)+1:]))
}

// Attach sets task.Reused if there is a result for the same versions.
func (r *ReusableOutputs) Attach(rowKey []byte, task *jobpb.Task) error {
	if r.IsEmpty() || task.Failure != nil {
		return nil
	}
	reused, err := r.FindOutput(jobplan.GetReuseKey(rowKey, task.Row))
	if reused == nil || err != nil {
		return err
	}
	if reused.Result.InputFingerprint == jobplan.ComputeInputFingerprint(task) {
		task.Reused = reused
	}
	return nil
}

// CopyReusedOutput writes the stdout of a reused result, wherever its copies lie by now.
func CopyReusedOutput(ctx context.Context, objects *object.Service, reused *jobpb.ReusedOutput, output io.Writer) error {
	source := shuffle.NewOutputSource(&jobpb.Plan{OutputBucket: reused.OutputBucket}, &metadatapb.TaskResult{})
	if reused.OutputBucket != nil {
		source.Row = &metadatapb.TaskResult{OutputBucketId: reused.OutputBucket.Id, OutputKey: reused.OutputKey, OutputBlobId: reused.Blob.Id}
	}
	return shuffle.CopyExtent(ctx, objects, shuffle.Extent{Blob: reused.Blob, Length: reused.Blob.GetSize(), Source: source}, output)
}
