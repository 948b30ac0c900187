package shard

// checkRemoval decides every removal of a version from a bucket that has had a versioned write or a lock. It reads only
// the version's own row, so neither a stale cluster map nor a restored one can weaken it. A retention never ends by the
// proposer's clock: the request must bring a time that the shard's replicas have confirmed. See journal/object-lock.md.

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func newLockedOutcome(format string, arguments ...any) *metadatapb.Outcome {
	return &metadatapb.Outcome{Code: metadatapb.Code_CODE_LOCKED, Message: fmt.Sprintf(format, arguments...)}
}

// checkRemoval returns nil if version, which may be nil, can be removed.
func (m *Machine) checkRemoval(version *metadatapb.Object, override *metadatapb.LockOverride) *metadatapb.Outcome {
	if version.GetLock().HasLegalHold() {
		return newLockedOutcome("version %s has a legal hold", version.FormatVersionID())
	}
	return m.checkRetention(version, override)
}

// checkRetention returns nil if version has no retention, or one that override ends.
func (m *Machine) checkRetention(version *metadatapb.Object, override *metadatapb.LockOverride) *metadatapb.Outcome {
	lock, mode := version.GetLock(), "compliance"
	switch lock.GetMode() {
	case clusterpb.RetentionMode_RETENTION_MODE_NONE:
		return nil
	case clusterpb.RetentionMode_RETENTION_MODE_GOVERNANCE:
		if mode = "governance"; override.GetBypassesGovernance() {
			return nil
		}
	}
	endUnixMs := m.computeRetentionEnd(lock, override.GetReachedUnixMs())
	if endUnixMs <= override.GetReachedUnixMs() {
		return nil
	}
	return newLockedOutcome("version %s is retained in %s mode until %s",
		version.FormatVersionID(), mode, time.UnixMilli(endUnixMs).UTC().Format(time.RFC3339))
}

// computeRetentionEnd counts a default retention that was dated in a gap of the shard's clock from the end of that gap,
// because its writer's clock may have been behind. A gap that is still open ends at nowUnixMs at the earliest.
func (m *Machine) computeRetentionEnd(lock *metadatapb.Lock, nowUnixMs int64) int64 {
	if lock.PeriodMs == 0 {
		return lock.RetainUntilUnixMs
	}
	if lock.PeriodIndex >= m.header.ClockIndex {
		return max(lock.RetainUntilUnixMs, nowUnixMs+lock.PeriodMs)
	}
	endUnixMs := lock.RetainUntilUnixMs
	for _, gap := range m.header.ClockGaps {
		if gap.StartIndex <= lock.PeriodIndex && lock.PeriodIndex <= gap.EndIndex {
			endUnixMs = max(endUnixMs, gap.EndUnixMs+lock.PeriodMs)
		}
	}
	return endUnixMs
}

// deriveLock returns the lock of a new version, or nil. A requested retention replaces the bucket's default.
func (m *Machine) deriveLock(bucket *metadatapb.BucketRef, version *metadatapb.Object) *metadatapb.Lock {
	requested, rule := version.Attributes.GetRequestedLock(), bucket.GetObjectLock()
	const none = clusterpb.RetentionMode_RETENTION_MODE_NONE
	if requested == nil && rule.GetMode() == none {
		return nil
	}
	lock := &metadatapb.Lock{
		Mode: requested.GetMode(), RetainUntilUnixMs: requested.GetRetainUntilUnixMs(), LegalHold: requested.GetLegalHold(),
		ChangeIndex: m.index,
	}
	if lock.Mode != none || rule.GetMode() == none {
		return lock
	}
	start := time.UnixMilli(max(version.ModifiedUnixMs, m.header.ClockUnixMs)).UTC()
	lock.Mode, lock.RetainUntilUnixMs = rule.Mode, start.AddDate(int(rule.Years), 0, int(rule.Days)).UnixMilli()
	lock.PeriodMs, lock.PeriodIndex = lock.RetainUntilUnixMs-start.UnixMilli(), m.index
	return lock
}

// mergeLock returns the lock that results from change. isWeaker is set unless its retention includes that of previous.
func mergeLock(previous, change *metadatapb.Lock) (merged *metadatapb.Lock, isWeaker bool) {
	merged = new(metadatapb.Lock)
	proto.Merge(merged, previous)
	if change.GetLegalHold() != metadatapb.LegalHold_LEGAL_HOLD_NEVER_SET {
		merged.LegalHold = change.LegalHold
		return merged, false
	}
	if isWeaker = change.GetMode() != merged.Mode || change.GetRetainUntilUnixMs() < merged.RetainUntilUnixMs; isWeaker {
		merged.PeriodMs, merged.PeriodIndex = 0, 0
	}
	merged.Mode, merged.RetainUntilUnixMs = change.GetMode(), change.GetRetainUntilUnixMs()
	return merged, isWeaker
}

func (m *Machine) setLock(bucketID uint64, request *metadatapb.SetLock) *metadatapb.Outcome {
	version := m.findVersion(bucketID, request.Key, request.VersionId)
	if code := classifyLookup(version, request.VersionId); code != metadatapb.Code_CODE_OK {
		return &metadatapb.Outcome{Code: code, Object: version}
	}
	merged, isWeaker := mergeLock(version.Lock, request.Lock)
	if rejection := m.checkRetention(version, request.LockOverride); isWeaker && rejection != nil {
		return rejection
	}
	if version.Lock = merged; request.Lock.IsActiveAt(0) {
		merged.ChangeIndex = m.index
	}
	m.putRow(makeVersionKey(bucketID, version), version)
	// The version may predate versioning. From now on, no write of the bucket takes the unversioned path.
	bucket := m.getBucket(bucketID, true)
	bucket.LastOrdinal = max(bucket.LastOrdinal, 1)
	return newVersionOutcome(version)
}

// changesLock reports whether request may change its version.
func (m *Machine) changesLock(bucketID uint64, request *metadatapb.SetLock) bool {
	version := m.findVersion(bucketID, request.Key, request.VersionId)
	merged, _ := mergeLock(version.GetLock(), request.Lock)
	return version != nil && !proto.Equal(merged, version.Lock)
}

// mayAddLock includes the fence of a bucket's generation, which confirms a new default retention.
func mayAddLock(mutation *metadatapb.Mutation) bool {
	return mutation.Bucket.GetObjectLock() != nil || mutation.GetSetLock() != nil || mutation.GetFenceBucket() != nil
}

// addLockFence refuses each later mutation that may add a lock. It succeeds once the earlier ones have executed.
func (m *Machine) addLockFence(state *metadatapb.RecoveryState, id uint64) *metadatapb.Outcome {
	if !slices.Contains(state.LockFences, id) {
		state.LockFences = append(state.LockFences, id)
	}
	isPending := slices.ContainsFunc(m.pending.writes, func(write *pendingWrite) bool { return mayAddLock(write.Mutation) })
	for _, deferred := range m.deferred {
		isPending = isPending || mayAddLock(deferred.mutation)
	}
	if isPending {
		return newOutcome(metadatapb.Code_CODE_LOCKS_PENDING)
	}
	return nil
}
