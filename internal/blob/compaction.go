package blob

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// A segment is compacted when this fraction of it is garbage.
	normalGarbageRatio   = 0.5
	lowSpaceGarbageRatio = 0.1
	minGarbageRatio      = 0.01
	// Space also counts as low while all garbage exceeds this share of the free space, and
	// minGarbageRatio applies while it exceeds all of it: a large write may need that space.
	maxGarbageShare = 0.125
	// compactionDelayPasses lets a run of deletions finish before the remaining records are relocated.
	compactionDelayPasses = 2
	// retryDelayPasses separates the attempts of a failed compaction or consolidation.
	retryDelayPasses = 30
	// relocationBatchBytes bounds what compaction adds to one group commit.
	relocationBatchBytes = 512 << 10
	// nameChecksPerPass bounds the segments whose names one pass checks.
	nameChecksPerPass = 256
	// uncoveredSegmentsPerPass paces the first parity of sealed segments, as after an upgrade.
	uncoveredSegmentsPerPass = 1
	// parityChecksPerPass paces renewSegmentParity, which reads a whole segment.
	parityChecksPerPass = 2
)

// segmentState is a snapshot of the fields that Store.mutex guards.
type segmentState struct {
	segment         *segment
	size, liveBytes int64
	sealed          bool
}

func (t segmentState) getGarbageRatio() float64 {
	return float64(t.size-t.liveBytes) / float64(max(t.size, 1))
}

// listSegments returns all segments, in descending order of garbage ratio.
func (s *Store) listSegments() []segmentState {
	s.mutex.RLock()
	states := make([]segmentState, 0, len(s.segments))
	for _, g := range s.segments {
		states = append(states, segmentState{g, g.size, g.liveBytes, g.sealed})
	}
	s.mutex.RUnlock()
	slices.SortFunc(states, func(a, b segmentState) int { return cmp.Compare(b.getGarbageRatio(), a.getGarbageRatio()) })
	return states
}

// computeGarbageThreshold returns the garbage ratio from which a segment is compacted.
func (s *Store) computeGarbageThreshold(states []segmentState) float64 {
	var garbageBytes int64
	for _, state := range states {
		garbageBytes += state.size - state.liveBytes
	}
	switch freeBytes := s.space.getFreeBytes(); {
	case garbageBytes > freeBytes:
		return minGarbageRatio
	case s.space.isLow() || float64(garbageBytes) > maxGarbageShare*float64(freeBytes):
		return lowSpaceGarbageRatio
	default:
		return normalGarbageRatio
	}
}

// maintainSegments is one background pass. It reports whether work remains.
func (s *Store) maintainSegments() bool {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	s.retryRemovals()
	s.space.refresh()
	if err := s.flushSegments(); err != nil {
		s.logger.Warn("segment maintenance failed", "error", err)
	}
	startTime := time.Now()
	var due []segmentState
	states := s.listSegments()
	threshold, isSpaceLow := s.computeGarbageThreshold(states), s.space.isLow()
	if len(states) > 0 {
		if err := s.ensureBallast(); err != nil {
			s.logger.Warn("creation of the ballast failed", "error", err)
		}
	}
	for _, state := range states {
		g := state.segment
		if !g.isUnlinked && rand.IntN(len(states)) < nameChecksPerPass {
			if err := g.checkName(s.fs); IsDamage(err) {
				s.logger.Error("segment file is gone, so its copies are stored again", "error", err)
				g.isUnlinked, g.compactionTime = true, startTime.Add(-1)
			}
		}
		isGrowing := !state.sealed && state.size != g.observedSize
		g.observedSize = state.size
		switch {
		case !g.isUnlinked && (isGrowing || state.getGarbageRatio() < threshold):
			g.compactionTime = time.Time{}
		case g.compactionTime.IsZero():
			g.compactionTime = startTime.Add(compactionDelayPasses * s.tuning.maintenanceInterval)
		case startTime.After(g.compactionTime):
			due = append(due, state)
		}
	}
	for _, state := range due {
		if time.Since(startTime) > s.tuning.maintenanceInterval || s.ctx.Err() != nil {
			return true
		}
		if !state.sealed {
			s.appender.sealActiveSegment()
		}
		if err := s.compactSegment(s.ctx, state.segment, !isSpaceLow); err != nil && s.ctx.Err() == nil {
			s.logger.Warn("compaction failed", "segment", state.segment.path, "error", err)
			state.segment.compactionTime = time.Now().Add(retryDelayPasses * s.tuning.maintenanceInterval)
		}
	}
	return false
}

// Compact reclaims the space of all deleted small copies now, without throttling.
// A segment that holds a corrupt copy remains until that copy is deleted.
func (s *Store) Compact(ctx context.Context) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.operations.Done()
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	s.appender.sealActiveSegment()
	var err error
	for _, state := range s.listSegments() {
		if !state.sealed || state.liveBytes == state.size {
			continue
		}
		if segmentError := s.compactSegment(ctx, state.segment, false); rpc.GetCode(segmentError) != rpc.Corrupt {
			err = cmp.Or(err, segmentError)
		}
	}
	err = cmp.Or(err, classifyWriteError(s.flushSegments()))
	s.space.refresh()
	return err
}

// flushSegments removes the segments without live records and updates the parity and index files of the others.
func (s *Store) flushSegments() error {
	var err error
	uncoveredCount, checkCount := 0, 0
	for _, state := range s.listSegments() {
		g := state.segment
		if s.removeSegmentIfEmpty(g) {
			continue
		}
		paritySize := g.paritySize.Load()
		isUncovered := paritySize == 0 && state.sealed
		if isUncovered {
			uncoveredCount++
		}
		if paritySize < state.size && (!isUncovered || uncoveredCount <= uncoveredSegmentsPerPass) {
			err = cmp.Or(err, s.extendSegmentParity(g, state.size))
		}
		if checkCount < parityChecksPerPass && g.needsParityCheck.Swap(false) {
			checkCount++
			err = cmp.Or(err, s.renewSegmentParity(g))
		}
		err = cmp.Or(err, s.flushIndexFile(g))
	}
	return err
}

func (s *Store) removeSegmentIfEmpty(g *segment) bool {
	s.mutex.Lock()
	isEmpty := g.sealed && g.liveBytes == 0
	if isEmpty {
		delete(s.segments, g.number)
	}
	s.mutex.Unlock()
	if isEmpty {
		s.removePaths(g.path+segmentSuffix, g.path+indexSuffix, g.path+paritySuffix)
		g.release()
		s.space.addUsage(-g.size)
	}
	return isEmpty
}

// compactSegment relocates the live records of the sealed segment g and removes it. It may use the space
// reserve. With throttle it is idle for as long as it works. The caller holds compactionMutex.
func (s *Store) compactSegment(ctx context.Context, g *segment, throttle bool) error {
	listEntries := func() []entry {
		return slices.SortedFunc(slices.Values(s.collectLiveEntries(g)), func(a, b entry) int { return cmp.Compare(a.getOffset(), b.getOffset()) })
	}
	entries := listEntries()
	var corruption error
	// canReclaim is false from reclaimInPlace until the next progress.
	canReclaim := true
	for len(entries) > 0 && ctx.Err() == nil {
		startTime := time.Now()
		count, liveBytes := 0, s.countLiveBytes(g)
		for batchBytes := int64(0); count < len(entries) && batchBytes < relocationBatchBytes; count++ {
			batchBytes += entries[count].getRecordSize()
		}
		if err := s.relocateRecords(g, entries[:count]); rpc.GetCode(err) == rpc.Corrupt {
			corruption = err
		} else if rpc.GetCode(err) == rpc.NoSpace && canReclaim {
			entries, canReclaim = listEntries(), false
			if err := s.reclaimInPlace(g, entries); err != nil {
				s.logger.Warn("deallocation of deleted records failed", "segment", g.path, "error", err)
			}
			continue
		} else if err != nil {
			return err
		}
		canReclaim = canReclaim || s.countLiveBytes(g) < liveBytes
		entries = entries[count:]
		if throttle {
			wait.Pause(ctx, time.Since(startTime))
		}
	}
	if s.removeSegmentIfEmpty(g) {
		return nil
	}
	return cmp.Or(corruption, ctx.Err())
}

func (s *Store) countLiveBytes(g *segment) int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return g.liveBytes
}

// relocateRecords appends the intact records among entries to the active segment.
func (s *Store) relocateRecords(g *segment, entries []entry) error {
	var readError, writeError error
	results := make(chan error, len(entries))
	done := func(err error) { results <- err }
	requests := make([]appendRequest, 0, len(entries))
	for i, e := range entries {
		data, header, err := g.readRecord(e, nil)
		if err != nil {
			readError = s.recordCorruption(e, err)
			continue
		}
		requests = append(requests, appendRequest{e.getKey(), data, header.checksum, header.label, &entries[i], done})
	}
	for _, request := range requests {
		s.appender.enqueue(request)
	}
	for range requests {
		writeError = cmp.Or(writeError, <-results)
	}
	return cmp.Or(writeError, readError)
}
