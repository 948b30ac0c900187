package shard

// A restored shard ends its jobs, and drops what only they need: the pins and the intermediate outputs. Their bytes
// may be gone.

import (
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// restoredRevisionGap raises a job's revision above any that the lost entries have given to a scheduler.
const restoredRevisionGap = 1 << 32

// JobCanceller requests the end of a job at a restore, and reports whether it has changed job. It must be
// deterministic. A restore of format version 3 has onlyIfOverwriting.
type JobCanceller func(job *metadatapb.Job, onlyIfOverwriting bool) (isChanged bool)

// PrepareBackup restores the rows of a backup in batch, before any replica runs on them.
// backup has the ID, the index and the outcomes of staged writes from the backup's manifest, and the buckets to fence.
func PrepareBackup(shardID uint32, batch *pebble.Batch, backup *metadatapb.Backup, cancelJob JobCanceller) error {
	m := NewMachine(shardID)
	if err := m.Load(batch); err != nil {
		return err
	}
	m.batch, m.index, m.unixMs, m.CancelJob = batch, backup.Index, wallclock.Now().UnixMilli(), cancelJob
	var outcomes *metadatapb.Backup
	if m.HasVersion(format.Version4) {
		outcomes = backup
	}
	m.ratchetVersion(max(format.GetActive(), backup.ActiveVersion))
	// The earlier backups have been replaced since, and their bytes deleted.
	m.releaseBackups(func(other *metadatapb.Backup) bool { return other.Id != backup.Id })
	if own := m.getRecovery(true).FindBackup(backup.Id); own != nil {
		own.Index, own.IsFinished, own.AbortedWrites = backup.Index, true, nil
	}
	m.restoreState(outcomes)
	for id, generation := range backup.FencedGenerations {
		bucket := m.getBucket(id, true)
		bucket.FencedGeneration = max(bucket.FencedGeneration, generation)
	}
	m.pending.assignSlot()
	return m.FinishBatch(batch)
}

// EncodeRestoreCommand returns the command that does to an old replica what PrepareBackup does to a backup.
func EncodeRestoreCommand() ([]byte, error) {
	return (&metadatapb.Command{Version: format.GetActive(), UnixMs: wallclock.Now().UnixMilli(), Restored: true}).MarshalVT()
}

// restoreState takes a nil backup if no manifest has the outcomes of the staged writes: on an old replica, or before
// format version 4.
func (m *Machine) restoreState(backup *metadatapb.Backup) {
	m.restartExpiries()
	if !m.HasVersion(format.Version4) {
		m.cancelActiveJobs()
		m.resolveRestoredWrites(nil)
		return
	}
	if m.HasVersion(format.Version5) {
		m.getRecovery(true).RestoredIndex = m.index
	}
	m.dropWaitingMutations()
	m.resolveRestoredWrites(backup)
	m.endJobs()
	m.getRecovery(true).LockFences = nil
	m.getRecovery(true).Check = &metadatapb.RestoreCheck{Number: m.allocateNumber()}
}

// isFencedByRollback reports whether mutation must wait for the end of a rollback, which would undo it.
func (m *Machine) isFencedByRollback(mutation *metadatapb.Mutation) bool {
	if len(m.getRecovery(false).LockFences) == 0 || mutation.GetChangeRecovery() != nil {
		return false
	}
	return mayAddLock(mutation) || mutation.Bucket != nil && m.HasVersion(format.Version5)
}

// dropWaitingMutations drops those that wait for a hold or a staged write. None was confirmed, and no backup retains
// their copies.
func (m *Machine) dropWaitingMutations() {
	for _, deferred := range m.deferred {
		m.deleteRow(makeKey(tableDeferred, deferred.number, ""))
		m.setSequenceState(deferred.mutation, sequenceUndecided)
	}
	m.deferred, m.deferredItemCount = nil, 0
	for _, write := range slices.Clone(m.pending.writes) {
		if !isStaged(write.Mutation) {
			m.setSequenceState(write.Mutation, sequenceUndecided)
			m.pending.dequeueWrite(write)
			m.pending.removeWrite(write)
		}
	}
}

func collectWriteKeys(ids []*blobpb.WriteID) map[WriteKey]bool {
	keys := map[WriteKey]bool{}
	for _, id := range ids {
		keys[WriteKey{id.Writer, id.Sequence}] = true
	}
	return keys
}

// resolveRestoredWrites decides the staged writes as the shard did during the backup. A probe proves little any more,
// because the copies may have moved since. So a write that backup does not name is finalized, and repair completes
// its copies. Without backup, that is only a guess, which must not end a version. Such a write stays undecided until
// a resolver finds a copy, or the check after the restore has searched all storage nodes.
func (m *Machine) resolveRestoredWrites(backup *metadatapb.Backup) {
	isAborted, isUndecided := collectWriteKeys(backup.GetAbortedWrites()), collectWriteKeys(backup.GetUndecidedWrites())
	for _, write := range slices.Clone(m.pending.writes) {
		resolution := &metadatapb.Resolution{Writer: write.Mutation.Writer, Sequence: write.Mutation.Sequence}
		switch {
		case !isStaged(write.Mutation) || write.Finalized:
			continue
		case write.Index == 0 || isAborted[write.getID()]: // A held write has not been confirmed.
			resolution.Decision = metadatapb.Decision_DECISION_ABORT
		case isUndecided[write.getID()] || backup == nil && m.isOverwrite(write):
			write.Restored = m.HasVersion(format.Version4)
			m.pending.markChanged(write)
			continue
		default:
			resolution.Decision = metadatapb.Decision_DECISION_FINALIZE_UNVERIFIED
		}
		m.resolveStaged(resolution)
	}
}

// isOverwrite reports whether a restore treats write, which is in its key's queue, as one that ends a version.
func (m *Machine) isOverwrite(write *pendingWrite) bool {
	if !m.HasVersion(format.Version4) {
		isVersioned := write.Mutation.Bucket.GetVersioning() == clusterpb.Versioning_VERSIONING_ENABLED
		return m.hasReplaceableVersion(write.key) && !isVersioned
	}
	return m.hasReplaceableVersion(write.key) || m.pending.queues[write.key][0] != write
}

// abortRestoredWrite does nothing if the write has been decided, or has got another copy since searched was read.
func (m *Machine) abortRestoredWrite(searched *blobpb.Blob) {
	write := m.pending.findStaged(searched.GetId().GetWriter(), searched.GetId().GetSequence())
	if write != nil && !write.Finalized && hasAllCopies(searched.Copies, m.getNewCopies(write.Mutation)) {
		m.abortStaged(write)
	}
}

// endJobs does work for each active job and each pin. The leader's cleanup deletes the versions and outputs.
func (m *Machine) endJobs() {
	m.getRecovery(true).RestoreCount++ // This fences every job; see isJobEndedByRestore.
	m.cancelActiveJobs()
	m.endReservations(func(*metadatapb.Reservation) bool { return true })
	for _, snapshotID := range slices.Sorted(maps.Keys(m.pins)) {
		m.releasePin(snapshotID)
	}
	m.getRecovery(true).ObsoleteIntermediateIndex = m.index
	m.cleanupRevision++
}

func (m *Machine) cancelActiveJobs() {
	var keys [][]byte
	m.scanPrefix([]byte{tableActiveJob},
		func(key, _ []byte) { keys = append(keys, makeNameKey(tableJob, string(key[1:]))) })
	isVersion4 := m.HasVersion(format.Version4)
	for _, key := range keys {
		if job := getRow[metadatapb.Job](&m.rowReader, key); job != nil && m.CancelJob(job, !isVersion4) {
			if isVersion4 {
				job.Revision += restoredRevisionGap
			}
			m.putRow(key, job)
		}
	}
}

// listIntermediateRanges returns the bounds of the intermediate buckets' rows in tableObject.
func listIntermediateRanges() [][2][]byte {
	return [][2][]byte{
		{makeKey(tableObject, cluster.IntermediateBucketID, ""), makeKey(tableObject, cluster.IntermediateBucketID+1, "")},
		{makeKey(tableObject, cluster.GetIntermediateBucketID(0), ""),
			computePrefixEnd(makeKey(tableObject, math.MaxUint64, ""))},
	}
}

// isObsoleteIntermediate spares an object that lies in its record.
func isObsoleteIntermediate(state *metadatapb.RecoveryState, object *metadatapb.Object) bool {
	return len(object.GetBlob().GetCopies()) > 0 && object.Index <= state.GetObsoleteIntermediateIndex()
}

// removeIntermediate is idempotent.
func (m *Machine) removeIntermediate(rowKey []byte) {
	bucketID, object := parseNumber(rowKey), getRow[metadatapb.Object](&m.rowReader, rowKey)
	if cluster.IsIntermediateBucket(bucketID) && isObsoleteIntermediate(m.getRecovery(false), object) {
		m.supersedeVersion(m.getBucket(bucketID, true), object)
		m.deleteRow(rowKey)
	}
}

// endIntermediateRemoval does nothing if a later restore has followed the one at index.
func (m *Machine) endIntermediateRemoval(index uint64) {
	if state := m.getRecovery(true); state.ObsoleteIntermediateIndex == index {
		state.ObsoleteIntermediateIndex = 0
	}
}

// recordRestoreCheck ignores the result of an earlier restore's check.
func recordRestoreCheck(state *metadatapb.RecoveryState, check *metadatapb.RestoreCheck) {
	if state.Check == nil || state.Check.Number != check.GetNumber() {
		return
	}
	if state.Check = check; check.IsScanned && check.UnreadableCount+check.UnderreplicatedCount == 0 {
		state.Check = nil
	}
}
