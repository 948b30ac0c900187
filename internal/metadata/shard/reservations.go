package shard

// A task's files lie in other shards than its result, so they are published in two phases, with the result as the commit
// record. The first phase reserves each key, and the second one links the file, whose blob belongs to the same shard.
// That needs no space and has no condition, so it cannot fail. See journal/file-reservations.md.
//
// A reservation is an exclusive lock on its key, and excludes the holds that cover the key. So at the instant of a
// barrier no pinned key is reserved, and its snapshot has either all of a task's files or none of them.
// Likewise no key is reserved from the beginning of a backup until its snapshots, which wait for the earlier ones.

import (
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// MaxBatchFileCount bounds the files of one FileBatch.
	MaxBatchFileCount = 256
	// maxReservationCount bounds the reservations of a shard, all of which one entry may end.
	maxReservationCount = 1 << 15
	// backupSnapshotTimeout is how long a backup without snapshots refuses reservations. Its gateway may have died.
	backupSnapshotTimeout = time.Minute
)

func makeStagedKey(batch *metadatapb.FileBatch, file *metadatapb.StagedFile) []byte {
	return makeKey(tableObject, batch.StagingBucketId, batch.StagingPrefix+file.Id)
}

func validateFileBatch(bucket *metadatapb.BucketRef, batch *metadatapb.FileBatch) error {
	if bucket == nil || len(batch.Files) > MaxBatchFileCount {
		return fmt.Errorf("batch has bucket {%v} and %d files, expected a bucket and at most %d",
			bucket, len(batch.Files), MaxBatchFileCount)
	}
	return nil
}

// changesReservedKey reports whether mutation must wait for the end of a reservation.
func (m *Machine) changesReservedKey(mutation *metadatapb.Mutation) bool {
	key, found := getChangedKey(mutation)
	return found && m.reservations[key] != nil
}

// hasReservedKey reports whether isSelected accepts any reserved key.
func (m *Machine) hasReservedKey(isSelected func(objectKey) bool) bool {
	for key := range m.reservations {
		if isSelected(key) {
			return true
		}
	}
	return false
}

// waitsForHold reports whether pin defers a batch of reservations.
func (m *Machine) waitsForHold(bucketID uint64, batch *metadatapb.FileBatch, pin *pinState) bool {
	var decoder metadatapb.FileDecoder
	return batch.WaitsForHolds && slices.ContainsFunc(batch.Files, func(encoded []byte) bool {
		file, err := decoder.DecodeFile(encoded)
		return err == nil && m.holdsKey(pin, bucketID, file.Key)
	})
}

// applyToFiles decides each file by itself, unless a later epoch of the job has fenced the shard.
// file is valid only during the call of apply.
func (m *Machine) applyToFiles(
	bucketID uint64, batch *metadatapb.FileBatch,
	apply func(key objectKey, file *metadatapb.StagedFile, encoded []byte) metadatapb.Code,
) *metadatapb.Outcome {
	if batch.Epoch < m.getJobState(batch.JobId, false).Epoch {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	defer m.saveReservations()
	codes := make([]metadatapb.Code, len(batch.Files))
	var decoder metadatapb.FileDecoder
	for index, encoded := range batch.Files {
		if file, err := decoder.DecodeFile(encoded); err != nil {
			codes[index] = metadatapb.Code_CODE_INVALID
		} else {
			codes[index] = apply(objectKey{bucketID, file.Key}, file, encoded)
		}
	}
	if slices.ContainsFunc(codes, func(code metadatapb.Code) bool { return code != metadatapb.Code_CODE_OK }) {
		return &metadatapb.Outcome{ResultCodes: codes}
	}
	return nil
}

// findOwnReservation returns the reservation of key if it is that of file, and otherwise nil.
func (m *Machine) findOwnReservation(
	key objectKey, batch *metadatapb.FileBatch, file *metadatapb.StagedFile,
) *fileReservation {
	if own := m.reservations[key]; own != nil && own.group.JobId == batch.JobId && own.id == file.Id {
		return own
	}
	return nil
}

// reserveFiles never waits for a reservation, so two tasks cannot deadlock. It is idempotent.
func (m *Machine) reserveFiles(bucketID uint64, batch *metadatapb.FileBatch) *metadatapb.Outcome {
	if m.isJobEndedByRestore(batch.JobId) {
		return newOutcome(metadatapb.Code_CODE_JOB_RESTORED)
	}
	if m.getJobState(batch.JobId, false).Closed {
		return newOutcome(metadatapb.Code_CODE_JOB_CLOSED)
	}
	m.releaseOverdueBackups()
	tickets, group := m.recordWriterReports(batch), newReservationGroup(bucketID, batch)
	return m.applyToFiles(bucketID, batch, func(key objectKey, file *metadatapb.StagedFile, encoded []byte) metadatapb.Code {
		if own := m.findOwnReservation(key, batch, file); own != nil {
			// The new group has the epoch of this request.
			state := *own.getState()
			m.removeReservation(own)
			m.addReservation(group, own.fileIdentity, own.getEncodedFile(), state)
			return metadatapb.Code_CODE_OK
		}
		state, code := m.checkReservation(key, batch, file)
		if code != metadatapb.Code_CODE_OK {
			return code
		}
		stagingState, code := tickets.acquireBlob(batch, file)
		if code == metadatapb.Code_CODE_OK {
			m.addReservation(group, identifyFile(file), encoded, state|stagingState)
		}
		return code
	})
}

func lacksSnapshot(backup *metadatapb.Backup) bool {
	return backup.Index == 0 && !backup.HasExceededLimit
}

// releaseOverdueBackups makes them fail, since their snapshots could now fall between the links of one task.
func (m *Machine) releaseOverdueBackups() {
	isOverdue := func(backup *metadatapb.Backup) bool {
		return lacksSnapshot(backup) && m.header.TimeMs-backup.BegunMs > backupSnapshotTimeout.Milliseconds()
	}
	if slices.ContainsFunc(m.getRecovery(false).Backups, isOverdue) {
		m.releaseBackups(isOverdue)
	}
}

// checkReservation returns fileHasNewKey or zero.
func (m *Machine) checkReservation(
	key objectKey, batch *metadatapb.FileBatch, file *metadatapb.StagedFile,
) (state byte, _ metadatapb.Code) {
	isHeld := func(pin *pinState) bool { return m.holdsKey(pin, key.bucketID, key.key) }
	switch {
	case slices.ContainsFunc(m.getRecovery(false).Backups, lacksSnapshot):
		return 0, metadatapb.Code_CODE_BACKUP_PENDING
	case m.reservations[key] != nil || m.pending.queues[key] != nil:
		return 0, metadatapb.Code_CODE_DEFERRED
	case len(m.reservations) >= maxReservationCount:
		return 0, metadatapb.Code_CODE_OVERLOADED
	case !batch.WaitsForHolds && slices.ContainsFunc(m.holds, isHeld):
		return 0, metadatapb.Code_CODE_KEY_HELD
	}
	current := getRow[metadatapb.Object](&m.rowReader, makeKey(tableObject, key.bucketID, key.key))
	// No condition lets a task replace another task's output.
	isOwnOutput := current.GetAttributes().GetProvenance().GetJobId() == batch.JobId
	if isOwnOutput || m.checkCondition(file.Condition, current) != nil {
		return 0, metadatapb.Code_CODE_PRECONDITION_FAILED
	}
	if current == nil {
		state = fileHasNewKey
	}
	return state, metadatapb.Code_CODE_OK
}

// linkFiles publishes each file once. A file gets CODE_NO_SUCH_KEY only if a restore or the job's closing has preceded it.
func (m *Machine) linkFiles(bucket *metadatapb.BucketRef, batch *metadatapb.FileBatch) *metadatapb.Outcome {
	defer m.grantQueuedHolds()
	linker := &fileLinker{Machine: m, bucket: bucket, key: makeKey(tableObject, bucket.Id, "")}
	if !isVersioned(bucket, m.getBucket(bucket.Id, false)) {
		linker.packingRoom = m.measurePackingRoom(makeFilePhaseID(batch.JobId, bucket.Id), len(batch.Files))
	}
	return m.applyToFiles(bucket.Id, batch, func(key objectKey, file *metadatapb.StagedFile, _ []byte) metadatapb.Code {
		own, hasTicketID := m.findOwnReservation(key, batch, file), metadatapb.IsTicketFileID(file.Id)
		switch {
		case own != nil && !linker.packFile(own) && !linker.linkFile(own):
			return metadatapb.Code_CODE_NO_SUCH_KEY
		case own != nil && hasTicketID:
			m.getJobState(batch.JobId, true).PublicationSum += checksum.Compute([]byte(file.Id))
		case own != nil:
			m.putValue(makePublicationKey(batch.JobId, file.Id), nil)
		// Nothing but a link or a restore ends the reservation of a committed result. The job's end compares the sum.
		case hasTicketID && m.isJobEndedByRestore(batch.JobId),
			!hasTicketID && !m.hasRow(makePublicationKey(batch.JobId, file.Id)):
			return metadatapb.Code_CODE_NO_SUCH_KEY
		}
		return metadatapb.Code_CODE_OK
	})
}

// fileLinker links the files of one batch. It reuses its buffers, since a record is encoded at once.
type fileLinker struct {
	*Machine
	bucket  *metadatapb.BucketRef
	decoder metadatapb.FileDecoder
	record  metadatapb.Object
	key     []byte
	// packingRoom is the size of the files that packFile may still take.
	packingRoom int
}

// fillFileRecord replaces object by the record of file. current is the version that it replaces, or nil.
func fillFileRecord(object *metadatapb.Object, file *metadatapb.StagedFile, current *metadatapb.Object) {
	if file.Condition.GetKeepsTags() && file.Attributes != nil {
		file.Attributes.Tags = current.GetAttributes().GetTags()
	}
	*object = metadatapb.Object{
		Blob: file.Blob, Md5: file.Md5, ModifiedUnixMs: file.ModifiedUnixMs, Attributes: file.Attributes, Siblings: file.Siblings,
	}
}

// linkFile ends a reservation. A staged record moves to a later key of tableObject, so a scan of all blobs that is under
// way still meets it.
func (l *fileLinker) linkFile(reservation *fileReservation) (isLinked bool) {
	m, bucket, object := l.Machine, l.bucket, &l.record
	file, state := m.decodeReservedFile(&l.decoder, reservation.getEncodedFile()), *reservation.getState()
	m.removeReservation(reservation)
	l.key = append(l.key[:numberKeySize], file.Key...)
	var current *metadatapb.Object
	if state&fileHasNewKey == 0 {
		current = getRow[metadatapb.Object](&m.rowReader, l.key)
	}
	fillFileRecord(object, file, current)
	// The shards' clocks differ, so this gave the files of one task several times. Lifecycle rules read Object.ClockUnixMs.
	if !m.HasVersion(format.Version5) {
		object.ModifiedUnixMs = max(file.ModifiedUnixMs, m.header.ClockUnixMs)
	}
	if isVersioned(bucket, m.getBucket(bucket.Id, false)) {
		object.Key = file.Key
	}
	if state&fileIsStaged != 0 {
		stagedKey := reservation.makeStagedKey()
		staged := getRow[metadatapb.Object](&m.rowReader, stagedKey)
		if staged == nil {
			return false
		}
		countVersion(m.getBucket(reservation.group.StagingBucketId, true), staged, -1)
		m.deleteRow(stagedKey)
		object.Blob, object.Md5, object.PartCount, object.PartRuns = staged.Blob, staged.Md5, staged.PartCount, staged.PartRuns
	}
	m.replaceObject(bucket, l.key, current, object)
	return true
}

// releaseFiles is idempotent, and accepts files that were never reserved.
func (m *Machine) releaseFiles(bucketID uint64, batch *metadatapb.FileBatch) *metadatapb.Outcome {
	defer m.grantQueuedHolds()
	tickets := m.recordWriterReports(batch)
	return m.applyToFiles(bucketID, batch, func(key objectKey, file *metadatapb.StagedFile, _ []byte) metadatapb.Code {
		if own := m.findOwnReservation(key, batch, file); own != nil {
			m.releaseReservation(own)
		}
		if batch.DeletesStagedObjects {
			tickets.discardFile(batch, file)
		}
		return metadatapb.Code_CODE_OK
	})
}

// releaseOldReservations ends those that a job's earlier schedulers have taken for results that they did not commit.
func (m *Machine) releaseOldReservations(batch *metadatapb.FileBatch) *metadatapb.Outcome {
	// A superseded scheduler has scanned too few results.
	if batch.Epoch < m.getJobState(batch.JobId, false).Epoch {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	if m.endReservations(func(reservation *metadatapb.Reservation) bool {
		return reservation.JobId == batch.JobId && reservation.Phase == batch.Phase && reservation.Epoch < batch.Epoch
	}) {
		m.grantQueuedHolds()
	}
	return nil
}

func (m *Machine) releaseJobReservations(jobID string) {
	if m.endReservations(func(reservation *metadatapb.Reservation) bool { return reservation.JobId == jobID }) {
		m.grantQueuedHolds()
	}
}

func (m *Machine) endReservations(isSelected func(*metadatapb.Reservation) bool) (hasEndedAny bool) {
	for _, reservation := range m.reservations {
		if isSelected(reservation.group.Reservation) {
			m.releaseReservation(reservation)
			hasEndedAny = true
		}
	}
	m.saveReservations()
	return hasEndedAny
}
