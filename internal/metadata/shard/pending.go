package shard

// The pending table holds the staged writes and the mutations that wait behind them. It lives in memory.
// Its stored form is one row for each command that added writes, in the first free slot. Only the writes
// that are pending at the end of a batch are stored.

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxPendingCount bounds the pending writes that a shard accepts.
const maxPendingCount = 1 << 14

// Pending is an immutable view of a pending write.
type Pending struct {
	ID       WriteKey
	BucketID uint64
	Key      string
	// Blob is the blob that the write links, or nil. Incarnations is set if the write is staged.
	Blob         *blobpb.Blob
	Incarnations []uint64
	// Object is the version that a staged write makes, apart from its ordinal.
	Object *metadatapb.Object
	// The remaining fields are as in metadatapb.PendingWrite.
	ArrivalIndex, Index                       uint64
	Finalized, Unverified, Executed, Restored bool
}

// IsUndecided reports whether the write is staged, is not held, and awaits a resolution.
func (p *Pending) IsUndecided() bool { return p.Incarnations != nil && p.Index != 0 && !p.Finalized }

// WriteKey identifies a write within a shard.
type WriteKey struct{ Writer, Sequence uint64 }

type objectKey struct {
	bucketID uint64
	key      string
}

type pendingWrite struct {
	*metadatapb.PendingWrite
	key  objectKey
	row  *pendingRow
	view *Pending
}

type pendingRow struct {
	list  metadatapb.PendingList
	slot  int
	dirty bool
}

type pendingTable struct {
	// writes is sorted by Order.
	writes []*pendingWrite
	staged map[WriteKey]*pendingWrite
	// queues holds each key's writes that are neither held nor executed. The first one is undecided.
	queues map[objectKey][]*pendingWrite
	// rows is indexed by slot; a free slot is nil. newRow belongs to the current command and has no slot yet.
	rows, dirtyRows []*pendingRow
	newRow          *pendingRow
	// changedSlots maps each slot that the open batch has changed to whether the database has a row for it.
	changedSlots map[int]bool
	// changed is set until the next Publish.
	changed bool
}

// getChangedKey returns the key whose object mutation reads and may change.
func getChangedKey(mutation *metadatapb.Mutation) (key objectKey, found bool) {
	key.bucketID = mutation.Bucket.GetId()
	switch operation := mutation.Operation.(type) {
	case *metadatapb.Mutation_PutObject:
		key.key = operation.PutObject.Object.Key
	case *metadatapb.Mutation_DeleteObject:
		key.key = operation.DeleteObject.Key
	case *metadatapb.Mutation_SetTags:
		key.key = operation.SetTags.Key
	case *metadatapb.Mutation_SetLock:
		key.key = operation.SetLock.Key
	case *metadatapb.Mutation_CompleteUpload:
		key.key = operation.CompleteUpload.Object.Key
	case *metadatapb.Mutation_CommitResult:
		key.key = operation.CommitResult.Output.GetKey()
		return key, operation.CommitResult.Output != nil
	default:
		return key, false
	}
	return key, true
}

// hasQueue reports whether mutation must wait for a staged write of its key.
func (m *Machine) hasQueue(mutation *metadatapb.Mutation) bool {
	key, found := getChangedKey(mutation)
	return found && m.pending.queues[key] != nil
}

// findFirstPendingKey returns the first key of tableObject, under prefix and from cursor on, that has a write to execute.
func (m *Machine) findFirstPendingKey(bucketID uint64, prefix string, cursor []byte) (first []byte) {
	for _, write := range m.pending.writes {
		if write.Executed || write.key.bucketID != bucketID || !strings.HasPrefix(write.key.key, prefix) {
			continue
		}
		if key := makeKey(tableObject, bucketID, write.key.key); bytes.Compare(key, cursor) >= 0 && (first == nil || bytes.Compare(key, first) < 0) {
			first = key
		}
	}
	return first
}

func (t *pendingTable) findStaged(writer, sequence uint64) *pendingWrite {
	return t.staged[WriteKey{writer, sequence}]
}

func (w *pendingWrite) getID() WriteKey { return WriteKey{w.Mutation.Writer, w.Mutation.Sequence} }

// appendWrite gives write the next order. That depends on the stored writes only, so a restart does not change it.
func (t *pendingTable) appendWrite(write *pendingWrite) {
	if write.Order = 1; len(t.writes) > 0 {
		write.Order += t.writes[len(t.writes)-1].Order
	}
	t.indexWrite(write)
	t.markChanged(write)
}

func (t *pendingTable) indexWrite(write *pendingWrite) {
	write.key, _ = getChangedKey(write.Mutation)
	t.writes = append(t.writes, write)
	if isStaged(write.Mutation) {
		t.staged[write.getID()] = write
	}
	if write.Index != 0 && !write.Executed {
		t.queues[write.key] = append(t.queues[write.key], write)
	}
}

func (t *pendingTable) insertWrite(stored *metadatapb.PendingWrite) {
	if t.newRow == nil {
		t.newRow = &pendingRow{}
	}
	t.newRow.list.Writes = append(t.newRow.list.Writes, stored)
	t.appendWrite(&pendingWrite{PendingWrite: stored, row: t.newRow})
}

// markChanged accompanies every change of write.
func (t *pendingTable) markChanged(write *pendingWrite) {
	write.view, t.changed = nil, true
	if row := write.row; !row.dirty && row != t.newRow {
		row.dirty, t.dirtyRows = true, append(t.dirtyRows, row)
	}
}

func deleteElement[Element comparable](elements []Element, element Element) []Element {
	position := slices.Index(elements, element)
	return slices.Delete(elements, position, position+1)
}

func (t *pendingTable) dequeueWrite(write *pendingWrite) {
	if queue := t.queues[write.key]; len(queue) == 1 {
		delete(t.queues, write.key)
	} else {
		t.queues[write.key] = deleteElement(queue, write)
	}
}

// removeWrite removes a write that is in no queue.
func (t *pendingTable) removeWrite(write *pendingWrite) {
	t.writes = deleteElement(t.writes, write)
	write.row.list.Writes = deleteElement(write.row.list.Writes, write.PendingWrite)
	delete(t.staged, write.getID())
	t.markChanged(write)
}

func (t *pendingTable) listViews() []*Pending {
	views := make([]*Pending, len(t.writes))
	for position, write := range t.writes {
		if write.view == nil {
			write.view = &Pending{
				ID: write.getID(), BucketID: write.key.bucketID, Key: write.key.key, Incarnations: write.Mutation.GetPutObject().GetIncarnations(),
				ArrivalIndex: write.ArrivalIndex, Index: write.Index, Finalized: write.Finalized, Unverified: write.Unverified, Executed: write.Executed,
				Restored: write.Restored,
			}
			write.view.Blob, _ = getNewBlob(write.Mutation)
			if staged := write.Mutation.GetPutObject().GetObject(); isStaged(write.Mutation) {
				// Execution modifies the staged message.
				write.view.Object = &metadatapb.Object{
					Key: write.key.key, Blob: staged.Blob, Md5: staged.Md5, PartCount: staged.PartCount, PartRuns: staged.PartRuns, Attributes: staged.Attributes,
					ModifiedUnixMs: staged.ModifiedUnixMs, Index: write.Index, VersionId: write.Mutation.Bucket.DeriveVersionID(staged.Blob.Id),
					Lock: staged.Lock,
				}
			}
		}
		views[position] = write.view
	}
	return views
}

func (m *Machine) loadPending() {
	m.pending = pendingTable{staged: map[WriteKey]*pendingWrite{}, queues: map[objectKey][]*pendingWrite{}, changedSlots: map[int]bool{}, changed: true}
	t := &m.pending
	var writes []*pendingWrite
	m.scanPrefix([]byte{tablePending}, func(key, value []byte) {
		row := &pendingRow{slot: int(parseNumber(key))}
		row.list.Writes = decodeRow[metadatapb.PendingList](&m.rowReader, key, value).Writes
		t.rows = append(append(t.rows, make([]*pendingRow, row.slot-len(t.rows))...), row)
		for _, stored := range row.list.Writes {
			writes = append(writes, &pendingWrite{PendingWrite: stored, row: row})
		}
	})
	if m.err != nil {
		return
	}
	slices.SortFunc(writes, func(first, second *pendingWrite) int { return cmp.Compare(first.Order, second.Order) })
	for _, write := range writes {
		t.indexWrite(write)
	}
}

// assignSlot ends a command. It frees the slots of the rows that the command has emptied, and gives its new row one.
// Slots depend on the log only, so replicas that end their batches at different entries store the same rows.
func (t *pendingTable) assignSlot() {
	added := t.newRow
	if t.newRow = nil; added != nil && len(added.list.Writes) == 0 {
		added = nil
	}
	for _, row := range t.dirtyRows {
		if row.dirty = false; len(row.list.Writes) == 0 && added != nil {
			added.slot = row.slot
			row, added = added, nil
		}
		t.setSlot(row)
	}
	clear(t.dirtyRows)
	t.dirtyRows = t.dirtyRows[:0]
	if added != nil {
		if added.slot = slices.Index(t.rows, nil); added.slot < 0 {
			added.slot, t.rows = len(t.rows), append(t.rows, nil)
		}
		t.setSlot(added)
	}
}

func (t *pendingTable) setSlot(row *pendingRow) {
	if _, isChanged := t.changedSlots[row.slot]; !isChanged {
		t.changedSlots[row.slot] = t.rows[row.slot] != nil
	}
	if t.rows[row.slot] = row; len(row.list.Writes) == 0 {
		t.rows[row.slot] = nil
	}
}

// flushPending stores the slots that the batch has changed.
func (m *Machine) flushPending() {
	for slot, isStored := range m.pending.changedSlots {
		if key, row := makeKey(tablePending, uint64(slot), ""), m.pending.rows[slot]; row != nil {
			m.putRow(key, &row.list)
		} else if isStored {
			m.deleteRow(key)
		}
	}
	clear(m.pending.changedSlots)
}
