package plan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// missingInputFailure is shared, since a job may have a million such inputs. It is never modified.
var missingInputFailure = NewFailure(api.InputNotFound, "the object did not exist when the job started")

func getSnapshot(plan *jobpb.Plan) *metadata.Snapshot {
	return &metadata.Snapshot{ID: plan.SnapshotId, Indexes: plan.SnapshotIndexes}
}

func NewNamedKey(plan *jobpb.Plan, bucketID uint64, key string) *metadatapb.NamedKey {
	return &metadatapb.NamedKey{Bucket: metadatapb.NewBucketRef(GetBucket(plan, bucketID)), Key: key}
}

// GetPinnedObjects returns the versions of keys in the job's snapshot, with their current copies.
func GetPinnedObjects(ctx context.Context, records *metadata.Client, plan *jobpb.Plan, keys ...*metadatapb.NamedKey) ([]*metadatapb.PinnedObject, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	return records.GetPinnedObjects(ctx, getSnapshot(plan), keys)
}

// ListSidecarKeys returns the distinct sidecar keys of an input, and a rule that does not apply to key, if any.
func ListSidecarKeys(rules []*jobpb.SidecarRule, key string) (keys []string, unmatched *jobpb.SidecarRule) {
	for _, rule := range rules {
		stem, isMatch := strings.CutSuffix(key, rule.OldSuffix)
		if !isMatch || strings.HasSuffix("/"+stem+rule.NewSuffix, "/") {
			return nil, rule
		}
		if sidecarKey := stem + rule.NewSuffix; !slices.Contains(keys, sidecarKey) {
			keys = append(keys, sidecarKey)
		}
	}
	return keys, nil
}

// InputScan lists the tasks of one shard's inputs. It holds no page between calls of ScanPages.
type InputScan struct {
	records   *metadata.Client
	plan      *jobpb.Plan
	shard     uint32
	numbering *TaskNumbering
	cursor    []byte
	// HiddenCount is the sum of that of the visited pages.
	HiddenCount int64
}

// NewInputScan returns a scan that starts at the shard's first input.
func NewInputScan(records *metadata.Client, plan *jobpb.Plan, shard int) *InputScan {
	return &InputScan{records: records, plan: plan, shard: uint32(shard), numbering: NewTaskNumbering(records, plan, shard, len(plan.SnapshotIndexes))}
}

var errScanPaused = errors.New("the scan of the inputs is paused")

// ScanPages visits the next pages, until visit returns false or the shard has no more.
func (s *InputScan) ScanPages(ctx context.Context, visit func([]*jobpb.Task) (bool, error)) (hasMore bool, err error) {
	var tasks []*jobpb.Task
	err = s.records.ScanSnapshotFrom(ctx, getSnapshot(s.plan), s.shard, s.cursor, func(page metadata.SnapshotPage) (err error) {
		s.HiddenCount += page.HiddenCount
		if tasks, err = BuildTasks(ctx, s.records, s.plan, page.Objects, tasks); err != nil {
			return err
		}
		// A dry run and a shell have no output bucket, and commit nothing.
		if s.plan.OutputBucket != nil {
			for _, task := range tasks {
				s.numbering.NumberTask(task)
			}
		}
		if continues, err := visit(tasks); err != nil || continues || len(page.NextCursor) == 0 {
			return err
		}
		s.cursor = slices.Clone(page.NextCursor)
		return errScanPaused
	})
	if errors.Is(err, errScanPaused) {
		return true, nil
	}
	return false, err
}

// CountInputs returns the number of the tasks of stage 0 whose inputs are in shard.
func CountInputs(ctx context.Context, records *metadata.Client, plan *jobpb.Plan, shard int) (count int64, err error) {
	err = records.ScanSnapshot(ctx, getSnapshot(plan), uint32(shard), func(page []*metadatapb.PinnedObject) error {
		count += int64(len(page))
		return nil
	})
	return count, err
}

// BuildTasks returns one task for each input. It reuses tasks, which may be nil.
func BuildTasks(ctx context.Context, records *metadata.Client, plan *jobpb.Plan, inputs []*metadatapb.PinnedObject, tasks []*jobpb.Task) ([]*jobpb.Task, error) {
	for len(tasks) < len(inputs) {
		tasks = append(tasks, &jobpb.Task{})
	}
	var sidecarKeys []*metadatapb.NamedKey
	var sidecarTasks []*jobpb.Task
	for index, input := range inputs {
		task := tasks[index]
		*task = jobpb.Task{Input: input}
		keys, unmatched := ListSidecarKeys(plan.Sidecars, input.Key)
		switch {
		case input.Object == nil:
			task.Failure = missingInputFailure
		case unmatched != nil && strings.HasSuffix(input.Key, unmatched.OldSuffix):
			task.Failure = NewFailure(api.InputNotFound, "the input has no sidecar %s=%s, because its file name would be empty", unmatched.OldSuffix, unmatched.NewSuffix)
		case unmatched != nil:
			task.Failure = NewFailure(api.InputNotFound, "the input has no sidecar %s=%s, because its key does not end in %[1]s", unmatched.OldSuffix, unmatched.NewSuffix)
		case plan.Table == nil && IsFinalStage(plan, 0) && getFinalKeySize(plan, task) > metadata.MaxKeyBytes:
			task.Failure = NewFailure(api.OutputKeyTooLong, "the output key would have %d bytes and the limit is %d; use a shorter output prefix or suffix", getFinalKeySize(plan, task), metadata.MaxKeyBytes)
		default:
			for _, key := range keys {
				sidecarKeys = append(sidecarKeys, NewNamedKey(plan, input.BucketId, key))
				sidecarTasks = append(sidecarTasks, task)
			}
		}
	}
	sidecars, err := GetPinnedObjects(ctx, records, plan, sidecarKeys...)
	for index, sidecar := range sidecars {
		task := sidecarTasks[index]
		task.Sidecars = append(task.Sidecars, sidecar.StripForTask())
		if sidecar.Object == nil && task.Failure == nil {
			task.Failure = NewFailure(api.InputNotFound, "sidecar %s did not exist when the job started", FormatURL(plan, sidecar.BucketId, sidecar.Key))
		}
	}
	for _, task := range tasks[:len(inputs)] {
		checkTaskSiblings(plan, task)
	}
	return tasks[:len(inputs)], cmp.Or(err, failUngroupedInputs(plan, tasks[:len(inputs)]))
}
