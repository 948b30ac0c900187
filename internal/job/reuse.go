package job

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/job/jobpb"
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
	if plan.PieceSize > 0 {
		others = append(others, fmt.Sprintf("joins bytes %t", plan.JoinsBytes))
	}
	slices.Sort(others)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %d %d %d",
		plan.Stages[0].Commands, plan.Init, plan.Environment, others, plan.PieceSize, plan.RecordLineCount, GetPartitionCount(plan, 0)))
	return digest[:]
}

// computeInputFingerprint identifies the versions and the bytes of a task's input and of its sidecars, in any order.
func computeInputFingerprint(task *jobpb.Task) uint64 {
	computeTerm := func(pinned *metadatapb.PinnedObject) uint64 {
		source, encoded := pinned.GetObject().GetBlob(), make([]byte, 0, 32)
		for _, value := range [...]uint64{uint64(source.GetId().GetShard()), source.GetId().GetWriter(), source.GetId().GetSequence(), source.GetChecksum()} {
			encoded = binary.LittleEndian.AppendUint64(encoded, value)
		}
		return checksum.Compute(encoded)
	}
	fingerprint := computeTerm(task.Input)
	for _, sidecar := range task.Sidecars {
		fingerprint += computeTerm(sidecar)
	}
	return fingerprint
}

// authorizeReuse checks that the user may see the reused job, and read its outputs.
func (s *Service) authorizeReuse(ctx context.Context, user *clusterpb.User, id string) error {
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return err
	}
	plan := record.Plan
	if !HasEnded(record) {
		return rpc.Errorf(rpc.Conflict, "job %s is still running; wait for it or cancel it before you reuse its results", id)
	}
	for _, source := range []fileLocation{{plan.OutputBucket, getOutputRoot(plan)}, {plan.PublishBucket, plan.PublishPrefix}} {
		// Nothing can be reused from a deleted bucket.
		if source.bucket != nil && s.objects.Member.GetMap().GetBucketByID(source.bucket.Id) != nil {
			err = errors.Join(err, s.objects.Authorize(ctx, user, source.bucket, source.key, cluster.PermissionRead))
		}
	}
	return err
}

// ReusableOutputs holds the results that a job may take over, by row key, each as an encoded jobpb.ReusedOutput.
type ReusableOutputs map[string][]byte

// EstimateSize returns the bytes of memory that r occupies.
func (r ReusableOutputs) EstimateSize() (size int64) {
	const entrySize = 80
	for rowKey, encoded := range r {
		size += int64(entrySize + len(rowKey) + len(encoded))
	}
	return size
}

// ListReusableOutputs returns the results with an intact stdout of the jobs that record reuses and retries. Nodes check their files.
func ListReusableOutputs(ctx context.Context, records *metadata.Client, record *jobpb.Record) (ReusableOutputs, error) {
	reusable := ReusableOutputs{}
	for _, id := range []string{record.Plan.ReusedJobId, record.RetryOfId} {
		if id == "" {
			continue
		}
		previous, err := GetRecord(ctx, records, id)
		if err == nil && !previous.Removed && bytes.Equal(previous.Plan.MapDigest, record.Plan.MapDigest) {
			err = records.ScanResults(ctx, id, 0, true, func(rows []*metadatapb.TaskResult) error {
				return reusable.addRows(previous, rows, id == record.RetryOfId)
			})
		}
		if err != nil && !errors.Is(err, metadata.ErrNoSuchJob) {
			return nil, err
		}
	}
	return reusable, nil
}

func (r ReusableOutputs) addRows(record *jobpb.Record, rows []*metadatapb.TaskResult, isRetried bool) error {
	plan := record.Plan
	for _, row := range rows {
		if row.Output == nil {
			continue
		}
		result, err := DecodeResult(row)
		if err != nil {
			return err
		}
		if plan.PieceSize > 0 && result.FormatVersion < format.Version3 {
			continue // Its pieces' records may have been merged, or its input truncated.
		}
		// Format version 2 took some failed commands for successes. Its results have no ProgramChecksum, also after a retry has copied them.
		if result.ProgramChecksum == 0 && hasLeadingMap(plan) && !isRetried {
			continue
		}
		reused := &jobpb.ReusedOutput{Blob: row.Output.Blob, Result: result, SubmittedUnixMs: record.SubmittedUnixMs}
		if !reused.Blob.IsInline() {
			reused.OutputBucket, reused.OutputKey = outputSource{plan, row}.getBucket(), row.OutputKey
		}
		for _, file := range result.Files {
			source := getFileLocation(plan, 0, row.Task, file)
			reused.FileBucket, reused.FileKeys = source.bucket, append(reused.FileKeys, source.key)
		}
		if r[string(row.Task)], err = reused.MarshalVT(); err != nil {
			return err
		}
	}
	return nil
}

// Attach sets task.Reused if there is a result for the same versions.
func (r ReusableOutputs) Attach(rowKey []byte, task *jobpb.Task) error {
	encoded := r[string(rowKey)]
	if encoded == nil || task.Failure != nil {
		return nil
	}
	reused := &jobpb.ReusedOutput{}
	if err := reused.UnmarshalVT(encoded); err != nil {
		return err
	}
	// A result of format version 1 has no fingerprint. Its plan has no digest either, so only a retry, which has its pins, gets here.
	if fingerprint := reused.Result.InputFingerprint; fingerprint == 0 || fingerprint == computeInputFingerprint(task) {
		task.Reused = reused
	}
	return nil
}

// CopyReusedOutput writes the stdout of a reused result, wherever its copies lie by now.
func CopyReusedOutput(ctx context.Context, objects *object.Service, reused *jobpb.ReusedOutput, output io.Writer) error {
	source := outputSource{
		&jobpb.Plan{OutputBucket: reused.OutputBucket},
		&metadatapb.TaskResult{},
	}
	if reused.OutputBucket != nil {
		source.row = &metadatapb.TaskResult{OutputBucketId: reused.OutputBucket.Id, OutputKey: reused.OutputKey, OutputBlobId: reused.Blob.Id}
	}
	return CopyExtent(ctx, objects, Extent{Blob: reused.Blob, Length: reused.Blob.GetSize(), Source: source}, output)
}
