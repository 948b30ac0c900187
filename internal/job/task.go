package job

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

var intermediateBucket = &clusterpb.Bucket{Id: cluster.IntermediateBucketID, Generation: 1, CopiesPerSite: 1}

// NewFailure returns a failure with a formatted message.
func NewFailure(code api.TaskErrorCode, format string, arguments ...any) *jobpb.Failure {
	return &jobpb.Failure{Code: string(code), Message: fmt.Sprintf(format, arguments...)}
}

// GetFileName returns the base name of key, under which a task sees the object. It is empty if key ends in a slash.
func GetFileName(key string) string {
	_, name := path.Split(key)
	return name
}

func getBucket(plan *jobpb.Plan, id uint64) *clusterpb.Bucket {
	for _, bucket := range plan.Buckets {
		if bucket.Id == id {
			return bucket
		}
	}
	return nil
}

// FormatURL returns the URL of a key in one of the plan's buckets.
func FormatURL(plan *jobpb.Plan, bucketID uint64, key string) string {
	return location{getBucket(plan, bucketID).GetName(), key}.String()
}

// GetRowKey returns the key of the task's row within its stage: BUCKET NUL KEY for an input, and the
// big-endian reducer index otherwise. Bytewise order of these keys is input order.
func GetRowKey(plan *jobpb.Plan, task *jobpb.Task) []byte {
	if task.Stage > 0 {
		return binary.BigEndian.AppendUint32(nil, task.Reducer)
	}
	bucket := getBucket(plan, task.Input.BucketId).GetName()
	rowKey := make([]byte, 0, len(bucket)+1+len(task.Input.Key))
	return append(append(append(rowKey, bucket...), 0), task.Input.Key...)
}

// parseInputRowKey is the inverse of GetRowKey for stage 0.
func parseInputRowKey(rowKey []byte) location {
	bucket, key, _ := strings.Cut(string(rowKey), "\x00")
	return location{bucket, key}
}

// IsFinalStage reports whether the stage's outputs are the job's outputs.
func IsFinalStage(plan *jobpb.Plan, stage uint32) bool { return int(stage) == len(plan.Stages)-1 }

// GetPartitionCount returns the number of partitions in each output of the stage.
func GetPartitionCount(plan *jobpb.Plan, stage uint32) int {
	if IsFinalStage(plan, stage) {
		return 1
	}
	return int(plan.Stages[stage+1].ReducerCount)
}

// IsPassThrough reports whether the stage stores no outputs, because a single reducer reads the inputs in place.
func IsPassThrough(plan *jobpb.Plan, stage uint32) bool {
	return len(plan.Stages[stage].Commands) == 0 && GetPartitionCount(plan, stage) == 1
}

func getOutputRoot(plan *jobpb.Plan) string { return plan.OutputPrefix + plan.Id + "/" }

func getIntermediateRoot(plan *jobpb.Plan) string { return plan.Id + "/" }

func getFinalKey(plan *jobpb.Plan, task *jobpb.Task) string {
	if task.Stage > 0 {
		return fmt.Sprintf("%sreduce-%05d%s", getOutputRoot(plan), task.Reducer, plan.OutputSuffix)
	}
	return getOutputRoot(plan) + getBucket(plan, task.Input.BucketId).GetName() + "/" + task.Input.Key + plan.OutputSuffix
}

// GetOutputLocation returns the bucket and key of the task's output. They select the shard of its row, so
// they depend on nothing but the plan and the task's identity. A task whose final key exceeds the
// size limit never runs, and its failure is stored under an intermediate key.
func GetOutputLocation(plan *jobpb.Plan, task *jobpb.Task) (*clusterpb.Bucket, string) {
	if IsFinalStage(plan, task.Stage) {
		if key := getFinalKey(plan, task); len(key) <= maxKeySize {
			return plan.OutputBucket, key
		}
	}
	digest := sha256.Sum256(GetRowKey(plan, task))
	return intermediateBucket, getIntermediateRoot(plan) + strconv.Itoa(int(task.Stage)) + "/" + hex.EncodeToString(digest[:16])
}

// NewRow returns the row that records result for task.
func NewRow(plan *jobpb.Plan, task *jobpb.Task, result *jobpb.Result) (*metadatapb.TaskResult, error) {
	result.FormatVersion = format.Current
	if input := task.Input.GetObject(); input != nil {
		result.InputEtag = input.FormatETag()
	}
	body, err := result.MarshalVT()
	bucket, key := GetOutputLocation(plan, task)
	return &metadatapb.TaskResult{
		JobId: plan.Id, Phase: task.Stage, Task: GetRowKey(plan, task), Failed: result.Failure != nil,
		OutputBucketId: bucket.Id, OutputKey: key, Body: body,
	}, err
}

// DecodeResult decodes the body of row.
func DecodeResult(row *metadatapb.TaskResult) (*jobpb.Result, error) {
	result := &jobpb.Result{}
	if err := result.UnmarshalVT(row.Body); err != nil {
		return nil, rpc.Errorf(rpc.Corrupt, "decode result of job %s: %w", row.JobId, err)
	}
	if err := format.CheckVersion("a job's result", result.FormatVersion); err != nil {
		return nil, fmt.Errorf("job %s: %w", row.JobId, err)
	}
	return result, nil
}

// CommitRow commits a row that has no output. It returns the task's committed row, which may be another attempt's.
func CommitRow(ctx context.Context, records *metadata.Client, row *metadatapb.TaskResult) (*metadatapb.TaskResult, error) {
	winner, err := records.CommitResult(ctx, nil, nil, row, nil)
	if errors.Is(err, metadata.ErrResultExists) {
		return winner, nil
	}
	return row, err
}

// NewCommittedOutcome returns the outcome that reports a committed row.
func NewCommittedOutcome(row *metadatapb.TaskResult) (*jobpb.Outcome, error) {
	result, err := DecodeResult(row)
	if err != nil {
		return nil, err
	}
	outcome := &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED, RemoteInput: result.RemoteInput}
	if row.Failed {
		outcome.Kind = jobpb.OutcomeKind_OUTCOME_KIND_FAILED
	} else if result.Stderr != "" {
		outcome.HasStderr, outcome.StderrLastLine = true, getLastLine(result.Stderr)
	}
	return outcome, nil
}
