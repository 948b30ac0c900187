package job

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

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

func findBucketID(plan *jobpb.Plan, name string) uint64 {
	return plan.Buckets[slices.IndexFunc(plan.Buckets, func(bucket *clusterpb.Bucket) bool { return bucket.Name == name })].Id
}

func getLastPhase(plan *jobpb.Plan, stage uint32) uint32 {
	return plan.Stages[stage].FirstPhase + uint32(len(plan.Stages[stage].Commands)) - 1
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
	return plan.OutputPrefix + plan.Id + "/" + getBucket(plan, task.Input.BucketId).GetName() + "/" + task.Input.Key + plan.OutputSuffix
}

// getFinalKeySize is the length of getFinalKey for a task of stage 0.
func getFinalKeySize(plan *jobpb.Plan, task *jobpb.Task) int {
	return len(plan.OutputPrefix) + len(plan.Id) + len(getBucket(plan, task.Input.BucketId).GetName()) + len("//") + len(task.Input.Key) + len(plan.OutputSuffix)
}

// GetOutputLocation returns the bucket and key of the task's output. They select the shard of its row, so
// they depend on nothing but the plan and the task's identity. A task whose final key exceeds the
// size limit never runs, and its failure is stored under an intermediate key.
func GetOutputLocation(plan *jobpb.Plan, task *jobpb.Task) (*clusterpb.Bucket, string) {
	if IsFinalStage(plan, task.Stage) {
		if key := getFinalKey(plan, task); len(key) <= metadata.MaxKeyBytes {
			return plan.OutputBucket, key
		}
	}
	return getIntermediateBucket(plan), getIntermediateRoot(plan) + getIntermediateName(plan, task)
}

func getIntermediateName(plan *jobpb.Plan, task *jobpb.Task) string {
	digest := sha256.Sum256(GetRowKey(plan, task))
	return strconv.Itoa(int(task.Stage)) + "/" + hex.EncodeToString(digest[:16])
}

// TaskNumbering gives tasks their shards and ordinals. Every scheduler of a job derives the same ones, because
// it numbers the same streams of tasks in the same order: the inputs of one shard, or the reducers of one stage.
type TaskNumbering struct {
	records *metadata.Client
	plan    *jobpb.Plan
	// Streams interleave, so the ordinals in each shard are dense.
	streamCount  uint64
	nextOrdinals []uint64
}

// NewTaskNumbering returns the numbering of one of a stage's streamCount streams.
func NewTaskNumbering(records *metadata.Client, plan *jobpb.Plan, stream, streamCount int) *TaskNumbering {
	return &TaskNumbering{records, plan, uint64(streamCount), slices.Repeat([]uint64{uint64(stream)}, int(records.GetShardCount()))}
}

// NumberTask numbers the stream's next task.
func (n *TaskNumbering) NumberTask(task *jobpb.Task) {
	bucket, key := GetOutputLocation(n.plan, task)
	task.Shard = n.records.ComputeShard(bucket.Id, key)
	task.Ordinal = n.nextOrdinals[task.Shard]
	n.nextOrdinals[task.Shard] += n.streamCount
}

// NewResultBatch returns an empty batch for the stage's results, and the bucket of their outputs.
func NewResultBatch(plan *jobpb.Plan, stage uint32, epoch uint64) (*metadatapb.ResultBatch, *clusterpb.Bucket) {
	batch := &metadatapb.ResultBatch{JobId: plan.Id, Phase: stage, Epoch: epoch}
	if !IsFinalStage(plan, stage) {
		batch.Naming = &metadatapb.OutputNaming{BucketId: getIntermediateBucket(plan).Id, KeyPrefix: getIntermediateRoot(plan)}
		return batch, getIntermediateBucket(plan)
	}
	batch.Naming = &metadatapb.OutputNaming{BucketId: plan.OutputBucket.Id, KeyPrefix: getOutputRoot(plan), KeySuffix: plan.OutputSuffix}
	batch.Provenance = &metadatapb.Provenance{JobId: plan.Id, Phase: getLastPhase(plan, stage), SubmitterId: plan.OwnerId}
	batch.Provenance.KeyPrefixSize, batch.Provenance.KeySuffixSize = uint32(len(batch.Naming.KeyPrefix)), uint32(len(plan.OutputSuffix))
	return batch, plan.OutputBucket
}

// NewOutcome returns the outcome that carries result for task. output has the fields of the task's output, or none.
func NewOutcome(plan *jobpb.Plan, task *jobpb.Task, result *jobpb.Result, output *metadatapb.NewResult) (_ *jobpb.Outcome, err error) {
	result.FormatVersion = format.Current
	if input := task.Input.GetObject(); input != nil {
		if result.InputEtag, result.InputMd5, result.InputPartCount = "", input.Md5, input.PartCount; result.Failure == nil {
			result.InputFingerprint = computeInputFingerprint(task)
		}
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
	if output.Task, output.Ordinal, output.Failed = GetRowKey(plan, task), task.Ordinal, result.Failure != nil; output.Blob != nil {
		nameOutput(plan, task, output)
	}
	outcome := summarizeResult(result)
	outcome.Result, err = output.MarshalVT()
	return outcome, err
}

// nameOutput completes a result that has its blob, so that the shard derives the key of GetOutputLocation and the provenance.
func nameOutput(plan *jobpb.Plan, task *jobpb.Task, result *metadatapb.NewResult) {
	switch isFinal := IsFinalStage(plan, task.Stage); {
	case isFinal && task.Stage == 0:
		result.InputId = task.Input.Object.Blob.Id
	case isFinal:
		result.OutputName = strings.TrimPrefix(getFinalKey(plan, task), getOutputRoot(plan))
	case result.Blob.IsInline():
		result.Md5 = nil // The output gets no record.
	default:
		result.OutputName = getIntermediateName(plan, task)
	}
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
	if len(row.Partitions) > 0 {
		result.PartitionSizes, result.PartitionChecksums = metadatapb.DecodePartitions(row.Partitions)
	}
	return result, nil
}

// NewCommittedOutcome returns the outcome that describes a committed row.
func NewCommittedOutcome(row *metadatapb.TaskResult) (*jobpb.Outcome, error) {
	result, err := DecodeResult(row)
	if err != nil {
		return nil, err
	}
	return summarizeResult(result), nil
}

// summarizeResult returns an outcome with what the job's progress counts of result.
func summarizeResult(result *jobpb.Result) *jobpb.Outcome {
	outcome := &jobpb.Outcome{Kind: jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED, RemoteInput: result.RemoteInput, HasFiles: len(result.Files) > 0, IsReused: result.IsReused}
	if result.Failure != nil {
		outcome.Kind = jobpb.OutcomeKind_OUTCOME_KIND_FAILED
	} else if outcome.ToolChecksum = result.ToolChecksum; result.Stderr != "" {
		outcome.HasStderr, outcome.StderrLastLine = true, getLastLine(result.Stderr)
	}
	return outcome
}
