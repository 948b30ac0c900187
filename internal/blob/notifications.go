package blob

import "github.com/mobula-store/mobula/internal/blob/blobpb"

// maxLoggedInsertions bounds the memory of an insertionLog, at 24 bytes a key.
const maxLoggedInsertions = 1 << 20

// insertionLog lists the keys that have entered the index. A nil log records nothing.
type insertionLog struct {
	keys       []key
	overflowed bool
}

func (l *insertionLog) addKey(k key) {
	switch {
	case l == nil:
	case len(l.keys) < maxLoggedInsertions:
		l.keys = append(l.keys, k)
	default:
		l.overflowed = true
	}
}

// TakeNewCopies returns the copies that were stored since the previous call, and may have been deleted
// since. The first call starts the recording. complete is false if there were too many to record.
func (s *Store) TakeNewCopies() (ids []*blobpb.WriteID, complete bool) {
	s.mutex.Lock()
	log := s.index.inserted
	s.index.inserted = &insertionLog{}
	s.mutex.Unlock()
	if log == nil {
		return nil, true
	}
	for _, k := range log.keys {
		ids = append(ids, k.toWriteID())
	}
	return ids, !log.overflowed
}

// IsIndexed reports whether the store has a copy, intact or not. It does no I/O.
func (s *Store) IsIndexed(id *blobpb.WriteID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.find(makeKey(id)) != nil
}

// SetCorruptionHandler registers a function that is called when a copy is first found corrupt. It must not block.
func (s *Store) SetCorruptionHandler(handler func(*blobpb.WriteID)) {
	s.corruptionHandler.Store(&handler)
}
