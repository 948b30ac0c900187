// Package shard is the deterministic state machine of one metadata shard, and its queries.
// It does no network I/O, and Apply reads no clock.
//
// # Invariants
//
//   - A sequence applies at most once, and never after its writer has closed it or has expired.
//   - A mutation can link only copies that have its own write ID. So the copies of a rejected
//     mutation are unreferenced, and no duplicate or late command can queue a referenced copy.
//     A batch of results links other writers' copies, and decides their open sequences as it does.
//   - Each linked copy is in the copy index or, from the entry that unlinks it, in the garbage queue.
//     Only those of a file that was staged at a restore become orphans.
//   - No write takes effect under a granted hold until the hold ends.
//   - A reserved key changes only by the link of its file, and no granted hold covers it.
//   - The writes of a key execute in the order of their indexes, however late a staged one is decided.
//   - No attempt executes after another of its invocation has been decided. See attempts.go.
//   - A superseded version stays linked while a pin that matches its key can read it.
//   - No locked version is removed. See locks.go.
//   - A blob stays linked while a backup may list it. See backups.go.
//   - The work of one command is bounded, whatever the shard stores.
//
// # Concurrency
//
// Load, Apply, FinishBatch and Publish run on one goroutine. Memory holds only what Load rebuilds from the rows.
// Queries read the database, Published and the list of packed batches, which packed_results.go describes.
//
// # Layout
//
// Numbers are big-endian. <text> is escaped and terminated; a final key or ID is raw.
//
//	h                              Header
//	w writer                       Writer
//	x writer                       empty: the writer has expired
//	y writer sequence              Outcome of an open sequence, unless it is plain success
//	b bucket                       BucketState
//	o bucket key                   Object, the current version; a job's output may leave out its key
//	p bucket <key> <upload> number Part
//	n bucket <key> ^ordinal        Object: a noncurrent version or a delete marker, newest first
//	q bucket <key> <version ID>    the ordinal of a version in o or n; the empty ID names a current delete marker
//	z writer sequence              RetainedVersion, by blob ID
//	B backup writer sequence       BlobRecord: only backups list the blob
//	B backup 0 first writer ...    the same, if the backups before number first do not
//	H                              RecoveryState
//	u bucket <key> <upload>        Upload
//	i bucket <key> <upload>        empty: the upload is gone, and parts of it remain
//	e bucket <key> <upload>        Object, as a completion committed it
//	f time (key in e)              empty: the order in which completions expire
//	c node writer sequence         the key in o, n, p, z or B that owns this copy
//	Q                              GarbageLog
//	Q position                     a chunk of the garbage log: keys of the form of g
//	g node writer sequence         empty: the copy awaits deletion, and is not in the log
//	s snapshot                     Pin
//	k pin bucket key               a named key: 1 if it is for lookup only, else 0
//	m bucket <key> index           SupersededVersion, by the index that superseded it
//	l pin bucket key               RetainedList; only commands of format 1 write it
//	d number                       Mutation, deferred by a hold
//	v slot                         PendingList: staged writes, and the mutations behind them
//	E period invocation target     Fence; without a target, that of a refusal
//	E period headers content       Fence of a fingerprint
//	F ...                          as E without the period, from format versions 1 to 3
//	G time (key in F)              the fence's signing time: the order in which those expire
//	j job                          Job
//	J job                          Job, once it has been removed
//	a job                          empty: the job is active
//	I owner state <name> time job  empty: a listing with these filters has the job; I alone: all jobs are indexed
//	t job                          JobState
//	R number [s]                   Reservation
//	P number                       PackedBatch: rows of o, r and c that this replica has not written yet
//	r <job> phase task             ResultRow, under its first task; a TaskResult in format version 1
//	r <job> 2^31 publication       empty: the job has published this file
//	r <job> ^phase chunk           a chunk of the bitmap of the ordinals that have a result
package shard

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

// maxCachedRowCount bounds the cache of writer, bucket and job rows.
const maxCachedRowCount = 1 << 14

// Machine implements consensus.StateMachine for one replica.
type Machine struct {
	shard uint32
	// FilterBegun receives a value after Published.IncompleteFilter has changed.
	FilterBegun chan struct{}
	// BatchPacked receives a value after ListPackedPhases has gained a batch.
	BatchPacked chan struct{}
	// CancelJob must be set before Apply.
	CancelJob JobCanceller
	// ShardCount divides the memory for cached rows. It is read by Load.
	ShardCount int

	// The command that is being applied.
	rowReader
	index  uint64
	unixMs int64
	nonce  uint64
	// unlinkedPartCount counts the parts of removed uploads.
	unlinkedPartCount int
	// deliveredMutation is the command's current mutation as it is encoded, and deliveredBatch its batch of results or nil.
	deliveredMutation []byte
	deliveredBatch    *metadatapb.ResultBatch
	mutationDecoder   metadatapb.BatchDecoder

	// cache holds the rows that most commands update; each is written once for a batch, so Apply reads them only from here.
	cache     map[string]*cachedRow
	dirtyRows []*cachedRow

	header       *metadatapb.Header
	pins         map[string]*pinState
	pinsByBucket pinIndex
	// holds has the queued and held pins, oldest barrier first.
	holds        []*pinState
	holdsChanged bool
	deferred     []deferredMutation
	// deferredItemCount counts the results and parts in deferred.
	deferredItemCount int
	pending           pendingTable
	reservationTable
	packed               packedTable
	minPackedResultCount int
	// exclusivePrefixes is the only state that Load does not rebuild.
	exclusivePrefixes []exclusivePrefix
	// oldestCompletionMs is the time in the first row of tableCompletionExpiry, or math.MaxInt64.
	oldestCompletionMs int64
	cleanupRevision    uint64
	// oldestFenceMs is at most the time of the oldest row of tableFence, or math.MaxInt64 if there is none.
	oldestFenceMs int64

	mutex     sync.Mutex
	published Published
	changed   chan struct{}
	// publishedAgain, if not nil, is closed by the next Publish.
	publishedAgain chan struct{}
}

// Published is the state that other goroutines may read.
type Published struct {
	// AppliedIndex is zero from Load until the Publish that follows it, during which no query runs.
	AppliedIndex uint64
	Holds        []Hold
	// HoldsChanged is closed once a hold has begun, been granted or ended.
	HoldsChanged <-chan struct{}
	// Pending has the pending writes in order. It is replaced, never modified.
	Pending []*Pending
	// CleanupRevision changes whenever FindObsoleteRows may find more.
	CleanupRevision uint64
	// TimeMs is the shard's time. ClockID and ClockReadingMs are those of the last reading, which may be behind it.
	TimeMs, ClockReadingMs int64
	ClockID                uint64
	// IncompleteFilter, if not nil, needs FillKeyFilter.
	IncompleteFilter *KeyFilter
}

type cachedRow struct {
	key   []byte
	row   row
	dirty bool
}

// NewMachine returns the state machine of shard. Load must run before Apply.
func NewMachine(shard uint32) *Machine {
	changed := make(chan struct{})
	m := &Machine{shard: shard, FilterBegun: make(chan struct{}, 1), changed: changed, published: Published{HoldsChanged: changed}}
	m.BatchPacked, m.minPackedResultCount = make(chan struct{}, 1), defaultMinPackedResultCount
	m.packed.phases.Store(new([]packedPhase))
	return m
}

// Load rebuilds the in-memory state from reader.
func (m *Machine) Load(reader pebble.Reader) error {
	m.rowReader = rowReader{
		reader: reader, filters: new(keyFilters), objects: newObjectCache(m.ShardCount), buffer: newRowBuffer(),
	}
	m.cache, m.dirtyRows = map[string]*cachedRow{}, nil
	m.header = getRow[metadatapb.Header](&m.rowReader, []byte{tableHeader})
	if m.header != nil && m.err == nil {
		if err := format.CheckVersion(fmt.Sprintf("shard %d", m.shard), m.header.FormatVersion); err != nil {
			return err
		}
	}
	m.exclusivePrefixes = nil
	m.loadPackedBatches()
	m.loadPins()
	m.loadDeferred()
	m.loadPending()
	m.loadReservations()
	m.loadOldestCompletion()
	m.loadFences()
	m.holdsChanged = true
	m.Publish(0)
	return m.err
}

// SetNonce implements consensus.NonceObserver.
func (m *Machine) SetNonce(nonce uint64) { m.nonce = nonce }

// Apply executes an encoded Command and returns an encoded Reply.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, encoded []byte) ([]byte, error) {
	var command metadatapb.Command
	// The log's checksums have passed, so an undecodable command is of an unknown format.
	if err := command.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("%w: decode the command at index %d: %w", format.ErrUnsupported, index, err)
	}
	if err := format.CheckVersion("a shard command", command.Version); err != nil {
		return nil, err
	}
	m.reader, m.batch, m.index, m.unixMs = batch, batch, index, command.UnixMs
	m.ratchetVersion(command.Version)

	m.unlinkedPartCount = 0
	m.removeObsoleteRows(command.ObsoleteRows)

	if command.Clock != nil {
		m.advanceClock(command.Clock)
	}
	if command.Restored {
		m.restoreState(nil)
	}
	var reply metadatapb.Reply
	reply.WriterExpired = command.Writer != 0 && !m.recordProgress(&command)
	for _, resolution := range command.Resolutions {
		m.resolveStaged(resolution)
	}
	for position, mutation := range command.Mutations {
		if outcome := m.applyMutation(command.Writer, reply.WriterExpired, mutation); outcome != nil {
			reply.Positions = append(reply.Positions, uint32(position))
			reply.Outcomes = append(reply.Outcomes, outcome)
		}
	}
	m.expireCompletions()
	m.expireFences()
	m.pending.assignSlot()
	if m.err != nil {
		return nil, fmt.Errorf("apply index %d of shard %d: %w", index, m.shard, m.err)
	}
	return reply.MarshalVT()
}

// FinishBatch implements consensus.BatchingStateMachine. It writes the cached and the pending rows.
func (m *Machine) FinishBatch(batch *pebble.Batch) error {
	m.reader, m.batch = batch, batch
	m.flushPending()
	m.flushCache()
	m.flushBuffer()
	m.rotateFilters()
	return m.err
}

// GetBufferedSize implements consensus.BatchingStateMachine.
func (m *Machine) GetBufferedSize() int { return len(m.buffer.data) }

// Publish makes the state as of appliedIndex visible to GetPublished.
func (m *Machine) Publish(appliedIndex uint64) {
	m.packed.publishBatches()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.published.AppliedIndex, m.published.CleanupRevision = appliedIndex, m.cleanupRevision
	m.published.TimeMs, m.published.ClockID, m.published.ClockReadingMs = m.header.GetTimeMs(), m.header.GetClockId(), m.header.GetClockReadingMs()
	if m.published.IncompleteFilter != m.filters.next {
		m.published.IncompleteFilter = m.filters.next
		wait.Notify(m.FilterBegun)
	}
	if m.pending.changed {
		m.pending.changed, m.published.Pending = false, m.pending.listViews()
	}
	if m.publishedAgain != nil {
		close(m.publishedAgain)
		m.publishedAgain = nil
	}
	if m.holdsChanged {
		m.holdsChanged = false
		close(m.changed)
		m.changed = make(chan struct{})
		m.published.Holds, m.published.HoldsChanged = m.listHolds(), m.changed
	}
}

// GetPublished returns the state at the last Publish. It is safe for concurrent use.
func (m *Machine) GetPublished() Published {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.published
}

// WatchPublished returns a channel that is closed once the published index differs from appliedIndex.
func (m *Machine) WatchPublished(appliedIndex uint64) <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.published.AppliedIndex != appliedIndex {
		closed := make(chan struct{})
		close(closed)
		return closed
	}
	if m.publishedAgain == nil {
		m.publishedAgain = make(chan struct{})
	}
	return m.publishedAgain
}

func (m *Machine) allocateNumber() uint64 {
	m.header.LastNumber++
	m.putRow([]byte{tableHeader}, m.header)
	return m.header.LastNumber
}

func (m *Machine) putRow(key []byte, value row) {
	m.objects.removeRow(key)
	m.putUncachedRow(key, value)
}

// putUncachedRow takes a key that objectCache cannot hold, such as an absent one.
func (m *Machine) putUncachedRow(key []byte, value row) {
	if key[0] == tableObject {
		m.recordObjectWrite(key)
	}
	m.bufferRow(key, value)
}

func (m *Machine) bufferRow(key []byte, value row) {
	m.filters.addKey(key)
	m.recordError(m.buffer.addMessage(key, value))
}

func (m *Machine) putValue(key, value []byte) {
	m.filters.addKey(key)
	m.objects.removeRow(key)
	copy(m.buffer.addRow(key, len(value), false), value)
}

func (m *Machine) deleteRow(key []byte) {
	m.objects.removeRow(key)
	m.buffer.addRow(key, 0, true)
}

func (m *Machine) deleteRows(prefix []byte) {
	m.prepareRead(prefix, computePrefixEnd(prefix))
	m.flushBuffer()
	m.recordError(m.batch.DeleteRange(prefix, computePrefixEnd(prefix), nil))
}

// getCachedRow returns key's row, which is empty if absent. With forUpdate, the row is written at the end of the batch.
func getCachedRow[Row any, Pointer rowPointer[Row]](m *Machine, key []byte, forUpdate bool) Pointer {
	cached := m.cache[string(key)]
	if cached == nil {
		cached = &cachedRow{key: append([]byte(nil), key...)}
		stored := getRow[Row, Pointer](&m.rowReader, cached.key)
		if stored == nil {
			stored = new(Row)
		}
		cached.row = Pointer(stored)
		m.cache[string(key)] = cached
	}
	if forUpdate && !cached.dirty {
		cached.dirty = true
		m.dirtyRows = append(m.dirtyRows, cached)
	}
	return cached.row.(Pointer)
}

func (m *Machine) deleteCachedRow(key []byte) {
	if cached := m.cache[string(key)]; cached != nil {
		cached.dirty = false
		delete(m.cache, string(key))
	}
	m.deleteRow(key)
}

func (m *Machine) flushCache() {
	for _, cached := range m.dirtyRows {
		if cached.dirty {
			m.putRow(cached.key, cached.row)
			cached.dirty = false
		}
	}
	m.dirtyRows = m.dirtyRows[:0]
	if len(m.cache) > maxCachedRowCount {
		clear(m.cache)
	}
}
