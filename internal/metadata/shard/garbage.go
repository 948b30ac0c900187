package shard

// An unlinked copy is appended to the garbage log, whose rows are chunks of many copies. The collector reads it from
// its start, so a copy costs no row of its own and no scan passes a tombstone. An acknowledgement advances the start.
// The copies that it passes over, such as those of a node that is down, move to tableGarbage, which is ordered by
// node. Format versions 1 to 3 have only that table. See journal/garbage-log.md.

import (
	"encoding/binary"
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// garbageChunkLength is part of the format. Each batch that queues a copy rewrites the open chunk.
	garbageChunkLength = 32
	// maxPassedCopyCount bounds the part of the log that one acknowledgement reads and moves.
	maxPassedCopyCount = 2 * MaxPageRowCount
)

// garbageKey is a copy's key in tableGarbage, and its entry in a chunk.
type garbageKey [nodeKeySize + 16]byte

var garbageLogKey = []byte{tableGarbageLog}

func makeGarbageKey(blobCopy *blobpb.Copy) garbageKey {
	return garbageKey(makeCopyKey(tableGarbage, blobCopy))
}

// makeChunkKey returns the key of the chunk that has position.
func makeChunkKey(position uint64) []byte {
	return makeKey(tableGarbageLog, position-position%garbageChunkLength, "")
}

func (m *Machine) getGarbageLog(forUpdate bool) *metadatapb.GarbageLog {
	return getCachedRow[metadatapb.GarbageLog](m, garbageLogKey, forUpdate)
}

func (m *Machine) queueGarbage(copies []*blobpb.Copy) {
	for _, blobCopy := range copies {
		key := makeGarbageKey(blobCopy)
		if !m.HasVersion(format.Version4) {
			m.putValue(key[:], nil)
			continue
		}
		log := m.getGarbageLog(true)
		log.OpenChunk = append(log.OpenChunk, key[:]...)
		if log.End++; log.End%garbageChunkLength == 0 {
			m.putValue(makeChunkKey(log.End-1), log.OpenChunk)
			log.OpenChunk = log.OpenChunk[:0]
		}
	}
}

// scanGarbageLog visits the entries of log from position on, until visit returns false.
func (r *rowReader) scanGarbageLog(log *metadatapb.GarbageLog, position uint64, visit func(uint64, garbageKey) bool) {
	const entrySize = uint64(len(garbageKey{}))
	for position < log.GetEnd() {
		chunk, offset := log.OpenChunk, position%garbageChunkLength
		if position-offset+garbageChunkLength <= log.End {
			chunk, _ = r.getValue(makeChunkKey(position))
		}
		length := min(garbageChunkLength, log.End-position+offset)
		if uint64(len(chunk)) != length*entrySize {
			r.recordError(rpc.Errorf(rpc.Corrupt, "garbage chunk at position %d has %d bytes, expected %d",
				position, len(chunk), length*entrySize))
			return
		}
		for ; offset < length; offset, position = offset+1, position+1 {
			if !visit(position, garbageKey(chunk[offset*entrySize:])) {
				return
			}
		}
	}
}

// acknowledgeGarbage removes deleted from the queue. It is idempotent, and cheapest for the first copies of the log.
// A copy that lies more than maxPassedCopyCount from the start of the log stays queued.
func (m *Machine) acknowledgeGarbage(deleted []*blobpb.Copy) {
	isLogged := make(map[garbageKey]bool, len(deleted))
	for _, blobCopy := range deleted {
		isLogged[makeGarbageKey(blobCopy)] = false
	}
	log, missingCount := m.getGarbageLog(false), len(isLogged)
	// passed precedes position end, and skipped follows it.
	var passed, skipped []garbageKey
	end := log.Start
	m.scanGarbageLog(log, log.Start, func(position uint64, key garbageKey) bool {
		wasFound, isDeleted := isLogged[key]
		isLast := position+1 == log.Start+maxPassedCopyCount
		if !isDeleted {
			skipped = append(skipped, key)
		} else if isLogged[key] = true; !wasFound {
			missingCount--
		}
		// The start must also pass a long run of copies that nobody deletes.
		if isDeleted || isLast {
			passed, skipped, end = append(passed, skipped...), skipped[:0], position+1
		}
		return missingCount > 0 && !isLast
	})
	for _, key := range passed {
		m.putValue(key[:], nil)
	}
	for _, blobCopy := range deleted {
		if key := makeGarbageKey(blobCopy); !isLogged[key] {
			m.deleteRow(key[:])
		}
	}
	for ; log.Start < end; log.Start++ {
		if m.getGarbageLog(true); (log.Start+1)%garbageChunkLength == 0 {
			m.deleteRow(makeChunkKey(log.Start))
		}
	}
}

// scanGarbage lists the log, and then each node's rows. nodes is sorted. A cursor within the log names a position.
func (q *queryRun) scanGarbage(nodes []uint32) {
	if cursor := q.query.Cursor; len(cursor) == 0 || cursor[0] == tableGarbageLog {
		log := getRow[metadatapb.GarbageLog](&q.rowReader, garbageLogKey)
		start := log.GetStart()
		if len(cursor) == numberKeySize {
			start = max(start, parseNumber(cursor))
		}
		q.scanGarbageLog(log, start, func(position uint64, key garbageKey) bool {
			if q.isPageFull() {
				q.answer.Cursor = makeKey(tableGarbageLog, position, "")
				return false
			}
			q.countRow(0)
			if _, isListed := slices.BinarySearch(nodes, binary.BigEndian.Uint32(key[1:])); isListed {
				q.answer.Copies = append(q.answer.Copies, parseCopyKey(q.query.Shard, key[:]))
			}
			return true
		})
	}
	for _, node := range nodes {
		if q.answer.Cursor != nil {
			return
		}
		q.scanPrefixPage(makeNodeKey(tableGarbage, node), func(key, _ []byte) {
			q.answer.Copies = append(q.answer.Copies, parseCopyKey(q.query.Shard, key))
		})
	}
}
