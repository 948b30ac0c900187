package credit

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// KeyedSemaphore admits a number of holders for each key, in order of arrival. In front of a shared
// queue, it bounds the waiters of one key that those of other keys find there. It is safe for concurrent use.
type KeyedSemaphore struct {
	limit   int64
	mutex   sync.Mutex
	entries map[string]*keyedEntry
}

type keyedEntry struct {
	slots *semaphore.Weighted
	// referenceCount counts the holders and waiters.
	referenceCount int
}

// NewKeyedSemaphore returns a semaphore with limit slots for each key.
func NewKeyedSemaphore(limit int) *KeyedSemaphore {
	return &KeyedSemaphore{limit: int64(limit), entries: map[string]*keyedEntry{}}
}

// Acquire waits for a slot of key until ctx ends. Calls of release after the first do nothing.
func (s *KeyedSemaphore) Acquire(ctx context.Context, key string) (release func(), err error) {
	slots := s.addReferences(key, 1)
	if err := slots.Acquire(ctx, 1); err != nil {
		s.addReferences(key, -1)
		return nil, err
	}
	return sync.OnceFunc(func() {
		slots.Release(1)
		s.addReferences(key, -1)
	}), nil
}

func (s *KeyedSemaphore) addReferences(key string, count int) *semaphore.Weighted {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[key]
	if entry == nil {
		entry = &keyedEntry{slots: semaphore.NewWeighted(s.limit)}
		s.entries[key] = entry
	}
	if entry.referenceCount += count; entry.referenceCount == 0 {
		delete(s.entries, key)
	}
	return entry.slots
}
