package shard

// A task's node stores the copies of its files and keeps their tickets open, as it does for stdout. The entry that
// reserves a file's key decides the ticket and writes the staged object, so a file needs no commit of its own.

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
	if file.Id != metadatapb.FormatFileID(id) || validateNewBlob(file.Blob, id) != nil {
		return nil
	}
	writer := t.getWriter(id.Writer, true)
	position, isOpen := findSequence(writer, id.Sequence)
	if !isOpen || writer.States[position] != sequenceUndecided {
		return nil
	}
	return &writer.States[position]
}

// ensureStagedObject writes the staged object of file unless that exists.
func (t fileTickets) ensureStagedObject(batch *metadatapb.FileBatch, file *metadatapb.StagedFile) metadatapb.Code {
	key, state := makeStagedKey(batch, file), t.findUndecidedTicket(file)
	staged := &metadatapb.Object{Blob: file.Blob, Md5: file.Md5, ModifiedUnixMs: file.ModifiedUnixMs}
	if state == nil {
		staged = getRow[metadatapb.Object](&t.rowReader, key)
		if staged == nil || isObsoleteIntermediate(t.getRecovery(false), staged) {
			return metadatapb.Code_CODE_NO_SUCH_KEY
		}
	}
	switch {
	case len(staged.Blob.Copies) < int(batch.MinCopyCount) && !staged.Blob.IsInline():
		return metadatapb.Code_CODE_NO_SUCH_KEY
	case state == nil:
		return metadatapb.Code_CODE_OK
	case file.PlacementEpoch < t.header.PlacementEpoch:
		return metadatapb.Code_CODE_STALE_PLACEMENT
	}
	*state = sequenceSucceeded
	// Only this ticket can write the key. That need not hash to this shard, since nothing looks it up.
	t.replaceObject(&metadatapb.BucketRef{Id: batch.StagingBucketId}, key, nil, staged)
	return metadatapb.Code_CODE_OK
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
