// Package plan interprets the immutable plan of a job: its limits, its tasks, their identities and their output keys.
package plan

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

var SharedBucket = cluster.NewIntermediateBucket(cluster.IntermediateBucketID)

func GetIntermediateBucket(plan *jobpb.Plan) *clusterpb.Bucket {
	return cmp.Or(plan.IntermediateBucket, SharedBucket)
}

func HasLeadingMap(plan *jobpb.Plan) bool { return len(plan.Stages[0].Commands) > 0 }

// IsReadAsFiles reports whether the next stage reads the files of this one.
func IsReadAsFiles(plan *jobpb.Plan, stage uint32) bool {
	return !IsFinalStage(plan, stage) && plan.Stages[stage+1].ReadsFiles
}

// ComputeInputFingerprint identifies the versions and the bytes of a task's input and of its sidecars, in any order.
func ComputeInputFingerprint(task *jobpb.Task) uint64 {
	computeTerm := func(index int, pinned *metadatapb.PinnedObject) uint64 {
		source, encoded := pinned.GetObject().GetBlob(), make([]byte, 0, 32)
		for _, value := range [...]uint64{uint64(source.GetId().GetShard()), source.GetId().GetWriter(), source.GetId().GetSequence(), source.GetChecksum()} {
			encoded = binary.LittleEndian.AppendUint64(encoded, value)
		}
		if IsSheetRow(task) {
			encoded = append(encoded, task.Row.Paths[index]...)
		}
		return checksum.Compute(encoded)
	}
	var fingerprint uint64
	for index, pinned := range ListObjects(task) {
		fingerprint += computeTerm(index, pinned)
	}
	return fingerprint
}

// NewFailure returns a failure with a formatted message.
func NewFailure(code api.TaskErrorCode, format string, arguments ...any) *jobpb.Failure {
	return &jobpb.Failure{Code: string(code), Message: fmt.Sprintf(format, arguments...)}
}

// GetFileName returns the base name of key, under which a task sees the object. Trailing slashes do not count.
func GetFileName(key string) string {
	_, name := path.Split(strings.TrimRight(key, "/"))
	return name
}

func GetBucket(plan *jobpb.Plan, id uint64) *clusterpb.Bucket {
	for _, bucket := range plan.Buckets {
		if bucket.Id == id {
			return bucket
		}
	}
	return nil
}

func FindBucketID(plan *jobpb.Plan, name string) uint64 {
	return plan.Buckets[slices.IndexFunc(plan.Buckets, func(bucket *clusterpb.Bucket) bool { return bucket.Name == name })].Id
}

func GetLastPhase(plan *jobpb.Plan, stage uint32) uint32 {
	return plan.Stages[stage].FirstPhase + uint32(len(plan.Stages[stage].Commands)) - 1
}

// FormatURL returns the URL of a key in one of the plan's buckets.
func FormatURL(plan *jobpb.Plan, bucketID uint64, key string) string {
	return Location{GetBucket(plan, bucketID).GetName(), key}.String()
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

func GetOutputRoot(plan *jobpb.Plan) string { return plan.OutputPrefix + plan.Id + "/" }

func GetIntermediateRoot(plan *jobpb.Plan) string { return plan.Id + "/" }

func GetFinalKey(plan *jobpb.Plan, task *jobpb.Task) string {
	return string(appendFinalKey(make([]byte, 0, usualKeySize), plan, task))
}

// usualKeySize lets most output keys be built on the stack.
const usualKeySize = 256

func appendFinalKey(key []byte, plan *jobpb.Plan, task *jobpb.Task) []byte {
	switch key = append(append(append(key, plan.OutputPrefix...), plan.Id...), '/'); {
	case task.Stage > 0:
		key = append(key, fmt.Sprintf("reduce-%05d", task.Reducer)...)
	case task.Row != nil:
		key = append(key, task.Row.Name...)
	default:
		key = append(append(append(key, GetBucket(plan, task.Input.BucketId).GetName()...), '/'), task.Input.Key...)
	}
	return append(key, plan.OutputSuffix...)
}

// getFinalKeySize is the length of getFinalKey for a task of stage 0.
func getFinalKeySize(plan *jobpb.Plan, task *jobpb.Task) int {
	return len(plan.OutputPrefix) + len(plan.Id) + len(GetBucket(plan, task.Input.BucketId).GetName()) + len("//") + len(task.Input.Key) + len(plan.OutputSuffix)
}

// GetOutputLocation returns the bucket and key of the task's output. They select the shard of its row, so
// they depend on nothing but the plan and the task's identity. A task whose final key exceeds the
// size limit never runs, and its failure is stored under an intermediate key.
func GetOutputLocation(plan *jobpb.Plan, task *jobpb.Task) (*clusterpb.Bucket, string) {
	bucket, key := buildOutputLocation(make([]byte, 0, usualKeySize), plan, task)
	return bucket, string(key)
}

// buildOutputLocation overwrites buffer with the key.
func buildOutputLocation(buffer []byte, plan *jobpb.Plan, task *jobpb.Task) (*clusterpb.Bucket, []byte) {
	if IsFinalStage(plan, task.Stage) {
		if key := appendFinalKey(buffer[:0], plan, task); len(key) <= metadata.MaxKeyBytes {
			return plan.OutputBucket, key
		}
	}
	return GetIntermediateBucket(plan), appendIntermediateName(append(buffer[:0], GetIntermediateRoot(plan)...), plan, task)
}

func GetIntermediateName(plan *jobpb.Plan, task *jobpb.Task) string {
	return string(appendIntermediateName(make([]byte, 0, usualKeySize), plan, task))
}

func appendIntermediateName(name []byte, plan *jobpb.Plan, task *jobpb.Task) []byte {
	digest := sha256.Sum256(GetRowKey(plan, task))
	return hex.AppendEncode(append(strconv.AppendUint(name, uint64(task.Stage), 10), '/'), digest[:16])
}

// TaskNumbering gives tasks their shards and ordinals. Every scheduler of a job derives the same ones, because
// it numbers the same streams of tasks in the same order: the inputs of one shard, or the reducers of one stage.
type TaskNumbering struct {
	records *metadata.Client
	plan    *jobpb.Plan
	// Streams interleave, so the ordinals in each shard are dense.
	streamCount  uint64
	nextOrdinals []uint64
	keyBuffer    []byte
}

// NewTaskNumbering returns the numbering of one of a stage's streamCount streams.
func NewTaskNumbering(records *metadata.Client, plan *jobpb.Plan, stream, streamCount int) *TaskNumbering {
	return &TaskNumbering{records, plan, uint64(streamCount), slices.Repeat([]uint64{uint64(stream)}, int(records.GetShardCount())), nil}
}

// NumberTask numbers the stream's next task.
func (n *TaskNumbering) NumberTask(task *jobpb.Task) {
	bucket, key := buildOutputLocation(n.keyBuffer, n.plan, task)
	task.Shard, n.keyBuffer = n.records.ComputeShard(bucket.Id, aliasString(key)), key
	task.Ordinal = n.nextOrdinals[task.Shard]
	n.nextOrdinals[task.Shard] += n.streamCount
}
