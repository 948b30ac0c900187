package shard

// A backup retains every blob that its snapshot may list. The entry that would unlink such a blob moves it to
// tableBackupBlob, where repair treats it like any other. A blob that was written after every snapshot costs a
// comparison for each backup, and no row.
//
// The retention begins before the snapshot is taken, and then learns its index. A row's key starts with the range of
// the numbers of the backups that may list it, so the cleanup passes over all rows of a range that still has a backup.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// MaxBackupCount bounds the backups of a shard. A further one ends the earliest that is not finished.
	MaxBackupCount = 8
	// A finished backup also replaces an unfinished one that began MaxBackupDuration before it. That one then fails to
	// finish.
	MaxBackupDuration = 6 * time.Hour
	// maxAbortedWriteCount bounds Backup.AbortedWrites. A backup with more is released, so that it fails to finish.
	maxAbortedWriteCount = maxPendingCount
)

var (
	recoveryKey = []byte{tableRecovery}
	// backupCursorPrefix sorts after every table.
	backupCursorPrefix = []byte{0xff}
)

// numberRange holds the numbers of the backups that may list a row of tableBackupBlob. first is zero if no earlier
// backup was retained, and before format version 5.
type numberRange struct{ first, last uint64 }

// makeKeyPrefix puts first behind a writer of zero, which no blob has. So the rows of each range are adjacent.
func (r numberRange) makeKeyPrefix() []byte {
	if r.first == 0 {
		return makeKey(tableBackupBlob, r.last, "")
	}
	return binary.BigEndian.AppendUint64(makeSequenceKey(tableBackupBlob, r.last, 0), r.first)
}

func makeBackupBlobKey(numbers numberRange, blobID *blobpb.WriteID) []byte {
	key := binary.BigEndian.AppendUint64(numbers.makeKeyPrefix(), blobID.GetWriter())
	return binary.BigEndian.AppendUint64(key, blobID.GetSequence())
}

func parseBackupBlobKey(key []byte) numberRange {
	const blobIDSize = 16
	numbers := numberRange{last: parseNumber(key)}
	if prefix := key[:len(key)-blobIDSize]; len(prefix) > numberKeySize {
		numbers.first = binary.BigEndian.Uint64(prefix[len(prefix)-8:])
	}
	return numbers
}

func (m *Machine) getRecovery(forUpdate bool) *metadatapb.RecoveryState {
	return getCachedRow[metadatapb.RecoveryState](m, recoveryKey, forUpdate)
}

// mayList reports whether backup retains what the entry at index has written.
func mayList(backup *metadatapb.Backup, index uint64) bool {
	return !backup.HasExceededLimit && (backup.Index == 0 || index <= backup.Index)
}

func (m *Machine) changeRecovery(change *metadatapb.RecoveryChange) *metadatapb.Outcome {
	state := m.getRecovery(true)
	switch operation := change.Operation.(type) {
	case *metadatapb.RecoveryChange_BeginBackup:
		m.beginBackup(state, operation.BeginBackup)
	case *metadatapb.RecoveryChange_SetBackupIndex:
		backup := state.FindBackup(operation.SetBackupIndex.GetId())
		if backup == nil || backup.HasExceededLimit {
			return newOutcome(metadatapb.Code_CODE_NO_SUCH_BACKUP)
		}
		backup.Index = cmp.Or(backup.Index, operation.SetBackupIndex.Index)
	case *metadatapb.RecoveryChange_FinishBackup:
		backup := state.FindBackup(operation.FinishBackup)
		if backup == nil || backup.HasExceededLimit || backup.Index == 0 {
			return newOutcome(metadatapb.Code_CODE_NO_SUCH_BACKUP)
		}
		backup.IsFinished, backup.AbortedWrites = true, nil
		m.releaseBackups(func(other *metadatapb.Backup) bool {
			return other.Rank < backup.Rank &&
				(other.IsFinished || backup.UnixMs-other.UnixMs > MaxBackupDuration.Milliseconds())
		})
	case *metadatapb.RecoveryChange_ReleaseBackup:
		m.releaseBackups(func(backup *metadatapb.Backup) bool { return backup.Id == operation.ReleaseBackup })
	case *metadatapb.RecoveryChange_ReleaseUnfinishedBackup:
		m.releaseBackups(func(backup *metadatapb.Backup) bool {
			return backup.Id == operation.ReleaseUnfinishedBackup && !backup.IsFinished
		})
	case *metadatapb.RecoveryChange_EndBackupAtLimit:
		if backup := state.FindBackup(operation.EndBackupAtLimit); backup != nil {
			backup.HasExceededLimit, backup.RetainedCount, backup.RetainedBytes = true, 0, 0
			m.cleanupRevision++
		}
	case *metadatapb.RecoveryChange_EndJobs:
		m.endJobs()
	case *metadatapb.RecoveryChange_RecordCheck:
		recordRestoreCheck(state, operation.RecordCheck)
	case *metadatapb.RecoveryChange_AbortRestoredWrite:
		m.abortRestoredWrite(operation.AbortRestoredWrite)
	case *metadatapb.RecoveryChange_AddLockFence:
		return m.addLockFence(state, operation.AddLockFence)
	case *metadatapb.RecoveryChange_RemoveLockFence:
		state.LockFences = slices.DeleteFunc(state.LockFences, func(id uint64) bool { return id == operation.RemoveLockFence })
	}
	return nil
}

func (m *Machine) beginBackup(state *metadatapb.RecoveryState, request *metadatapb.Backup) {
	if state.FindBackup(request.GetId()) != nil {
		return
	}
	if len(state.Backups) >= MaxBackupCount {
		position := slices.IndexFunc(state.Backups, func(backup *metadatapb.Backup) bool { return !backup.IsFinished })
		evicted := state.Backups[max(position, 0)]
		m.releaseBackups(func(backup *metadatapb.Backup) bool { return backup == evicted })
	}
	state.Backups = append(state.Backups, &metadatapb.Backup{
		Id: request.GetId(), Rank: request.GetRank(), UnixMs: request.GetUnixMs(), LimitBytes: request.GetLimitBytes(),
		Number: m.allocateNumber(), BegunMs: m.header.TimeMs, IsLimitDefault: request.GetIsLimitDefault(),
	})
}

func (m *Machine) releaseBackups(isReleased func(*metadatapb.Backup) bool) {
	state := m.getRecovery(true)
	state.Backups = slices.DeleteFunc(state.Backups, isReleased)
	m.cleanupRevision++
}

// unlinkVersion ends the last reference to a version, apart from those of backups.
func (m *Machine) unlinkVersion(bucketID uint64, version *metadatapb.Object) {
	record := metadatapb.BlobRecord{BucketId: bucketID, Key: version.GetKey(), VersionId: version.GetVersionId()}
	record.Blob = version.GetBlob()
	m.unlinkBlob(&record, getWriteIndex(version))
}

func getWriteIndex(version *metadatapb.Object) uint64 {
	return cmp.Or(version.GetFirstIndex(), version.GetIndex())
}

// isListed reports whether some backup may list what the entry at writeIndex has written, and what is still linked.
func (m *Machine) isListed(writeIndex uint64) bool {
	return slices.ContainsFunc(m.getRecovery(false).Backups, func(backup *metadatapb.Backup) bool {
		return mayList(backup, writeIndex)
	})
}

// unlinkBlob queues the deletion of record's copies, or retains them. writeIndex is that of the entry that linked them.
// A restore drops the intermediate outputs, so no backup retains those.
func (m *Machine) unlinkBlob(record *metadatapb.BlobRecord, writeIndex uint64) {
	copies, backups := record.Blob.GetCopies(), m.getRecovery(false).Backups
	if writeIndex <= m.getRecovery(false).RestoredIndex && m.HasVersion(format.Version5) &&
		cluster.IsStagedFile(record.BucketId, record.Key) {
		// A lost entry may have published the file. Its nodes keep the copies, for salvage.
		m.forgetCopies(copies)
		return
	}
	if !m.isListed(writeIndex) || len(copies) == 0 || cluster.IsIntermediateBucket(record.BucketId) {
		m.unlinkCopies(copies)
		return
	}
	numbers, isCharged := numberRange{last: backups[len(backups)-1].Number}, false
	for _, backup := range m.getRecovery(true).Backups {
		switch {
		case backup.HasExceededLimit:
		case mayList(backup, writeIndex) || !m.HasVersion(format.Version5):
			backup.RetainedCount, backup.RetainedBytes = backup.RetainedCount+1, backup.RetainedBytes+record.Blob.Size
			isCharged = true
		case !isCharged:
			numbers.first = backup.Number + 1
		}
	}
	key := makeBackupBlobKey(numbers, record.Blob.Id)
	m.putRow(key, &metadatapb.BlobRecord{
		Kind: metadatapb.OwnerKind_OWNER_KIND_BACKUP, BucketId: record.BucketId, Key: record.Key, Blob: record.Blob,
		VersionId: record.VersionId, UploadId: record.UploadId, PartNumber: record.PartNumber,
	})
	m.linkCopies(copies, key)
}

// recordAbortedWrite tells the backups whose snapshot may have write as undecided. A restore cannot find that out.
func (m *Machine) recordAbortedWrite(write *pendingWrite) {
	for _, backup := range slices.Clone(m.getRecovery(false).Backups) {
		if backup.IsFinished || write.Index == 0 || !mayList(backup, write.Index) {
			continue
		}
		m.getRecovery(true)
		id := &blobpb.WriteID{Writer: write.Mutation.Writer, Sequence: write.Mutation.Sequence}
		if backup.AbortedWrites = append(backup.AbortedWrites, id); len(backup.AbortedWrites) > maxAbortedWriteCount {
			m.releaseBackups(func(other *metadatapb.Backup) bool { return other == backup })
		}
	}
}

// getRetainedRange returns the start of the rows in tableBackupBlob that some backup may list, and the table's end.
func getRetainedRange(state *metadatapb.RecoveryState) (lower, upper []byte) {
	upper = []byte{tableBackupBlob + 1}
	for _, backup := range state.GetBackups() {
		if !backup.HasExceededLimit {
			return makeKey(tableBackupBlob, backup.Number, ""), upper
		}
	}
	return upper, upper
}

// findUnlistedBlobs returns up to maxUnlinksPerStep rows of tableBackupBlob, from cursor on, that no backup may list.
func (r *rowReader) findUnlistedBlobs(state *metadatapb.RecoveryState, cursor []byte) (rowKeys [][]byte) {
	upper := []byte{tableBackupBlob + 1}
	for cursor != nil && bytes.Compare(cursor, upper) < 0 {
		lower := cursor
		cursor = nil
		r.scanRange(lower, upper, func(key, _ []byte) bool {
			numbers := parseBackupBlobKey(key)
			if slices.ContainsFunc(state.GetBackups(), func(backup *metadatapb.Backup) bool {
				return !backup.HasExceededLimit && numbers.first <= backup.Number && backup.Number <= numbers.last
			}) {
				cursor = computePrefixEnd(numbers.makeKeyPrefix())
				return false
			}
			rowKeys = append(rowKeys, bytes.Clone(key))
			return len(rowKeys) < maxUnlinksPerStep
		})
	}
	return rowKeys
}

// removeBackupBlob is idempotent. A row stays obsolete, because every later backup has a higher number.
func (m *Machine) removeBackupBlob(rowKey []byte) {
	if record := getRow[metadatapb.BlobRecord](&m.rowReader, rowKey); record != nil {
		m.unlinkCopies(record.Blob.GetCopies())
		m.deleteRow(rowKey)
	}
}

// readRecovery adds the undecided writes of a restore, and of the backups that are not finished.
func (q *queryRun) readRecovery() {
	state := cmp.Or(getRow[metadatapb.RecoveryState](&q.rowReader, recoveryKey), &metadatapb.RecoveryState{})
	if q.answer.Recovery = state; state.Check != nil {
		q.visitUndecidedWrites(func(write *metadatapb.PendingWrite) {
			if object := write.Mutation.GetPutObject().Object; write.Restored {
				restored := &metadatapb.RestoredWrite{BucketId: write.Mutation.Bucket.Id, Key: object.Key, Blob: object.Blob}
				state.RestoredWrites = append(state.RestoredWrites, restored)
			}
		})
	}
	for _, backup := range state.Backups {
		if backup.IsFinished || backup.Index == 0 {
			continue
		}
		q.visitUndecidedWrites(func(write *metadatapb.PendingWrite) {
			if write.ArrivalIndex <= backup.Index {
				id := &blobpb.WriteID{Writer: write.Mutation.Writer, Sequence: write.Mutation.Sequence}
				backup.UndecidedWrites = append(backup.UndecidedWrites, id)
			}
		})
	}
}

func (q *queryRun) visitUndecidedWrites(visit func(*metadatapb.PendingWrite)) {
	q.scanPrefix([]byte{tablePending}, func(key, value []byte) {
		for _, write := range decodeRow[metadatapb.PendingList](&q.rowReader, key, value).Writes {
			if isStaged(write.Mutation) && !write.Finalized {
				visit(write)
			}
		}
	})
}
