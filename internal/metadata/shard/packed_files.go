package shard

// A reservation's row has all that the records of its files need. So the link of a file that replaces nothing only counts it,
// and stores its index in a packed batch, which stands for its record and its rows of the copy index. The reservation's rows
// stay until the last such batch is unpacked. The rest is as in packed_results.go. See journal/files-in-one-second.md.

import (
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// minPackedFileSize counts a file's three rows as two results.
	minPackedFileSize = 2 * minPackedResultSize
	// maxPackedKeyCount is twice the number of files that can be packed.
	maxPackedKeyCount = 2 * maxPackedSize / minPackedFileSize
)

// packedFiles is the part of a packedBatch that describes files.
type packedFiles struct {
	reservationNumber uint64
	endsReservation   bool
	// writers are those of the files' copies.
	writers []uint64
}

// packedKeySet maps the hash of each packed file's key in tableObject to the number of its batch, and may keep it longer.
// It belongs to the applier, where each reservation reads a key that has the prefix of the packed ones.
type packedKeySet map[uint64]uint64

var packedKeySeed = maphash.MakeSeed()

// excludesKey reports whether key is in tableObject, and certainly not that of one of the phase's files.
func (s packedKeySet) excludesKey(phase *packedPhase, key []byte) bool {
	return phase.hasFiles() && key[0] == tableObject && s[maphash.Bytes(packedKeySeed, key)] < phase.batches[0].number
}

// makeFilePhaseID returns packedPhase.resultPrefix for a job's files in one bucket. No row has that prefix.
func makeFilePhaseID(jobID string, bucketID uint64) []byte {
	return makeKey(tableReservation, bucketID, jobID)
}

func measurePackedFile(encoded []byte) int { return max(len(encoded), minPackedFileSize) }

func (p *packedPhase) hasFiles() bool { return p.batches[0].files != nil }

// mayHaveCopy takes a phase of files, and a key of tableCopy. Users' writes have other writers than the files of tasks.
func (p *packedPhase) mayHaveCopy(key []byte) bool {
	writer := binary.BigEndian.Uint64(key[nodeKeySize:])
	return slices.ContainsFunc(p.batches, func(batch *packedBatch) bool { return slices.Contains(batch.files.writers, writer) })
}

// needsReservation reports whether a batch that is still packed selects from the reservation with number.
func (t *packedTable) needsReservation(number uint64) bool {
	isOwnBatch := func(batch *packedBatch) bool { return batch.files != nil && batch.files.reservationNumber == number }
	return slices.ContainsFunc(*t.phases.Load(), func(phase packedPhase) bool {
		return !phase.isUnpackedByApply && slices.ContainsFunc(phase.batches, isOwnBatch)
	})
}

// addFiles lists stored, whose files these are, and returns a prefix of their keys in tableObject.
func (t *packedTable) addFiles(
	number uint64, stored *metadatapb.PackedBatch, group *metadatapb.Reservation, files []*fileReservation,
) (prefix []byte) {
	if t.fileKeys == nil {
		t.fileKeys = packedKeySet{}
	} else if len(t.fileKeys) > maxPackedKeyCount {
		t.pruneFileKeys()
	}
	batch := &packedBatch{number: number, files: &packedFiles{stored.ReservationNumber, stored.EndsReservation, make([]uint64, len(files))}}
	key := makeKey(tableObject, group.BucketId, "")
	for index, file := range files {
		key = append(key[:numberKeySize], file.key...)
		t.fileKeys[maphash.Bytes(packedKeySeed, key)] = number
		batch.files.writers[index], batch.size = file.ticket.Writer, batch.size+measurePackedFile(group.Files[file.index])
	}
	prefix = append(key[:numberKeySize], metadatapb.FindKeyPrefix(group.Files)...)
	t.addBatch(batch, makeFilePhaseID(group.JobId, group.BucketId), prefix)
	return prefix
}

// pruneFileKeys removes the keys of the batches that have been unpacked.
func (t *packedTable) pruneFileKeys() {
	isPacked := map[uint64]bool{}
	for _, phase := range *t.phases.Load() {
		for _, batch := range phase.batches {
			isPacked[batch.number] = !phase.isUnpackedByApply
		}
	}
	maps.DeleteFunc(t.fileKeys, func(_, number uint64) bool { return !isPacked[number] })
}

// packFile is linkFile without the rows, unless it returns false. saveReservations must follow.
func (l *fileLinker) packFile(reservation *fileReservation) bool {
	size := measurePackedFile(reservation.getEncodedFile())
	if *reservation.getState() != fileHasNewKey || size > l.packingRoom {
		return false
	}
	l.packingRoom -= size
	l.removeReservation(reservation)
	reservation.group.packedFiles = append(reservation.group.packedFiles, reservation)
	bucket := l.getBucket(l.bucket.Id, true)
	bucket.ObjectCount++
	bucket.ObjectBytes += reservation.size
	return true
}

// packFiles stores group.packedFiles. Without any, the batch only deletes the group's rows after the earlier batches.
func (m *Machine) packFiles(group *reservationGroup) {
	stored := &metadatapb.PackedBatch{
		Index: m.index, ClockUnixMs: m.header.ClockUnixMs, ReservationNumber: group.number, EndsReservation: group.openCount == 0,
		FileIndexes: make([]uint32, len(group.packedFiles)),
	}
	for position, file := range group.packedFiles {
		stored.FileIndexes[position] = uint32(file.index)
	}
	number := m.packed.lastNumber + 1
	m.putRow(makeKey(tablePackedBatch, number, ""), stored)
	m.recordPrefixWrite(m.packed.addFiles(number, stored, group.Reservation, group.packedFiles))
	group.packedFiles = nil
	wait.Notify(m.BatchPacked)
}

// visitPackedFiles returns the reservation from which stored selects. file is valid only during the call of visit.
func (r *rowReader) visitPackedFiles(
	stored *metadatapb.PackedBatch, visit func(bucketID uint64, index uint32, file *metadatapb.StagedFile),
) *metadatapb.Reservation {
	group, key := new(metadatapb.Reservation), makeKey(tableReservation, stored.ReservationNumber, "")
	value, _ := r.getValue(key)
	r.recordDecodeError(key, group.UnmarshalVTUnsafe(value))
	if len(group.Files) == 0 || slices.ContainsFunc(stored.FileIndexes, func(index uint32) bool { return int(index) >= len(group.Files) }) {
		r.recordError(rpc.Errorf(rpc.Corrupt, "reservation %d has %d files, and lacks some that are packed", stored.ReservationNumber, len(group.Files)))
	}
	var decoder metadatapb.FileDecoder
	for position := 0; position < len(stored.FileIndexes) && r.err == nil; position++ {
		index := stored.FileIndexes[position]
		visit(group.BucketId, index, r.decodeReservedFile(&decoder, group.Files[index]))
	}
	return group
}

func (m *Machine) loadPackedFiles(number uint64, stored *metadatapb.PackedBatch) {
	var files []*fileReservation
	group := m.visitPackedFiles(stored, func(_ uint64, index uint32, file *metadatapb.StagedFile) {
		files = append(files, &fileReservation{index: int(index), fileIdentity: identifyFile(file)})
	})
	m.packed.addFiles(number, stored, group, files)
}

// ownerKeyRow is a value of tableCopy.
type ownerKeyRow struct{ key []byte }

func (r *ownerKeyRow) SizeVT() int { return len(r.key) }

func (r *ownerKeyRow) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, r.key), nil
}

func (r *ownerKeyRow) UnmarshalVT(value []byte) error {
	r.key = slices.Clone(value)
	return nil
}

// unpackFiles passes to putRow what replaceObject writes for a new key in a bucket without versions.
func (r *rowReader) unpackFiles(stored *metadatapb.PackedBatch, putRow func(key []byte, value row)) {
	var record metadatapb.Object
	var owner ownerKeyRow
	r.visitPackedFiles(stored, func(bucketID uint64, _ uint32, file *metadatapb.StagedFile) {
		owner.key = append(binary.BigEndian.AppendUint64(append(owner.key[:0], tableObject), bucketID), file.Key...)
		fillFileRecord(&record, file, nil)
		if record.Index = stored.Index; record.ModifiedUnixMs < stored.ClockUnixMs {
			record.ClockUnixMs = stored.ClockUnixMs
		}
		putRow(owner.key, &record)
		for _, blobCopy := range file.Blob.GetCopies() {
			putRow(makeCopyKey(tableCopy, blobCopy), &owner)
		}
	})
}
