package shard

// Writing the rows of a batch of results costs several times as much as deciding it. So where the outputs replace
// nothing, Apply decides and counts the results, links their copies, and stores the encoded batch as one row of
// tablePackedBatch. That row stands for the batch's records and result rows until the replica unpacks it. Each replica
// decides that by itself, and unpacking changes nothing that a command or a query can observe:
//
//   - Apply unpacks the batches under a key or range before it reads there, into its own Pebble batch.
//   - A query that would read there fails with PackedResultsError, and is repeated after the unpacking.
//   - A goroutine unpacks the others in sorted runs, and commits those to the database itself.
//
// packed_files.go does the same for linked files. See journal/packed-results.md.

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// defaultMinPackedResultCount is the size of a batch below which its own row would cost more than it saves.
	defaultMinPackedResultCount = 16
	// maxPackedSize bounds the bytes of a replica's packed results, all of which one entry may have to unpack.
	// A result counts with at least minPackedResultSize.
	maxPackedSize       = 16 << 20
	minPackedResultSize = 256
	// maxPackedPhaseCount bounds the prefixes with which each read is compared.
	maxPackedPhaseCount = maxExclusivePrefixCount
)

// packedBatch is immutable, and identified by its address.
type packedBatch struct {
	number uint64
	size   int
	// files is nil for a batch of results.
	files *packedFiles
}

func (b *packedBatch) makeKey() []byte { return makeKey(tablePackedBatch, b.number, "") }

// listStoredKeys returns the rows that the batch's own rows replace.
func (b *packedBatch) listStoredKeys() [][]byte {
	if b.files != nil && b.files.endsReservation {
		return append(listReservationKeys(b.files.reservationNumber), b.makeKey())
	}
	return [][]byte{b.makeKey()}
}

// packedPhase has the packed batches of one phase of a job, or of its files, oldest first.
type packedPhase struct {
	// resultPrefix identifies the phase. All rows of its batches start with one of these prefixes, except those of files' copies.
	resultPrefix, outputPrefix []byte
	batches                    []*packedBatch
	// isUnpackedByApply is set while the rows are in the applier's open batch, and not in the database.
	isUnpackedByApply bool
}

// overlapsRange reports whether the phase may have a row in [lower, upper), or at lower if upper is nil.
func (p *packedPhase) overlapsRange(lower, upper []byte) bool {
	overlapsPrefix := func(prefix []byte) bool {
		return bytes.HasPrefix(lower, prefix) || bytes.Compare(prefix, upper) < 0 && bytes.Compare(lower, prefix) < 0
	}
	if p.hasFiles() {
		return overlapsPrefix(p.outputPrefix) || overlapsPrefix([]byte{tableCopy}) && (upper != nil || p.mayHaveCopy(lower))
	}
	return overlapsPrefix(p.outputPrefix) || overlapsPrefix(p.resultPrefix)
}

// packedTable lists a batch from before its row is in the database until its unpacked rows are.
type packedTable struct {
	// mutex orders the changes of phases and of the Machine's key filters with the commits of an UnpackedRun.
	mutex wait.Mutex
	// phases is replaced, never modified.
	phases atomic.Pointer[[]packedPhase]
	// lastNumber belongs to the applier. The database has had the batches up to lastCommittedNumber.
	lastNumber          uint64
	lastCommittedNumber atomic.Uint64
	// suspensionCount counts the calls of SuspendPacking that have not ended.
	suspensionCount atomic.Int32
	fileKeys        packedKeySet
}

// changePhases passes a copy of the phases to change. The caller holds the mutex.
func (t *packedTable) changePhases(change func([]packedPhase) []packedPhase) {
	t.phases.Store(new(change(slices.Clone(*t.phases.Load()))))
}

// findPhase returns the index of the phase with resultPrefix that Apply has not unpacked, or -1.
func findPhase(phases []packedPhase, resultPrefix []byte) int {
	return slices.IndexFunc(phases, func(phase packedPhase) bool {
		return !phase.isUnpackedByApply && bytes.Equal(phase.resultPrefix, resultPrefix)
	})
}

// addBatch shortens the phase's outputPrefix to what it shares with that of batch.
func (t *packedTable) addBatch(batch *packedBatch, resultPrefix, outputPrefix []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastNumber = batch.number
	t.changePhases(func(phases []packedPhase) []packedPhase {
		index := findPhase(phases, resultPrefix)
		if index < 0 {
			index, phases = len(phases), append(phases, packedPhase{resultPrefix: resultPrefix, outputPrefix: outputPrefix})
		}
		phase := &phases[index]
		phase.batches, phase.outputPrefix = append(phase.batches, batch), outputPrefix[:crbytes.CommonPrefix(phase.outputPrefix, outputPrefix)]
		return phases
	})
}

func (t *packedTable) addResults(number uint64, batch *metadatapb.ResultBatch) {
	t.addBatch(&packedBatch{number: number, size: measurePackedSize(batch)}, makeResultKey(batch.JobId, batch.Phase, nil), makeOutputPrefix(batch))
}

func measurePackedSize(batch *metadatapb.ResultBatch) (size int) {
	for _, encoded := range batch.Results {
		size += max(len(encoded), minPackedResultSize)
	}
	return size
}

func sumPackedSizes(phases []packedPhase) (size int) {
	for _, phase := range phases {
		for _, packed := range phase.batches {
			size += packed.size
		}
	}
	return size
}

// publishBatches follows each commit of the applier's batch.
func (t *packedTable) publishBatches() {
	if t.lastCommittedNumber.Store(t.lastNumber); len(*t.phases.Load()) == 0 {
		t.fileKeys = nil
	}
	isUnpacked := func(phase packedPhase) bool { return phase.isUnpackedByApply }
	if slices.ContainsFunc(*t.phases.Load(), isUnpacked) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.changePhases(func(phases []packedPhase) []packedPhase { return slices.DeleteFunc(phases, isUnpacked) })
	}
}

func (m *Machine) loadPackedBatches() {
	m.packed.phases.Store(new([]packedPhase))
	m.scanPrefix([]byte{tablePackedBatch}, func(key, value []byte) {
		if stored, batch := m.decodePackedBatch(&m.mutationDecoder, key, value); batch != nil {
			m.packed.addResults(parseNumber(key), batch)
		} else if stored != nil {
			m.loadPackedFiles(parseNumber(key), stored)
		}
		wait.Notify(m.BatchPacked)
	})
	m.beforeRead = m.unpackRange
}

// mayPackBatch requires that the outputs of batch replace nothing, in a bucket without versions.
func (m *Machine) mayPackBatch(batch *metadatapb.ResultBatch) bool {
	// An intermediate output rarely has a record, and its result is read at once.
	if batch != m.deliveredBatch || batch.Provenance == nil {
		return false
	}
	phases, resultPrefix := *m.packed.phases.Load(), makeResultKey(batch.JobId, batch.Phase, nil)
	index := findPhase(phases, resultPrefix)
	return measurePackedSize(batch) <= m.measurePackingRoom(resultPrefix, len(batch.Results)) &&
		(index < 0 || bytes.Equal(phases[index].outputPrefix, makeOutputPrefix(batch)))
}

// measurePackingRoom returns the size that a batch of itemCount results or files may add to the phase with resultPrefix.
func (m *Machine) measurePackingRoom(resultPrefix []byte, itemCount int) int {
	phases := *m.packed.phases.Load()
	if itemCount < m.minPackedResultCount || !m.HasVersion(format.Version5) || m.packed.suspensionCount.Load() > 0 ||
		len(phases) >= maxPackedPhaseCount && findPhase(phases, resultPrefix) < 0 {
		return 0
	}
	return maxPackedSize - sumPackedSizes(phases)
}

// packBatch stores the delivered batch. record has the fields that the shard sets in all of its outputs.
func (m *Machine) packBatch(record *metadatapb.Object, codes []metadatapb.Code) {
	number := m.packed.lastNumber + 1
	m.putRow(makeKey(tablePackedBatch, number, ""), &metadatapb.PackedBatch{
		Mutation: m.deliveredMutation, ResultCodes: codes,
		Index: record.Index, ModifiedUnixMs: record.ModifiedUnixMs, ClockUnixMs: record.ClockUnixMs,
	})
	m.packed.addResults(number, m.deliveredBatch)
	wait.Notify(m.BatchPacked)
}

// decodePackedBatch returns a batch that is valid until the next use of decoder, or nil for files. Both are nil after an error.
func (r *rowReader) decodePackedBatch(decoder *metadatapb.BatchDecoder, key, value []byte) (*metadatapb.PackedBatch, *metadatapb.ResultBatch) {
	stored := new(metadatapb.PackedBatch)
	if r.recordDecodeError(key, stored.UnmarshalVTUnsafe(value)); r.err == nil && stored.ReservationNumber != 0 {
		return stored, nil
	}
	mutation, err := decoder.DecodeMutation(stored.Mutation)
	stored.Mutation = nil
	if err == nil && len(stored.ResultCodes) != len(mutation.GetCommitBatch().GetResults()) {
		err = fmt.Errorf("%d codes for %d results", len(stored.ResultCodes), len(mutation.GetCommitBatch().GetResults()))
	}
	if r.recordDecodeError(key, err); r.err != nil {
		return nil, nil
	}
	return stored, mutation.GetCommitBatch()
}

// unpackBatch passes to putRow the rows for which packed stands.
func (r *rowReader) unpackBatch(decoder *metadatapb.BatchDecoder, packed *packedBatch, putRow func(key []byte, value row)) {
	key := packed.makeKey()
	var stored *metadatapb.PackedBatch
	var batch *metadatapb.ResultBatch
	if r.visitValue(key, func(value []byte) { stored, batch = r.decodePackedBatch(decoder, key, value) }); stored == nil {
		r.recordError(rpc.Errorf(rpc.Corrupt, "packed batch %d is absent", packed.number))
		return
	}
	if batch == nil {
		r.unpackFiles(stored, putRow)
		return
	}
	builder := newResultRowBuilder(batch, putRow)
	defer builder.finishRows()
	builder.record.Index, builder.record.ModifiedUnixMs, builder.record.ClockUnixMs = stored.Index, stored.ModifiedUnixMs, stored.ClockUnixMs
	for index, encoded := range batch.Results {
		if stored.ResultCodes[index] != metadatapb.Code_CODE_OK {
			continue
		}
		result, err := builder.decoder.DecodeResult(encoded)
		if r.recordDecodeError(key, err); err != nil {
			return
		}
		if batch.NeedsRecord(result) {
			builder.setOutputKey(result)
			builder.setRecord(result)
			putRow(builder.key, &builder.record)
		}
		builder.addResult(result)
	}
}

// unpackRange is the Machine's beforeRead. It only adds rows to the buffer, so it may run inside any other read.
func (m *Machine) unpackRange(lower, upper []byte) error {
	isAffected := func(phase packedPhase) bool {
		return !phase.isUnpackedByApply && phase.overlapsRange(lower, upper) && (upper != nil || !m.packed.fileKeys.excludesKey(&phase, lower))
	}
	if !slices.ContainsFunc(*m.packed.phases.Load(), isAffected) {
		return nil
	}
	var batches []*packedBatch
	m.packed.mutex.Lock()
	m.packed.changePhases(func(phases []packedPhase) []packedPhase {
		for index, phase := range phases {
			if isAffected(phase) {
				batches, phases[index].isUnpackedByApply = append(batches, phase.batches...), true
			}
		}
		return phases
	})
	m.packed.mutex.Unlock()
	var decoder metadatapb.BatchDecoder
	for _, packed := range batches {
		m.unpackBatch(&decoder, packed, m.bufferRow)
		for _, key := range packed.listStoredKeys() {
			m.deleteRow(key)
		}
	}
	return m.err
}

// NormalizeRows implements consensus.NormalizingStateMachine. It unpacks all batches.
func (m *Machine) NormalizeRows(batch *pebble.Batch) error {
	m.reader, m.batch = batch, batch
	return m.unpackRange([]byte{tableObject}, []byte{tableObject + 1})
}

// PackedResultsError is the error of a query that needs rows of packed batches.
type PackedResultsError struct{ Phase PackedPhaseID }

// PackedPhaseID names one phase of a job.
type PackedPhaseID string

func (e *PackedResultsError) Error() string {
	return fmt.Sprintf("the results under %q are packed", e.Phase)
}

// rejectPackedReads returns the beforeRead of a query whose state has only packed batches of phases.
func rejectPackedReads(phases []packedPhase) func(lower, upper []byte) error {
	if len(phases) == 0 {
		return nil
	}
	return func(lower, upper []byte) error {
		for _, phase := range phases {
			if phase.overlapsRange(lower, upper) {
				return &PackedResultsError{PackedPhaseID(phase.resultPrefix)}
			}
		}
		return nil
	}
}

// takeSnapshot also returns phases that include every packed batch of the snapshot.
func (t *packedTable) takeSnapshot(database *pebble.DB) (*pebble.Snapshot, []packedPhase) {
	for {
		phases, snapshot := t.phases.Load(), database.NewSnapshot()
		if t.phases.Load() == phases {
			return snapshot, *phases
		}
		_ = snapshot.Close() // It fails only for a snapshot that is closed.
	}
}

// SuspendPacking makes Apply write all rows itself until resume is called, so that a query finds an end of the packed batches.
func (m *Machine) SuspendPacking() (resume func()) {
	m.packed.suspensionCount.Add(1)
	return func() { m.packed.suspensionCount.Add(-1) }
}

// ListPackedPhases returns the phases with rows that the database lacks. It is safe for concurrent use.
func (m *Machine) ListPackedPhases() (ids []PackedPhaseID) {
	for _, phase := range *m.packed.phases.Load() {
		ids = append(ids, PackedPhaseID(phase.resultPrefix))
	}
	return ids
}

// IsPackingNearlyFull reports whether two thirds of the room for packed batches are taken. It is safe for concurrent use.
func (m *Machine) IsPackingNearlyFull() bool {
	phases := *m.packed.phases.Load()
	return 3*len(phases) >= 2*maxPackedPhaseCount || 3*sumPackedSizes(phases) >= 2*maxPackedSize
}
