package plan

// A task publishes its files at one instant, but a restore of some shards, or the deletion of a version, can undo only
// some of them. So each file names its siblings, and a job that reads two of them together checks that it has both from
// one attempt. See journal/file-reservations.md.

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxClockSkew is what a signature allows between a client and a gateway.
const maxClockSkew = 15 * time.Minute

// ComputeKeyHash returns an element of Siblings.KeyHashes. The value is stored.
func ComputeKeyHash(bucketID uint64, key string) uint64 {
	return checksum.Compute(append(binary.BigEndian.AppendUint64(nil, bucketID), key...))
}

func hasSiblings(pinned *metadatapb.PinnedObject) bool {
	return pinned.GetObject().GetSiblings() != nil
}

// CheckSiblings fails if one of objects has lost the version that a task published together with another of them.
// An object that was written later is no such case, unless a job has made its index, which must have its attributes.
func CheckSiblings(plan *jobpb.Plan, objects []*metadatapb.PinnedObject) error {
	if err := checkSiblingAttempts(plan, objects); err != nil {
		return err
	}
	for _, pair := range PairIndexes(objects) {
		if err := checkIndexVersion(plan, pair.Data, pair.Index); err != nil {
			return err
		}
	}
	return nil
}

func checkSiblingAttempts(plan *jobpb.Plan, objects []*metadatapb.PinnedObject) error {
	if len(objects) < 2 || !slices.ContainsFunc(objects, hasSiblings) {
		return nil
	}
	byKeyHash := make(map[uint64]*metadatapb.PinnedObject, len(objects))
	for _, pinned := range objects {
		byKeyHash[ComputeKeyHash(pinned.BucketId, pinned.Key)] = pinned
	}
	for _, pinned := range objects {
		for _, hash := range pinned.GetObject().GetSiblings().GetKeyHashes() {
			if other := byKeyHash[hash]; isOutdatedSibling(pinned, other) {
				return newSiblingError(plan, pinned, other)
			}
		}
	}
	return nil
}

// isOutdatedSibling takes an object whose task has published the key of other too.
func isOutdatedSibling(pinned, other *metadatapb.PinnedObject) bool {
	siblings := other.GetObject().GetSiblings()
	if other.GetObject() == nil || siblings.GetAttemptHash() == pinned.Object.Siblings.AttemptHash {
		return false
	}
	// If both tasks wrote both keys, the later one has lost a file, whatever the clocks say.
	if slices.Contains(siblings.GetKeyHashes(), ComputeKeyHash(pinned.BucketId, pinned.Key)) {
		return true
	}
	publishedUnixMs := pinned.Object.ModifiedUnixMs
	if other.Object.FirstIndex != 0 { // It has become current again.
		publishedUnixMs += maxClockSkew.Milliseconds()
	}
	return !other.IsLatestWrite && other.Object.ModifiedUnixMs < publishedUnixMs
}

func newSiblingError(plan *jobpb.Plan, first, second *metadatapb.PinnedObject) error {
	return fmt.Errorf("a task published %s and %s together, but one of them has returned to an earlier version, "+
		"as after a restore of some shards; publish both again with --overwrite",
		FormatURL(plan, first.BucketId, first.Key), FormatURL(plan, second.BucketId, second.Key))
}

// CombineTaskHashes returns Siblings.TaskHash, with 32 bits of the task's identity and 32 of all its keys.
func CombineTaskHashes(identityHash, keySetHash uint64) uint64 {
	return identityHash<<32 | keySetHash>>32
}

// haveWrittenSameKeys reports whether two values of Siblings.TaskHash agree in either half. Two attempts of one task are
// taken to write the same names.
func haveWrittenSameKeys(first, second uint64) bool {
	return first != 0 && second != 0 && (first>>32 == second>>32 || uint32(first) == uint32(second))
}

// CheckSidecarAttempt covers a task with many files, which lists only some as siblings.
// It also refuses a stale index whose name PairIndexes would not match, for which sidecar must have its attributes.
func CheckSidecarAttempt(plan *jobpb.Plan, input, sidecar *metadatapb.PinnedObject) error {
	own, other := input.GetObject().GetSiblings(), sidecar.GetObject().GetSiblings()
	if haveWrittenSameKeys(own.GetTaskHash(), other.GetTaskHash()) && own.AttemptHash != other.AttemptHash {
		return newSiblingError(plan, input, sidecar)
	}
	return checkIndexVersion(plan, input, sidecar)
}

// checkTaskSiblings fails a task whose input and sidecars do not belong together, and then drops what only that check needs.
func checkTaskSiblings(plan *jobpb.Plan, task *jobpb.Task) {
	if !hasSiblings(task.Input) && len(task.Sidecars) == 0 {
		return
	}
	objects := append([]*metadatapb.PinnedObject{task.Input}, task.Sidecars...)
	if err := CheckSiblings(plan, objects); err != nil && task.Failure == nil {
		task.Failure = NewFailure(api.InputUnavailable, "%v", err)
	}
	StripCheckedObjects(objects)
}

// StripCheckedObjects clears the fields that tasks do not need. It follows the last check of each object.
func StripCheckedObjects(objects []*metadatapb.PinnedObject) {
	for _, pinned := range objects {
		if pinned.StripForTask().Object != nil {
			pinned.Object.Siblings = nil
		}
	}
}
