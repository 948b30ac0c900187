// Package result builds, encodes and summarizes the result of a task.
package result

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func ComputeTaskHash(stage uint32, rowKey []byte) uint64 {
	return checksum.Update(uint64(stage), rowKey)
}

// IsWithdrawnRow reports whether hashes, a record's WithdrawnTaskHashes, has the task of row.
func IsWithdrawnRow(hashes []uint64, stage uint32, row *metadatapb.TaskResult) bool {
	_, isFound := slices.BinarySearch(hashes, ComputeTaskHash(stage, row.Task))
	return isFound
}

// NewResultBatch returns an empty batch for the stage's results, and the bucket of their outputs.
func NewResultBatch(plan *jobpb.Plan, stage uint32, epoch uint64) (*metadatapb.ResultBatch, *clusterpb.Bucket) {
	batch := &metadatapb.ResultBatch{JobId: plan.Id, Phase: stage, Epoch: epoch}
	if !jobplan.IsFinalStage(plan, stage) {
		batch.Naming = &metadatapb.OutputNaming{BucketId: jobplan.GetIntermediateBucket(plan).Id, KeyPrefix: jobplan.GetIntermediateRoot(plan)}
		return batch, jobplan.GetIntermediateBucket(plan)
	}
	batch.Naming = &metadatapb.OutputNaming{BucketId: plan.OutputBucket.Id, KeyPrefix: jobplan.GetOutputRoot(plan), KeySuffix: plan.OutputSuffix}
	batch.Provenance = &metadatapb.Provenance{JobId: plan.Id, Phase: jobplan.GetLastPhase(plan, stage), SubmitterId: plan.OwnerId}
	batch.Provenance.KeyPrefixSize, batch.Provenance.KeySuffixSize = uint32(len(batch.Naming.KeyPrefix)), uint32(len(plan.OutputSuffix))
	return batch, plan.OutputBucket
}

// IsReusableVersion reports whether another job may take a result of that format version. Earlier versions took for
// successes some commands that had crashed, read a damaged input, lost a link or cut a record.
func IsReusableVersion(version uint32) bool {
	return version >= min(format.GetActive(), format.Version5)
}

// NewOutcome returns the outcome that carries result for task. output has the fields of the task's output, or none.
func NewOutcome(plan *jobpb.Plan, task *jobpb.Task, result *jobpb.Result, output *metadatapb.NewResult) (_ *jobpb.Outcome, err error) {
	result.FormatVersion = cmp.Or(result.FormatVersion, format.GetActive()) // A reused result keeps its own.
	if result.Row = jobplan.GetResultRow(task); task.Group != nil {
		result.Group = &task.Group.Value
	}
	if result.Failure == nil {
		result.InputFingerprint = jobplan.ComputeInputFingerprint(task)
	}
	if input := task.Input.GetObject(); input != nil && !jobplan.IsSheetRow(task) {
		result.InputEtag, result.InputMd5, result.InputPartCount = "", input.Md5, input.PartCount
		if len(result.Files) > 0 {
			result.InputVersion = input.FormatVersion()
		}
	}
	if len(result.PartitionSizes) > 0 {
		output.Partitions = metadatapb.EncodePartitions(result.PartitionSizes, result.PartitionChecksums)
		result.PartitionSizes, result.PartitionChecksums = nil, nil
	}
	if output.Body, err = result.MarshalVT(); err != nil {
		return nil, err
	}
	if output.Task, output.Ordinal, output.Failed = jobplan.GetRowKey(plan, task), task.Ordinal, result.Failure != nil; output.Blob != nil {
		nameOutput(plan, task, output)
	}
	outcome := SummarizeResult(result)
	outcome.Result, err = output.MarshalVT()
	return outcome, err
}

// nameOutput completes a result that has its blob, so that the shard derives the key of GetOutputLocation and the provenance.
func nameOutput(plan *jobpb.Plan, task *jobpb.Task, result *metadatapb.NewResult) {
	switch isFinal := jobplan.IsFinalStage(plan, task.Stage); {
	case isFinal && task.Stage == 0 && task.Row == nil:
		result.InputId = task.Input.Object.Blob.Id
	case isFinal && task.Stage == 0:
		if result.InputUrl = jobplan.DescribeRow(task.Row); !jobplan.IsSheetRow(task) {
			result.InputVersion = task.Input.Object.FormatVersion()
		}
	case isFinal:
		result.OutputName = strings.TrimPrefix(jobplan.GetFinalKey(plan, task), jobplan.GetOutputRoot(plan))
	case result.Blob.IsInline():
		result.Md5 = nil // The output gets no record.
	default:
		result.OutputName = jobplan.GetIntermediateName(plan, task)
	}
}

// DecodeResult decodes the body of row.
func DecodeResult(row *metadatapb.TaskResult) (*jobpb.Result, error) {
	result := &jobpb.Result{}
	if err := checkDecodedResult(row.JobId, result, result.UnmarshalVT(row.Body)); err != nil {
		return nil, err
	}
	if len(row.Partitions) > 0 {
		result.PartitionSizes, result.PartitionChecksums = metadatapb.DecodePartitions(row.Partitions)
	}
	return result, nil
}

// DecodeBodyInto replaces result by the body of one of the job's results, which it then aliases.
func DecodeBodyInto(result *jobpb.Result, jobID string, body []byte) error {
	*result = jobpb.Result{}
	return checkDecodedResult(jobID, result, result.UnmarshalVTUnsafe(body))
}

func checkDecodedResult(jobID string, result *jobpb.Result, decodeErr error) error {
	if decodeErr != nil {
		return rpc.Errorf(rpc.Corrupt, "decode result of job %s: %w", jobID, decodeErr)
	}
	if err := format.CheckVersion("a job's result", result.FormatVersion); err != nil {
		return fmt.Errorf("job %s: %w", jobID, err)
	}
	return nil
}

// SummarizeResult returns an outcome with what the job's progress counts of result.
func SummarizeResult(result *jobpb.Result) *jobpb.Outcome {
	outcome := &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED, RemoteInput: result.RemoteInput, HasFiles: len(result.Files) > 0, IsReused: result.IsReused}
	if result.Failure != nil {
		outcome.Kind = jobpb.OutcomeKind_OUTCOME_KIND_FAILED
	} else if result.Stderr != "" {
		outcome.HasStderr, outcome.StderrLastLine = true, getLastLine(result.Stderr)
	}
	return outcome
}
