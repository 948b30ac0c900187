package metadata

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

// Ticket is an open write. Until Close, the shard does not treat copies named ID as orphans.
// One ticket carries one mutation; after a transient error the same mutation may be sent again.
// The blob that the mutation links, and each of its copies, must be named ID.
type Ticket struct {
	ID *blobpb.WriteID

	writer *writer
	// id is the storage of ID.
	id blobpb.WriteID
}

// OpenTicket allocates a write ID without I/O. A ticket may stay open for hours.
func (c *Client) OpenTicket(shard uint32) *Ticket {
	w := &c.shards[shard].writer
	ticket := &Ticket{writer: w}
	ticket.ID = &ticket.id
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastSequence++
	w.revision++
	w.open = append(w.open, w.lastSequence)
	ticket.id.Shard, ticket.id.Writer, ticket.id.Sequence = shard, w.id, w.lastSequence
	if c.isReporterIdle.Load() {
		wait.Notify(c.wakeReporter)
	}
	return ticket
}

// Close lets the writer's low-water mark pass the ticket. It is idempotent.
func (t *Ticket) Close() {
	w := t.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if position, found := slices.BinarySearch(w.open, t.id.Sequence); found && w.id == t.id.Writer {
		w.open = slices.Delete(w.open, position, position+1)
		w.revision++
	}
}

// writer is a client's incarnation in one shard.
type writer struct {
	mutex        sync.Mutex
	id           uint64
	lastSequence uint64
	// open is sorted.
	open []uint64
	// revision counts the changes of open. The shard has confirmed reportedRevision.
	revision, reportedRevision uint64
	// idleTickCount counts the ticks of the progress reporter since the last confirmation.
	idleTickCount int
}

func generateWriterID() uint64 {
	for {
		var random [8]byte
		_, _ = rand.Read(random[:]) // It never fails.
		if id := binary.BigEndian.Uint64(random[:]); id != 0 {
			return id
		}
	}
}

func (w *writer) getProgress() (id uint64, progress *metadatapb.Progress) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	progress = &metadatapb.Progress{Revision: w.revision, Mark: w.lastSequence + 1, OpenDistances: make([]uint64, len(w.open)), Registered: w.reportedRevision > 0}
	for position, sequence := range w.open {
		progress.OpenDistances[len(w.open)-1-position] = progress.Mark - sequence
	}
	return w.id, progress
}

// recordReply takes a new incarnation if the shard has expired this one.
func (w *writer) recordReply(command *metadatapb.Command, reply *metadatapb.Reply) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.id != command.Writer {
		return
	}
	w.idleTickCount = 0
	w.reportedRevision = max(w.reportedRevision, command.Progress.Revision)
	if reply.WriterExpired {
		w.id, w.open = generateWriterID(), nil
		w.lastSequence, w.revision, w.reportedRevision = 0, 0, 0
	}
}

// isFullyReported reports whether no ticket is open, and the shard knows that.
func (w *writer) isFullyReported() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.open) == 0 && w.revision == w.reportedRevision
}

// recordTicks reports whether the shard needs a command without mutations: to learn of
// closed tickets from a writer that has gone idle, or to learn that the writer is alive.
func (w *writer) recordTicks(count int) (reportDue bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.idleTickCount += count
	return w.idleTickCount > 1 && w.revision > w.reportedRevision ||
		w.idleTickCount > int(WriterHeartbeatInterval/progressInterval) && w.revision > 0
}
