package plan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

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
	position  atomic.Pointer[scanPosition]
	// HiddenCount is the sum of that of the visited pages.
	HiddenCount int64
}

// scanPosition is where the last call of ScanPages has stopped, after inputCount inputs.
type scanPosition struct {
	cursor     []byte
	inputCount int64
	isEnd      bool
}

// NewInputScan returns a scan that starts at the shard's first input.
func NewInputScan(records *metadata.Client, plan *jobpb.Plan, shard int) *InputScan {
	scan := &InputScan{records: records, plan: plan, shard: uint32(shard), numbering: NewTaskNumbering(records, plan, shard, len(plan.SnapshotIndexes))}
	scan.position.Store(&scanPosition{})
	return scan
}

var errScanPaused = errors.New("the scan of the inputs is paused")

// ScanPages visits the next pages, until visit returns false or the shard has no more.
func (s *InputScan) ScanPages(ctx context.Context, visit func([]*jobpb.Task) (bool, error)) (hasMore bool, err error) {
	return s.ScanEncodedPages(ctx, nil, visit)
}

// ScanEncodedPages is ScanPages, but passes a page whose tasks are all an EncodedTask to visitEncoded, unless that is nil.
func (s *InputScan) ScanEncodedPages(
	ctx context.Context, visitEncoded func([]EncodedTask) (bool, error), visit func([]*jobpb.Task) (bool, error),
) (hasMore bool, err error) {
	var decoder metadata.SnapshotPageDecoder
	var tasks []*jobpb.Task
	var encodedTasks []EncodedTask
	visitPage := func(page *metadatapb.Answer) (continues bool, err error) {
		if visitEncoded != nil {
			var isEncoded bool
			if encodedTasks, isEncoded = encodeTasks(s.plan, s.numbering, page.EncodedPinned, encodedTasks); isEncoded {
				return visitEncoded(encodedTasks)
			}
		}
		inputs, err := decoder.DecodeInputs(page)
		if err == nil {
			tasks, err = BuildTasks(ctx, s.records, s.plan, inputs, tasks)
		}
		if err != nil {
			return false, err
		}
		// A dry run and a shell have no output bucket, and commit nothing.
		if s.plan.OutputBucket != nil {
			for _, task := range tasks {
				s.numbering.NumberTask(task)
			}
		}
		return visit(tasks)
	}
	position := *s.position.Load()
	err = s.records.ScanEncodedSnapshot(ctx, getSnapshot(s.plan), s.shard, position.cursor, func(page *metadatapb.Answer) error {
		s.HiddenCount += page.HiddenCount
		position.inputCount += int64(len(page.EncodedPinned))
		if continues, err := visitPage(page); err != nil || continues || len(page.Cursor) == 0 {
			return err
		}
		position.cursor = slices.Clone(page.Cursor)
		return errScanPaused
	})
	if err != nil && !errors.Is(err, errScanPaused) {
		return false, err
	}
	position.isEnd = err == nil
	s.position.Store(&position)
	return !position.isEnd, nil
}

// CountTasks returns the number of all tasks of the scan. It reads only those after the last pause, and may run beside ScanPages.
func (s *InputScan) CountTasks(ctx context.Context) (count int64, err error) {
	position := s.position.Load()
	if count = position.inputCount; !position.isEnd {
		err = s.records.ScanEncodedSnapshot(ctx, getSnapshot(s.plan), s.shard, position.cursor, func(page *metadatapb.Answer) error {
			count += int64(len(page.EncodedPinned))
			return nil
		})
	}
	return count, err
}

// BuildTasks returns one task for each input. It reuses tasks, which may be nil.
// encodeTasks must decline each input that this changes or fails.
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
		if err := CheckSidecarAttempt(plan, task.Input, sidecar); err != nil && task.Failure == nil {
			task.Failure = NewFailure(api.InputUnavailable, "%v", err)
		}
		task.Sidecars = append(task.Sidecars, sidecar)
		if sidecar.Object == nil && task.Failure == nil {
			task.Failure = NewFailure(api.InputNotFound, "sidecar %s did not exist when the job started", FormatURL(plan, sidecar.BucketId, sidecar.Key))
		}
	}
	for _, task := range tasks[:len(inputs)] {
		checkTaskSiblings(plan, task)
	}
	return tasks[:len(inputs)], cmp.Or(err, failUngroupedInputs(plan, tasks[:len(inputs)]))
}
