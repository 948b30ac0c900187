package shard

// A task's node stores the copies of its files and keeps their tickets open, as it does for stdout. A reservation decides
// the ticket, and its link writes the record, so a file needs no commit and no row of its own but the final ones.
//
// Until then the blob is a write in progress, which only its open ticket and the placement epoch protect. So the entry
// that closes that ticket, or raises the epoch, first makes the blob a staged object, which maintenance knows.

import (
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// fileTickets decides the tickets of one batch.
type fileTickets struct {
	*Machine
	// isReported has the writers whose reports the shard has accepted.
	isReported map[uint64]bool
}

func (m *Machine) recordWriterReports(batch *metadatapb.FileBatch) fileTickets {
	tickets := fileTickets{m, make(map[uint64]bool, len(batch.Writers))}
	for _, report := range batch.Writers {
		command := &metadatapb.Command{Writer: report.Writer, Node: report.Node, UnixMs: m.unixMs, Progress: report.Progress}
		tickets.isReported[report.Writer] = report.Shard == m.shard && report.Progress != nil && m.recordProgress(command)
	}
	return tickets
}

// findUndecidedTicket returns the state of the ticket of file's blob if it is open and undecided, and otherwise nil.
// The copies of any other ticket are linked already, or may have been collected.
func (t fileTickets) findUndecidedTicket(file *metadatapb.StagedFile) (state *byte) {
	id := file.Blob.GetId()
	if id == nil || id.Shard != t.shard || !t.isReported[id.Writer] {
		return nil
	}
	if !metadatapb.IsFileIDOf(file.Id, id) || validateNewBlob(file.Blob, id) != nil {
		return nil
	}
	writer := t.getWriter(id.Writer, true)
	position, isOpen := findSequence(writer, id.Sequence)
	if !isOpen || writer.States[position] != sequenceUndecided {
		return nil
	}
	return &writer.States[position]
}

// acquireBlob decides the ticket of file, or else finds its staged object and returns fileIsStaged.
func (t fileTickets) acquireBlob(batch *metadatapb.FileBatch, file *metadatapb.StagedFile) (state byte, _ metadatapb.Code) {
	stored, ticketState := file.Blob, t.findUndecidedTicket(file)
	if ticketState == nil {
		staged := getRow[metadatapb.Object](&t.rowReader, makeStagedKey(batch, file))
		if staged == nil || isObsoleteIntermediate(t.getRecovery(false), staged) {
			return 0, metadatapb.Code_CODE_NO_SUCH_KEY
		}
		stored = staged.Blob
	}
	switch {
	case len(stored.Copies) < int(batch.MinCopyCount) && !stored.IsInline():
		return 0, metadatapb.Code_CODE_NO_SUCH_KEY
	case ticketState == nil:
		return fileIsStaged, metadatapb.Code_CODE_OK
	case file.PlacementEpoch < t.header.PlacementEpoch:
		return 0, metadatapb.Code_CODE_STALE_PLACEMENT
	}
	*ticketState = sequenceSucceeded
	return 0, metadatapb.Code_CODE_OK
}

// stageFile writes the staged object of a reserved file. It accepts nil. saveReservations must follow.
func (m *Machine) stageFile(reservation *fileReservation) {
	if reservation == nil {
		return
	}
	file := m.decodeReservedFile(new(metadatapb.FileDecoder), reservation.getEncodedFile())
	// Only this ticket can write the key. That need not hash to this shard, since nothing looks it up.
	staged := &metadatapb.Object{Blob: file.Blob, Md5: file.Md5, ModifiedUnixMs: file.ModifiedUnixMs}
	m.replaceObject(&metadatapb.BucketRef{Id: reservation.group.StagingBucketId}, reservation.makeStagedKey(), nil, staged)
	delete(m.unstagedFiles, reservation.ticket)
	m.setFileState(reservation, fileIsStaged)
}

func (m *Machine) stageFiles(isSelected func(ticket WriteKey) bool) {
	for ticket, reservation := range m.unstagedFiles {
		if isSelected(ticket) {
			m.stageFile(reservation)
		}
	}
	m.saveReservations()
}

// releaseReservation ends one without a link. The ticket of a file that is not staged is undecided again.
func (m *Machine) releaseReservation(reservation *fileReservation) {
	if ticket := reservation.ticket; *reservation.getState()&fileIsStaged == 0 {
		m.setSequenceState(&metadatapb.Mutation{Writer: ticket.Writer, Sequence: ticket.Sequence}, sequenceUndecided)
	}
	m.removeReservation(reservation)
}

// discardFile deletes the staged object of file, or else the copies that would have become that.
func (t fileTickets) discardFile(batch *metadatapb.FileBatch, file *metadatapb.StagedFile) {
	key := makeStagedKey(batch, file)
	if state := t.findUndecidedTicket(file); state != nil {
		*state = sequenceSucceeded
		t.queueGarbage(file.Blob.Copies)
	} else if staged := getRow[metadatapb.Object](&t.rowReader, key); staged != nil {
		t.supersedeVersion(t.getBucket(batch.StagingBucketId, true), staged)
		t.deleteRow(key)
	}
}
