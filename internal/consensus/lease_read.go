package consensus

// A lease holder has every committed entry in its log, but does not know which of the unapplied
// ones are committed. So a read waits for those of them that write what it reads, and for no other.

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// spanCacheSize bounds the unapplied entries that a read examines. With more, it waits for all of them.
	spanCacheSize = 1024
	// conflictTimeout bounds the wait for a conflicting entry, after which a read asks the leader.
	conflictTimeout = promiseDuration + 2*heartbeatInterval
)

// Span is the keys from Start up to but excluding End. A nil End is unbounded, so the zero Span is every key.
type Span struct{ Start, End []byte }

// NewKeySpan returns the span of key alone. It may use key's spare capacity.
func NewKeySpan(key []byte) Span { return Span{Start: key, End: append(key, 0)} }

func (s Span) overlaps(other Span) bool {
	return (s.End == nil || bytes.Compare(other.Start, s.End) < 0) && (other.End == nil || bytes.Compare(s.Start, other.End) < 0)
}

var allKeys = []Span{{}}

// SpanLister is an optional part of a StateMachine, without which every command conflicts with every read.
type SpanLister interface {
	// AppendWrittenSpans appends spans that cover whatever command can change in the result of a ReadSpans
	// view, in any state. It runs concurrently with all other methods, and must not retain command.
	AppendWrittenSpans(spans []Span, command []byte) []Span
}

// leaseView is what readers need of a lease. The zero value is no lease.
type leaseView struct {
	expiry       bootTime
	wallExpiry   time.Duration
	term         uint64
	appliedIndex uint64
	// unapplied is the log after appliedIndex.
	unapplied []*raftpb.Entry
}

type cachedSpans struct {
	id    entryID
	spans []Span
}

// spanCache is filled by readers, so writes pay nothing for it.
type spanCache [spanCacheSize]atomic.Pointer[cachedSpans]

func (r *replica) buildLeaseView() leaseView {
	if r.leaseExpiry <= r.loop.clock || !r.shouldHoldLease() || r.status.HaltReason != "" {
		return leaseView{}
	}
	log := r.log
	return leaseView{expiry: r.leaseExpiry, wallExpiry: r.leaseExpiry + r.loop.wallOffset, term: r.status.Term, appliedIndex: log.appliedIndex, unapplied: log.entries[log.appliedIndex-log.base.index:]}
}

// getLease reads the clock after the lease, so a pause in between cannot make an expired lease valid.
func (g *Group) getLease() (lease leaseView, isValid bool) {
	g.mutex.Lock()
	lease = g.lease
	g.mutex.Unlock()
	return lease, lease.expiry != 0 && wait.ReadBootClock() < lease.expiry && readWallClock() < lease.wallExpiry
}

// Read calls view with state that includes every command committed before the call. view may run more
// than once. An iterator is consistent in itself; view takes a snapshot if it needs more.
func (g *Group) Read(ctx context.Context, view func(database *pebble.DB) error) error {
	return g.read(ctx, allKeys, func(database *pebble.DB) ([]Span, error) { return nil, view(database) })
}

// ReadSpans is Read for a view that returns the spans on which its result depends. The state that
// view sees is current within those spans only, so its applied index is no basis for a later View.
func (g *Group) ReadSpans(ctx context.Context, view func(database *pebble.DB) ([]Span, error)) error {
	return g.read(ctx, nil, view)
}

// read takes spans as known before view has run.
func (g *Group) read(ctx context.Context, spans []Span, view func(*pebble.DB) ([]Span, error)) error {
	runView := func(database *pebble.DB) (err error) {
		spans, err = view(database)
		return err
	}
	lease, isValid := g.getLease()
	for hasRun := false; isValid; hasRun = true {
		if count := g.countThroughLastConflict(lease.unapplied, spans); count > 0 {
			lease.appliedIndex, lease.unapplied = lease.appliedIndex+uint64(count), lease.unapplied[count:]
			if !g.waitUnderLease(ctx, lease) {
				break
			}
		} else if hasRun {
			if current, isValid := g.getLease(); isValid && current.term == lease.term {
				return nil
			}
			break
		}
		if err := g.store.view(lease.appliedIndex, runView); err != nil {
			return err
		}
	}
	index, err := g.requestReadIndex(ctx)
	if err != nil {
		return err
	}
	return g.store.view(index, runView)
}

// waitUnderLease reports whether lease.appliedIndex was applied while the lease lasted.
func (g *Group) waitUnderLease(ctx context.Context, lease leaseView) (isApplied bool) {
	ctx, cancel := context.WithTimeout(ctx, conflictTimeout)
	defer cancel()
	_ = g.waitForStatus(ctx, func(status *Status) bool {
		isApplied = status.AppliedIndex >= lease.appliedIndex
		return isApplied || g.lease.term != lease.term
	})
	return isApplied
}

// countThroughLastConflict returns the length of the shortest prefix of entries after which none writes in spans.
func (g *Group) countThroughLastConflict(entries []*raftpb.Entry, spans []Span) int {
	if len(spans) == 0 {
		return 0
	}
	if len(entries) > spanCacheSize || spans[0].Start == nil && spans[0].End == nil {
		return len(entries)
	}
	for position, entry := range slices.Backward(entries) {
		for _, written := range g.getWrittenSpans(entry) {
			if slices.ContainsFunc(spans, written.overlaps) {
				return position + 1
			}
		}
	}
	return 0
}

func (g *Group) getWrittenSpans(entry *raftpb.Entry) []Span {
	lister, hasLister := g.config.StateMachine.(SpanLister)
	// A membership change conflicts with everything, because it may remove this replica.
	if _, _, valid := decodeCommandHeader(entry.Data); !hasLister || !valid || entry.GetType() != raftpb.EntryNormal {
		return allKeys
	}
	id := entryID{term: entry.GetTerm(), index: entry.GetIndex()}
	slot := &g.spanCache[id.index%spanCacheSize]
	if cached := slot.Load(); cached != nil && cached.id == id {
		return cached.spans
	}
	var spans []Span
	for rest := entry.Data[commandHeaderBytes:]; len(rest) > 0; {
		command, next, err := cutField(rest)
		if err != nil {
			return allKeys
		}
		spans, rest = lister.AppendWrittenSpans(spans, command), next
	}
	slot.Store(&cachedSpans{id: id, spans: spans})
	return spans
}
