package wait

import "sync"

// Mutex is a lock that may be held across a call to another node. Under testing/synctest,
// a goroutine that waits for a sync.Mutex stops the clock, and so that call.
type Mutex struct {
	once  sync.Once
	token chan struct{}
}

// Lock acquires m.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.token = make(chan struct{}, 1) })
	m.token <- struct{}{}
}

// Unlock releases m.
func (m *Mutex) Unlock() { <-m.token }
