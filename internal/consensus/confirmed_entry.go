package consensus

import "sync"

// ConfirmedEntry is the latest entry of a group that a client knows to be durable in every data site.
type ConfirmedEntry struct {
	mutex              sync.Mutex
	term, nonce, index uint64
}

// Record takes a result of Group.GetConfirmedEntry, or a mark. nonce is that of term, or 0 if it is unknown.
func (e *ConfirmedEntry) Record(term, nonce, index uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if term > e.term || term == e.term && index > e.index {
		if term != e.term || nonce != 0 {
			e.nonce = nonce
		}
		e.term, e.index = term, index
	}
}

// Get returns zeros before the first call of Record.
func (e *ConfirmedEntry) Get() (term, nonce, index uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.term, e.nonce, e.index
}
