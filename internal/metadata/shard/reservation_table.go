package shard

// The reservations of one entry share a row, which is never rewritten, and a small one with their later states.

import (
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// The bits of an element of Reservation.FileStates.
const (
	// fileIsStaged is clear while only its open ticket protects the file's blob.
	fileIsStaged = 1 << iota
	// fileHasNewKey saves the link a lookup.
	fileHasNewKey
	fileHasEnded
)

const fileStatesSuffix = "s"

// reservationTable is tableReservation in memory.
type reservationTable struct {
	reservations map[objectKey]*fileReservation
	// unstagedFiles has those without fileIsStaged, by their tickets.
	unstagedFiles map[WriteKey]*fileReservation
	changedGroups []*reservationGroup
}

type reservationGroup struct {
	*metadatapb.Reservation
	// number is zero until the group has a row.
	number    uint64
	openCount int
	isChanged bool
	// storage has a fileReservation for each of Files, and never exceeds its capacity.
	storage []fileReservation
	// packedFiles are those that the current entry has linked without writing their rows.
	packedFiles []*fileReservation
}

// fileIdentity has the fields of a reserved file that are needed before its link.
type fileIdentity struct {
	key, id string
	ticket  WriteKey
	size    int64
}

func identifyFile(file *metadatapb.StagedFile) fileIdentity {
	id := file.Blob.GetId()
	return fileIdentity{file.Key, file.Id, WriteKey{id.GetWriter(), id.GetSequence()}, file.Blob.GetSize()}
}

// fileReservation is the reservation of one key.
type fileReservation struct {
	group *reservationGroup
	index int
	fileIdentity
}

func (r *fileReservation) getEncodedFile() []byte { return r.group.Files[r.index] }

func (r *fileReservation) getState() *byte { return &r.group.FileStates[r.index] }

func (r *fileReservation) getKey() objectKey { return objectKey{r.group.BucketId, r.key} }

func (r *fileReservation) makeStagedKey() []byte {
	return makeKey(tableObject, r.group.StagingBucketId, r.group.StagingPrefix+r.id)
}

func newReservationGroup(bucketID uint64, batch *metadatapb.FileBatch) *reservationGroup {
	count := len(batch.Files)
	return &reservationGroup{storage: make([]fileReservation, 0, count), Reservation: &metadatapb.Reservation{
		JobId: batch.JobId, Phase: batch.Phase, Epoch: batch.Epoch, BucketId: bucketID,
		StagingBucketId: batch.StagingBucketId, StagingPrefix: batch.StagingPrefix,
		Files: make([][]byte, 0, count), FileStates: make([]byte, 0, count),
	}}
}

func (r *rowReader) decodeReservedFile(decoder *metadatapb.FileDecoder, encoded []byte) *metadatapb.StagedFile {
	file, err := decoder.DecodeFile(encoded)
	if err != nil {
		r.recordDecodeError([]byte{tableReservation}, err)
	}
	return file
}

func (m *Machine) loadReservations() {
	m.reservationTable = reservationTable{
		reservations: map[objectKey]*fileReservation{}, unstagedFiles: map[WriteKey]*fileReservation{},
	}
	var groups []*reservationGroup
	m.scanPrefix([]byte{tableReservation}, func(key, value []byte) {
		if row := decodeRow[metadatapb.Reservation](&m.rowReader, key, value); len(key) == numberKeySize {
			groups = append(groups, &reservationGroup{Reservation: row, number: parseNumber(key)})
		} else if len(groups) > 0 {
			groups[len(groups)-1].FileStates = row.FileStates
		}
	})
	var decoder metadatapb.FileDecoder
	for _, group := range groups {
		for index, state := range group.FileStates {
			if state&fileHasEnded == 0 {
				file := m.decodeReservedFile(&decoder, group.Files[index])
				m.indexReservation(&fileReservation{group, index, identifyFile(file)})
			}
		}
	}
}

func (t *reservationTable) indexReservation(reservation *fileReservation) {
	t.reservations[reservation.getKey()] = reservation
	if reservation.group.openCount++; *reservation.getState()&fileIsStaged == 0 {
		t.unstagedFiles[reservation.ticket] = reservation
	}
}

// addReservation takes a group without a row.
func (t *reservationTable) addReservation(group *reservationGroup, identity fileIdentity, encoded []byte, state byte) {
	index := len(group.Files)
	group.Files, group.FileStates = append(group.Files, encoded), append(group.FileStates, 0)
	group.storage = append(group.storage, fileReservation{group, index, identity})
	reservation := &group.storage[index]
	t.setFileState(reservation, state)
	t.indexReservation(reservation)
}

func (t *reservationTable) removeReservation(reservation *fileReservation) {
	delete(t.reservations, reservation.getKey())
	if reservation.group.openCount--; *reservation.getState()&fileIsStaged == 0 {
		delete(t.unstagedFiles, reservation.ticket)
	}
	t.setFileState(reservation, fileHasEnded)
}

// setFileState adds bits to the file's state.
func (t *reservationTable) setFileState(reservation *fileReservation, bits byte) {
	if *reservation.getState() |= bits; !reservation.group.isChanged {
		reservation.group.isChanged, t.changedGroups = true, append(t.changedGroups, reservation.group)
	}
}

// saveReservations follows each change of the table, within its entry.
func (m *Machine) saveReservations() {
	for _, group := range m.changedGroups {
		switch group.isChanged = false; {
		case group.number == 0:
			group.number = m.allocateNumber()
			m.putRow(makeKey(tableReservation, group.number, ""), group.Reservation)
		case len(group.packedFiles) > 0 || group.openCount == 0 && m.packed.needsReservation(group.number):
			m.saveFileStates(group)
			m.packFiles(group)
		case group.openCount > 0:
			m.saveFileStates(group)
		default:
			for _, key := range listReservationKeys(group.number) {
				m.deleteRow(key)
			}
		}
	}
	m.changedGroups = nil
}

func (m *Machine) saveFileStates(group *reservationGroup) {
	m.putRow(makeKey(tableReservation, group.number, fileStatesSuffix), &metadatapb.Reservation{JobId: group.JobId, FileStates: group.FileStates})
}

func listReservationKeys(number uint64) [][]byte {
	return [][]byte{makeKey(tableReservation, number, ""), makeKey(tableReservation, number, fileStatesSuffix)}
}

// scanReservations answers TABLE_RESERVATIONS. It leaves out a row that only packed files still need.
func (q *queryRun) scanReservations() {
	q.scanPrefixPage([]byte{tableReservation}, func(key, value []byte) {
		row := decodeRow[metadatapb.Reservation](&q.rowReader, key, value)
		if len(key) != numberKeySize || q.query.ReservingJobId != "" && row.JobId != q.query.ReservingJobId {
			return
		}
		files, states := row.Files, row.FileStates
		if later := getRow[metadatapb.Reservation](&q.rowReader, makeKey(tableReservation, parseNumber(key), fileStatesSuffix)); later != nil {
			states = later.FileStates
		}
		row.Files = nil
		for index, state := range states {
			if state&fileHasEnded == 0 {
				row.Files = append(row.Files, files[index])
			}
		}
		if isOpen := len(row.Files) > 0; isOpen {
			if q.query.ReservingJobId == "" {
				row.Files = nil
			}
			q.answer.Reservations = append(q.answer.Reservations, row)
		}
	})
}
