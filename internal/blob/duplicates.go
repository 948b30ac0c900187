package blob

// A crash during the replacement of a large copy leaves the files of both. Either may be
// the intact one, so recovery indexes one, and the other stays until one has been verified.

import "github.com/mobula-store/mobula/internal/rpc"

// recoverLargeEntry prefers the later entry, unless only that one lacks a file.
func (s *Store) recoverLargeEntry(e entry) {
	previous, replaced := s.index.insert(e)
	if !replaced {
		return
	}
	if !previous.isLarge() {
		s.discardEntry(nil, previous)
		return
	}
	if e.isCorrupt() && !previous.isCorrupt() {
		s.index.insert(previous)
		e, previous = previous, e
	}
	s.inheritLabel(s.getLargePath(previous), s.getLargePath(e))
	s.duplicates = append(s.duplicates, previous)
}

// resolveNextDuplicate is one background pass. If neither copy is intact, the files of both stay until the next start.
func (s *Store) resolveNextDuplicate() bool {
	if len(s.duplicates) == 0 {
		return false
	}
	e := s.duplicates[0]
	s.duplicates = s.duplicates[1:]
	s.mutex.Lock()
	indexed, _ := s.findEntry(e.getKey()) // CheckCopy has the same error.
	duplicate := s.referenceLargeCopy(e)
	s.mutex.Unlock()
	defer duplicate.release()
	switch rpc.GetCode(s.CheckCopy(s.ctx, e.getKey().toWriteID(), true)) {
	case rpc.OK, rpc.Absent:
		duplicate.deleted.Store(true)
	case rpc.Corrupt:
		if duplicate.loadLayout() == nil && duplicate.verifyOnDisk(s.ctx) == nil {
			s.replaceEntry(indexed, duplicate)
		}
	}
	return true
}

// replaceEntry indexes the intact duplicate, or deletes it if damaged has been repaired or deleted meanwhile.
func (s *Store) replaceEntry(damaged entry, duplicate *largeCopy) {
	s.inheritLabel(s.getLargePath(damaged), duplicate.path)
	var unlinked []*largeCopy
	s.mutex.Lock()
	if s.findCurrent(damaged) == nil {
		duplicate.deleted.Store(true)
	} else {
		previous, _ := s.index.insert(duplicate.entry)
		unlinked = s.discardEntry(nil, previous)
	}
	s.mutex.Unlock()
	releaseAll(unlinked)
}
