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
}

// fileReservation is the reservation of one key.
type fileReservation struct {
	group *reservationGroup
	index int
}

func (r *fileReservation) getFile() *metadatapb.StagedFile { return r.group.Files[r.index] }

func (r *fileReservation) getState() *byte { return &r.group.FileStates[r.index] }

func (r *fileReservation) getKey() objectKey { return objectKey{r.group.BucketId, r.getFile().Key} }

func (r *fileReservation) getTicket() WriteKey {
	id := r.getFile().Blob.GetId()
	return WriteKey{id.GetWriter(), id.GetSequence()}
}

func (r *fileReservation) makeStagedKey() []byte {
	return makeKey(tableObject, r.group.StagingBucketId, r.group.StagingPrefix+r.getFile().Id)
}

func newReservationGroup(bucketID uint64, batch *metadatapb.FileBatch) *reservationGroup {
	return &reservationGroup{Reservation: &metadatapb.Reservation{
		JobId: batch.JobId, Phase: batch.Phase, Epoch: batch.Epoch, BucketId: bucketID,
		StagingBucketId: batch.StagingBucketId, StagingPrefix: batch.StagingPrefix,
	}}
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
	for _, group := range groups {
		for index, state := range group.FileStates {
			if state&fileHasEnded == 0 {
				m.indexReservation(&fileReservation{group, index})
			}
		}
	}
}

func (t *reservationTable) indexReservation(reservation *fileReservation) {
	t.reservations[reservation.getKey()] = reservation
	if reservation.group.openCount++; *reservation.getState()&fileIsStaged == 0 {
		t.unstagedFiles[reservation.getTicket()] = reservation
	}
}

// addReservation takes a group without a row.
func (t *reservationTable) addReservation(group *reservationGroup, file *metadatapb.StagedFile, state byte) {
	group.Files, group.FileStates = append(group.Files, file), append(group.FileStates, 0)
	reservation := &fileReservation{group, len(group.Files) - 1}
	t.setFileState(reservation, state)
	t.indexReservation(reservation)
}

func (t *reservationTable) removeReservation(reservation *fileReservation) {
	delete(t.reservations, reservation.getKey())
	if reservation.group.openCount--; *reservation.getState()&fileIsStaged == 0 {
		delete(t.unstagedFiles, reservation.getTicket())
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
		case group.openCount > 0:
			states := &metadatapb.Reservation{JobId: group.JobId, FileStates: group.FileStates}
			m.putRow(makeKey(tableReservation, group.number, fileStatesSuffix), states)
		default:
			m.deleteRow(makeKey(tableReservation, group.number, ""))
			m.deleteRow(makeKey(tableReservation, group.number, fileStatesSuffix))
		}
	}
	m.changedGroups = nil
}
