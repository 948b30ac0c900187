// Package shuffle reads pinned inputs and committed outputs in order, and joins them for a reducer or a client.
package shuffle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

// pinnedSource is an object of a job's snapshot.
type pinnedSource struct {
	plan   *jobpb.Plan
	pinned *metadatapb.PinnedObject
}

// NewPinnedExtent returns the extent of a whole pinned object.
func NewPinnedExtent(plan *jobpb.Plan, pinned *metadatapb.PinnedObject) Extent {
	return Extent{Blob: pinned.Object.Blob, Length: pinned.Object.Blob.GetSize(), Source: pinnedSource{plan, pinned}}
}

func (s pinnedSource) String() string {
	return jobplan.FormatURL(s.plan, s.pinned.BucketId, s.pinned.Key)
}

func (s pinnedSource) LocateBlob(ctx context.Context, objects *object.Service) (*blobpb.Blob, error) {
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	current, err := objects.Metadata.LocatePinnedObject(ctx, s.plan.SnapshotId, jobplan.NewNamedKey(s.plan, s.pinned.BucketId, s.pinned.Key))
	if err != nil {
		return nil, err
	}
	if !blobpb.IsSameWrite(current.Object.GetBlob().GetId(), s.pinned.Object.Blob.GetId()) {
		return nil, fmt.Errorf("snapshot %s returned another version of %s", s.plan.SnapshotId, s)
	}
	return current.Object.Blob, nil
}

// OutputSource is the committed output of a row.
type OutputSource struct {
	plan *jobpb.Plan
	Row  *metadatapb.TaskResult
}

// NewOutputSource returns the source of the output of row.
func NewOutputSource(plan *jobpb.Plan, row *metadatapb.TaskResult) OutputSource {
	return OutputSource{plan, row}
}

func (s OutputSource) String() string {
	switch {
	case s.Row.OutputBlobId == nil:
		return fmt.Sprintf("intermediate output of task %q", s.Row.Task)
	case s.Row.OutputBucketId == jobplan.GetIntermediateBucket(s.plan).Id:
		return "intermediate output " + s.Row.OutputKey
	}
	return "output " + jobplan.Location{Bucket: s.plan.OutputBucket.Name, Key: s.Row.OutputKey}.String()
}

func (s OutputSource) newChangedError() error {
	return fmt.Errorf("%w: %s was overwritten or deleted after its task committed it", ErrUnavailable, s)
}

func (s OutputSource) GetBucket() *clusterpb.Bucket {
	if bucket := jobplan.GetIntermediateBucket(s.plan); s.Row.OutputBucketId == bucket.Id {
		return bucket
	}
	return s.plan.OutputBucket
}

func (s OutputSource) LocateBlob(ctx context.Context, objects *object.Service) (*blobpb.Blob, error) {
	current, err := objects.GetObject(ctx, s.GetBucket(), s.Row.OutputKey)
	if errors.Is(err, metadata.ErrNoSuchKey) || IsBucketDeleted(err) || err == nil && !blobpb.IsSameWrite(current.Blob.GetId(), s.Row.OutputBlobId) {
		return nil, s.newChangedError()
	}
	return current.GetBlob(), err
}

// IsBucketDeleted reports whether err says that the bucket of a request no longer exists.
func IsBucketDeleted(err error) bool {
	return errors.Is(err, object.ErrNoSuchBucket) || errors.Is(err, object.ErrBucketReplaced)
}

// ScanRows is metadata.Client.ScanResults with a timeout for each page. visit may take any time.
func ScanRows(ctx context.Context, records *metadata.Client, jobID string, stage uint32, withOutputs bool, visit func([]*metadatapb.TaskResult) error) error {
	return metadata.ScanWithTimeout(ctx, job.RequestTimeout, func(ctx context.Context, visit func([]*metadatapb.TaskResult) error) error {
		return records.ScanResults(ctx, jobID, stage, withOutputs, visit)
	}, visit)
}

// StageRange selects bytes of a stage's committed outputs, concatenated in task order. Failed tasks contribute nothing.
type StageRange struct {
	Plan  *jobpb.Plan
	Stage uint32
	// Partition selects one partition of each shuffle output.
	Partition uint32
	// RowCount is the number of tasks in the stage. The read fails if it finds another number of rows.
	RowCount int64
	// Offset is the number of leading bytes to skip.
	Offset int64
	// WithdrawnTaskHashes is the ended job's list of tasks that count as failed despite their rows.
	WithdrawnTaskHashes []uint64
	// GroupTask, unless nil, selects the outputs of its group.
	GroupTask *jobpb.Task
	// ScanRows, unless nil, lists the rows of a final stage and checks their number. It visits no rows to flush the output.
	ScanRows func(ctx context.Context, visit func([]*metadatapb.TaskResult) error) error
	// Check, unless nil, gets each output before it is written.
	Check *inputcheck.Stream
	// Logger, unless nil, gets what the stream has waited for, at the debug level.
	Logger *slog.Logger
}

// CopyStageOutputs writes the selected bytes to output. It is the input of reducers and of `job cat`.
func CopyStageOutputs(ctx context.Context, objects *object.Service, selection StageRange, output io.Writer) error {
	// A shuffle output was terminated when it was partitioned, and a job's only output is not joined to any other.
	isOnlyOutput := jobplan.IsFinalStage(selection.Plan, selection.Stage) && selection.RowCount == 1
	var joiner *Joiner
	if !isOnlyOutput && jobplan.GetPartitionCount(selection.Plan, selection.Stage) == 1 {
		joiner = NewJoiner(selection.Plan)
	}
	// With a joiner, an extent's offset in the stream depends on the bytes of the earlier ones.
	skipSize, joinedSkipSize := selection.Offset, int64(0)
	if joiner != nil {
		skipSize, joinedSkipSize = 0, selection.Offset
	}
	statistics := &streamStatistics{start: time.Now()}
	defer statistics.logSummary(ctx, selection.Logger, objects, selection.Plan.Id)
	return copyExtents(ctx, objects, statistics, func(ctx context.Context, sink *extentSink) error {
		var rowCount int64
		scanOutputs := func(ctx context.Context, visit func([]*metadatapb.TaskResult) error) error {
			return objects.Metadata.ScanOutputs(ctx, selection.Plan.Id, selection.Stage, selection.Partition, visit)
		}
		emitRows := func(rows []*metadatapb.TaskResult) error {
			if rowCount += int64(len(rows)); len(rows) == 0 {
				return sink.startBatch(true)
			}
			extents, err := selection.listExtents(ctx, objects.Metadata, rows)
			if err != nil {
				return err
			}
			for _, extent := range extents {
				skipped := min(skipSize, extent.Length)
				skipSize, extent.Offset, extent.Length = skipSize-skipped, extent.Offset+skipped, extent.Length-skipped
				extent.joiner, extent.check = joiner, selection.Check
				if err := sink.addExtent(extent); err != nil {
					return err
				}
			}
			return nil
		}
		if selection.GroupTask != nil {
			return ScanUpstreamRows(ctx, objects.Metadata, selection.Plan, selection.GroupTask, emitRows)
		}
		if selection.ScanRows != nil {
			return selection.ScanRows(ctx, emitRows)
		}
		err := metadata.ScanWithTimeout(ctx, job.RequestTimeout, scanOutputs, emitRows)
		if err == nil && jobplan.GetPartitionCount(selection.Plan, selection.Stage) > 1 {
			// The scan has skipped rows. They are only ever deleted together with their counts.
			var counts map[uint32]metadata.PhaseCounts
			counts, err = objects.Metadata.CountResults(ctx, selection.Plan.Id)
			rowCount = counts[selection.Stage].Succeeded + counts[selection.Stage].Failed
		}
		if err == nil && rowCount != selection.RowCount {
			err = fmt.Errorf("stage %d of job %s has %d result rows, expected %d", selection.Stage, selection.Plan.Id, rowCount, selection.RowCount)
		}
		return err
	}, joinedSkipSize, output)
}

func (s StageRange) listExtents(ctx context.Context, records *metadata.Client, rows []*metadatapb.TaskResult) ([]Extent, error) {
	if jobplan.IsPassThrough(s.Plan, s.Stage) {
		return s.listInputExtents(ctx, records, rows)
	}
	partitionCount := jobplan.GetPartitionCount(s.Plan, s.Stage)
	extents := make([]Extent, 0, len(rows))
	for _, row := range rows {
		if row.Failed || jobresult.IsWithdrawnRow(s.WithdrawnTaskHashes, s.Stage, row) {
			continue
		}
		source := OutputSource{s.Plan, row}
		if row.Output == nil {
			return nil, source.newChangedError()
		}
		extent := Extent{Blob: row.Output.Blob, Length: row.Output.Blob.GetSize(), Source: source}
		if partitionCount > 1 {
			selected, err := s.findPartition(row)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", source, err)
			}
			extent.Offset, extent.Length, extent.Checksum = selected.GetOffset(), selected.GetLength(), selected.GetChecksum()
		}
		extents = append(extents, extent)
	}
	return extents, nil
}

// findPartition returns nil for an empty partition. A row of format version 1 has its index in its body.
func (s StageRange) findPartition(row *metadatapb.TaskResult) (*metadatapb.OutputRange, error) {
	if row.Range != nil {
		if end := row.Range.Offset + row.Range.Length; end > row.Output.Blob.GetSize() {
			return nil, fmt.Errorf("partition %d ends at byte %d of %d", s.Partition, end, row.Output.Blob.GetSize())
		}
		return row.Range, nil
	}
	result, err := jobresult.DecodeResult(row)
	if err != nil {
		return nil, err
	}
	if expected := jobplan.GetPartitionCount(s.Plan, s.Stage); len(result.PartitionSizes) != expected {
		return nil, fmt.Errorf("the index has %d partitions, expected %d", len(result.PartitionSizes), expected)
	}
	return metadatapb.FindPartition(metadatapb.EncodePartitions(result.PartitionSizes, result.PartitionChecksums), s.Partition), nil
}

// listInputExtents returns the pinned inputs that the rows of a pass-through stage stand for.
func (s StageRange) listInputExtents(ctx context.Context, records *metadata.Client, rows []*metadatapb.TaskResult) ([]Extent, error) {
	bucketIDs := make(map[string]uint64, len(s.Plan.Buckets))
	for _, bucket := range s.Plan.Buckets {
		bucketIDs[bucket.Name] = bucket.Id
	}
	var keys []*metadatapb.NamedKey
	for _, row := range rows {
		if input := jobplan.ParseInputRowKey(row.Task); !row.Failed {
			keys = append(keys, jobplan.NewNamedKey(s.Plan, bucketIDs[input.Bucket], input.Key))
		}
	}
	inputs, err := jobplan.GetPinnedObjects(ctx, records, s.Plan, keys...)
	extents := make([]Extent, len(inputs))
	for index, input := range inputs {
		if input.Object == nil {
			return nil, fmt.Errorf("snapshot %s lacks input %s", s.Plan.SnapshotId, jobplan.FormatURL(s.Plan, input.BucketId, input.Key))
		}
		extents[index] = NewPinnedExtent(s.Plan, input)
	}
	return extents, err
}
