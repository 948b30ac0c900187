package consensus

import (
	"slices"
	"sort"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

// entryOverheadBytes approximates the memory of an entry apart from its data.
const entryOverheadBytes = 160

// entryID identifies a log entry and, by the log matching property, all entries before it.
type entryID struct{ term, index uint64 }

// initialEntry is where every log starts. The state at it is an empty database and the initial voters.
var initialEntry = entryID{term: 1, index: 1}

// isBehind is Raft's comparison of two logs by their last entries.
func (id entryID) isBehind(other entryID) bool {
	return id.term < other.term || id.term == other.term && id.index < other.index
}

// memoryLog is a group's hard state and the entries after base. It includes records that
// are not yet synced, and outlives a stopped group so that checkpoints can rewrite it.
type memoryLog struct {
	// databaseIndex is the store's appliedIndex, or nil before the group's first start.
	databaseIndex      *atomic.Uint64
	group              GroupID
	term, vote, commit uint64
	// These two are as in consensuspb.LogRecord. announcedNodes is replaced, never modified.
	recoveryNonce  uint64
	announcedNodes []uint32
	base           entryID
	// Raft holds slices of entries, so elements are never overwritten.
	entries []*raftpb.Entry
	// offsets[i] is the cumulative size of the entries up to index base.index+i.
	offsets []int64
	// appliedIndex is the last entry in the database, or 0 before the group has started.
	appliedIndex uint64
	// lastChangeIndex is at least the index of the last membership change in entries.
	lastChangeIndex uint64
}

func newMemoryLog(group GroupID) *memoryLog {
	log := &memoryLog{group: group}
	log.reset(initialEntry)
	return log
}

func (l *memoryLog) reset(base entryID) {
	l.base, l.entries, l.offsets = base, nil, []int64{0}
}

func (l *memoryLog) getLastIndex() uint64 { return l.base.index + uint64(len(l.entries)) }

func (l *memoryLog) getLastID() entryID { return l.getID(l.getLastIndex()) }

// getID returns term 0 for an index outside the log.
func (l *memoryLog) getID(index uint64) entryID {
	switch {
	case index == l.base.index:
		return l.base
	case index < l.base.index || index > l.getLastIndex():
		return entryID{index: index}
	default:
		return entryID{term: l.getEntry(index).GetTerm(), index: index}
	}
}

// getEntry needs an index in the log, after base.
func (l *memoryLog) getEntry(index uint64) *raftpb.Entry { return l.entries[index-l.base.index-1] }

func (l *memoryLog) contains(id entryID) bool { return l.getID(id.index) == id }

func (l *memoryLog) clampIndex(index uint64) uint64 {
	return min(max(index, l.base.index), l.getLastIndex())
}

func (l *memoryLog) countBytesAfter(index uint64) int64 {
	return l.offsets[len(l.entries)] - l.offsets[l.clampIndex(index)-l.base.index]
}

// findSuffix returns the lowest index that is followed by at most maxBytes.
func (l *memoryLog) findSuffix(maxBytes int64) uint64 {
	total := l.offsets[len(l.entries)]
	return l.base.index + uint64(sort.Search(len(l.entries), func(i int) bool { return total-l.offsets[i] <= maxBytes }))
}

// replaceAfter replaces the entries after previousIndex, which is in the log.
func (l *memoryLog) replaceAfter(previousIndex uint64, entries []*raftpb.Entry) {
	if count := int(previousIndex - l.base.index); count < len(l.entries) {
		l.entries, l.offsets = l.entries[:count:count], l.offsets[:count+1]
	}
	l.entries = append(l.entries, entries...)
	l.lastChangeIndex = min(l.lastChangeIndex, previousIndex)
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			l.lastChangeIndex = entry.GetIndex()
		}
		l.offsets = append(l.offsets, l.offsets[len(l.offsets)-1]+int64(len(entry.Data))+entryOverheadBytes)
	}
}

// compact releases the entries up to index. To amortize the copy, it does nothing
// unless they are an eighth of the log.
func (l *memoryLog) compact(index uint64) {
	if index <= l.base.index || l.countBytesAfter(index) > l.countBytesAfter(0)/8*7 {
		return
	}
	count := index - l.base.index
	l.base, l.entries, l.offsets = l.getID(index), slices.Clone(l.entries[count:]), slices.Clone(l.offsets[count:])
}

// getStoredIndex returns the last entry that the log need not keep. The later applied ones are in the open batch, which a failure drops.
func (l *memoryLog) getStoredIndex() uint64 {
	if l.databaseIndex == nil {
		return l.appliedIndex
	}
	return min(l.appliedIndex, l.databaseIndex.Load())
}

// buildRecord returns the hard state and the entries after previousIndex.
func (l *memoryLog) buildRecord(previousIndex uint64) *consensuspb.LogRecord {
	previous := l.getID(l.clampIndex(previousIndex))
	return &consensuspb.LogRecord{
		Group: uint32(l.group), Term: l.term, Vote: l.vote, Commit: l.commit,
		RecoveryNonce: l.recoveryNonce, AnnouncedNodes: l.announcedNodes,
		PreviousIndex: previous.index, PreviousTerm: previous.term,
		Entries: encodeEntries(l.entries[previous.index-l.base.index:]),
	}
}

// replayRecord needs no earlier record, so the log stays valid when damaged ones are skipped.
func (l *memoryLog) replayRecord(record *consensuspb.LogRecord) {
	l.term, l.vote, l.commit = record.Term, record.Vote, record.Commit
	l.recoveryNonce, l.announcedNodes = record.RecoveryNonce, record.AnnouncedNodes
	previous := entryID{term: record.PreviousTerm, index: record.PreviousIndex}
	if !l.contains(previous) {
		l.reset(previous)
	}
	l.replaceAfter(previous.index, decodeEntries(previous.index, record.Entries))
}

// raftStorage presents a memoryLog to the library.
type raftStorage struct {
	*memoryLog
	membership *consensuspb.Membership
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commit)}, buildConfState(s.membership), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.base.index {
		return nil, raft.ErrCompacted
	}
	if high > s.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	start, limit := int(low-s.base.index-1), int(high-s.base.index-1)
	end := min(start+1, limit)
	for end < limit && uint64(s.offsets[end+1]-s.offsets[start]) <= maxBytes {
		end++
	}
	return s.entries[start:end:end], nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if index < s.base.index {
		return 0, raft.ErrCompacted
	}
	if index > s.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.getID(index).term, nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.getLastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.base.index + 1, nil }

// Snapshot names the oldest state from which the log continues. The follower
// fetches that state or a later one by itself; see snapshot.go.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.base.index), Term: new(s.base.term)}}, nil
}
