package shard

// A task's files lie in other shards than its result, so they are published in two phases, with the result as the commit
// record. The first phase reserves each key, and usually writes the file's staged object, which belongs to the same shard.
// The second one renames that. It needs no space and has no condition, so it cannot fail. See journal/file-reservations.md.
//
// A reservation is an exclusive lock on its key, and excludes the holds that cover the key. So at the instant of a
// barrier no pinned key is reserved, and its snapshot has either all of a task's files or none of them.
// Likewise no key is reserved from the beginning of a backup until its snapshots, which wait for the earlier ones.

import (
	"fmt"
	"slices"
	"time"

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

func makeReservationKey(key objectKey) []byte {
	return makeKey(tableReservation, key.bucketID, key.key)
}

func makeStagedKey(batch *metadatapb.FileBatch, file *metadatapb.StagedFile) []byte {
	return makeKey(tableObject, batch.StagingBucketId, batch.StagingPrefix+file.Id)
}

func (m *Machine) loadReservations() {
	m.reservations = map[objectKey]*metadatapb.Reservation{}
	m.scanPrefix([]byte{tableReservation}, func(key, value []byte) {
		reservation := decodeRow[metadatapb.Reservation](&m.rowReader, key, value)
		m.reservations[objectKey{parseNumber(key), string(key[numberKeySize:])}] = reservation
	})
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
	return batch.WaitsForHolds && slices.ContainsFunc(batch.Files, func(file *metadatapb.StagedFile) bool {
		return m.holdsKey(pin, bucketID, file.Key)
	})
}

// applyToFiles decides each file by itself, unless a later epoch of the job has fenced the shard.
func (m *Machine) applyToFiles(
	bucketID uint64, batch *metadatapb.FileBatch, apply func(objectKey, *metadatapb.StagedFile) metadatapb.Code,
) *metadatapb.Outcome {
	if batch.Epoch < m.getJobState(batch.JobId, false).Epoch {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	codes := make([]metadatapb.Code, len(batch.Files))
	for index, file := range batch.Files {
		codes[index] = apply(objectKey{bucketID, file.Key}, file)
	}
	if slices.ContainsFunc(codes, func(code metadatapb.Code) bool { return code != metadatapb.Code_CODE_OK }) {
		return &metadatapb.Outcome{ResultCodes: codes}
	}
	return nil
}

// findOwnReservation returns the reservation of key if it is that of file, and otherwise nil.
func (m *Machine) findOwnReservation(
	key objectKey, batch *metadatapb.FileBatch, file *metadatapb.StagedFile,
) *metadatapb.Reservation {
	reservation := m.reservations[key]
	if reservation.GetJobId() == batch.JobId && reservation.GetFile().GetId() == file.Id {
		return reservation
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
	tickets := m.recordWriterReports(batch)
	return m.applyToFiles(bucketID, batch, func(key objectKey, file *metadatapb.StagedFile) metadatapb.Code {
		if m.findOwnReservation(key, batch, file) == nil {
			code := m.checkReservation(key, batch, file)
			if code == metadatapb.Code_CODE_OK {
				code = tickets.ensureStagedObject(batch, file)
			}
			if code != metadatapb.Code_CODE_OK {
				return code
			}
		}
		file.Blob, file.Md5 = nil, nil
		m.reservations[key] = &metadatapb.Reservation{JobId: batch.JobId, Phase: batch.Phase, Epoch: batch.Epoch, File: file}
		m.putRow(makeReservationKey(key), m.reservations[key])
		return metadatapb.Code_CODE_OK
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

func (m *Machine) checkReservation(
	key objectKey, batch *metadatapb.FileBatch, file *metadatapb.StagedFile,
) metadatapb.Code {
	isHeld := func(pin *pinState) bool { return m.holdsKey(pin, key.bucketID, key.key) }
	switch {
	case slices.ContainsFunc(m.getRecovery(false).Backups, lacksSnapshot):
		return metadatapb.Code_CODE_BACKUP_PENDING
	case m.reservations[key] != nil || m.pending.queues[key] != nil:
		return metadatapb.Code_CODE_DEFERRED
	case len(m.reservations) >= maxReservationCount:
		return metadatapb.Code_CODE_OVERLOADED
	case !batch.WaitsForHolds && slices.ContainsFunc(m.holds, isHeld):
		return metadatapb.Code_CODE_KEY_HELD
	}
	current := getRow[metadatapb.Object](&m.rowReader, makeKey(tableObject, key.bucketID, key.key))
	// No condition lets a task replace another task's output.
	if current.GetAttributes().GetProvenance().GetJobId() == batch.JobId || m.checkCondition(file.Condition, current) != nil {
		return metadatapb.Code_CODE_PRECONDITION_FAILED
	}
	return metadatapb.Code_CODE_OK
}

// linkFiles publishes each file once. A file gets CODE_NO_SUCH_KEY only if a restore or the job's closing has preceded it.
func (m *Machine) linkFiles(bucket *metadatapb.BucketRef, batch *metadatapb.FileBatch) *metadatapb.Outcome {
	defer m.grantQueuedHolds()
	return m.applyToFiles(bucket.Id, batch, func(key objectKey, file *metadatapb.StagedFile) metadatapb.Code {
		publicationKey := makePublicationKey(batch.JobId, file.Id)
		if reservation := m.findOwnReservation(key, batch, file); reservation != nil {
			m.endReservation(key)
			if m.renameStagedObject(bucket, batch, reservation.File) {
				m.putValue(publicationKey, nil)
				return metadatapb.Code_CODE_OK
			}
		}
		if m.hasRow(publicationKey) {
			return metadatapb.Code_CODE_OK
		}
		return metadatapb.Code_CODE_NO_SUCH_KEY
	})
}

// renameStagedObject moves a record to a later key of tableObject, so a scan of all blobs that is under way still meets it.
func (m *Machine) renameStagedObject(
	bucket *metadatapb.BucketRef, batch *metadatapb.FileBatch, file *metadatapb.StagedFile,
) bool {
	stagedKey, key := makeStagedKey(batch, file), makeKey(tableObject, bucket.Id, file.Key)
	staged := getRow[metadatapb.Object](&m.rowReader, stagedKey)
	if staged == nil {
		return false
	}
	countVersion(m.getBucket(batch.StagingBucketId, true), staged, -1)
	m.deleteRow(stagedKey)

	current := getRow[metadatapb.Object](&m.rowReader, key)
	if file.Condition.GetKeepsTags() && file.Attributes != nil {
		file.Attributes.Tags = current.GetAttributes().GetTags()
	}
	m.replaceObject(bucket, key, current, &metadatapb.Object{
		Key: file.Key, Blob: staged.Blob, Md5: staged.Md5, PartCount: staged.PartCount, PartRuns: staged.PartRuns,
		ModifiedUnixMs: max(file.ModifiedUnixMs, m.header.ClockUnixMs), Attributes: file.Attributes,
		Siblings: file.Siblings,
	})
	return true
}

// releaseFiles is idempotent, and accepts files that were never reserved.
func (m *Machine) releaseFiles(bucketID uint64, batch *metadatapb.FileBatch) *metadatapb.Outcome {
	defer m.grantQueuedHolds()
	tickets := m.recordWriterReports(batch)
	return m.applyToFiles(bucketID, batch, func(key objectKey, file *metadatapb.StagedFile) metadatapb.Code {
		if m.findOwnReservation(key, batch, file) != nil {
			m.endReservation(key)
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
	for key, reservation := range m.reservations {
		if isSelected(reservation) {
			m.endReservation(key)
			hasEndedAny = true
		}
	}
	return hasEndedAny
}

func (m *Machine) endReservation(key objectKey) {
	delete(m.reservations, key)
	m.deleteRow(makeReservationKey(key))
}
