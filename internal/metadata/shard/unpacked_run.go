package shard

// A goroutine other than the applier unpacks batches in runs. It sorts a run's rows, and commits them in chunks, of which
// the last deletes the batches. Until then nothing reads or changes those keys, so a run can be abandoned or repeated.

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// unpackedRunSize is the size of the batches whose rows are sorted together.
	unpackedRunSize = 2 << 20
	// unpackedChunkSize bounds one commit, for which the applier may have to wait.
	unpackedChunkSize = 128 << 10
)

// UnpackedRun holds the rows of the oldest packed batches of a phase. Its zero value is empty, and its memory is reused.
// Its methods run in views of the Machine's database.
type UnpackedRun struct {
	machine *Machine
	phase   []byte
	batches []*packedBatch
	decoder metadatapb.BatchDecoder
	buffer  *rowBuffer
	// order has the rows that are not committed.
	order []uint64
}

// IsEmpty reports whether CommitChunk has nothing to commit.
func (u *UnpackedRun) IsEmpty() bool { return len(u.batches) == 0 }

// ReadBatches replaces the contents of the run. It leaves out the batches that the applier has not committed, or has unpacked.
// isFull reports whether the size of a run has been reached.
func (u *UnpackedRun) ReadBatches(m *Machine, database *pebble.DB, phase PackedPhaseID) (isFull bool, _ error) {
	if u.machine, u.phase, u.batches = m, []byte(phase), nil; u.buffer == nil {
		u.buffer = newRowBuffer()
	}
	u.buffer.clearRows()
	phases, lastNumber := *m.packed.phases.Load(), m.packed.lastCommittedNumber.Load()
	index := findPhase(phases, u.phase)
	if index < 0 {
		return false, nil
	}
	u.buffer.data = slices.Grow(u.buffer.data, unpackedRunSize*3/2)
	reader, size := rowReader{reader: database}, 0
	for _, packed := range phases[index].batches {
		if packed.number > lastNumber || size >= unpackedRunSize || reader.err != nil {
			break
		}
		u.batches, size = append(u.batches, packed), size+packed.size
		reader.unpackBatch(&u.decoder, packed, func(key []byte, value row) { reader.recordError(u.buffer.addMessage(key, value)) })
	}
	if reader.err == nil {
		u.order = u.buffer.listSortedRows()
		return size >= unpackedRunSize, nil
	}
	m.packed.mutex.Lock()
	isOvertaken := u.findOwnPhase() < 0
	m.packed.mutex.Unlock()
	if u.batches = nil; isOvertaken {
		return u.ReadBatches(m, database, phase)
	}
	return false, fmt.Errorf("unpack results of shard %d: %w", m.shard, reader.err)
}

// findOwnPhase returns the index of the run's phase, or -1 if any of its batches has been unpacked since ReadBatches.
// Batches are always removed oldest first. The caller holds the mutex.
func (u *UnpackedRun) findOwnPhase() int {
	phases := *u.machine.packed.phases.Load()
	if index := findPhase(phases, u.phase); index >= 0 && phases[index].batches[0] == u.batches[0] {
		return index
	}
	return -1
}

// CommitChunk passes the next rows of a run that is not empty to commit. The run is empty after the last ones, or an error.
func (u *UnpackedRun) CommitChunk(database *pebble.DB, commit func(*pebble.Batch) error) (err error) {
	batch, rows := database.NewBatch(), u.order
	defer batch.Close()
	for ; len(u.order) > 0 && batch.Len() < unpackedChunkSize; u.order = u.order[1:] {
		err = cmp.Or(err, u.buffer.copyRow(u.order[0], batch))
	}
	isLast, table := len(u.order) == 0, &u.machine.packed
	if isLast {
		for _, packed := range u.batches {
			for _, key := range packed.listStoredKeys() {
				err = cmp.Or(err, batch.Delete(key, nil))
			}
		}
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	index := u.findOwnPhase()
	if err == nil && index >= 0 {
		for _, element := range rows[:len(rows)-len(u.order)] {
			u.machine.filters.addKey(u.buffer.getKey(u.buffer.rows[element&rowIndexMask]))
		}
		err = commit(batch)
	}
	if err == nil && index >= 0 && isLast {
		table.changePhases(func(phases []packedPhase) []packedPhase {
			if phases[index].batches = phases[index].batches[len(u.batches):]; len(phases[index].batches) == 0 {
				return slices.Delete(phases, index, index+1)
			}
			return phases
		})
	}
	if err != nil || index < 0 || isLast {
		u.batches = nil
	}
	return err
}
