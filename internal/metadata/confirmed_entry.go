package metadata

import "sync"

// confirmedEntry is the latest entry of a shard that a reply has named as durable in both sites.
type confirmedEntry struct {
	mutex       sync.Mutex
	term, index uint64
}

func (e *confirmedEntry) recordEntry(term, index uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if term > e.term || term == e.term && index > e.index {
		e.term, e.index = term, index
	}
}

// GetConfirmedEntry returns an entry of the shard that is durable in both sites, and
// that no write which this client has confirmed follows. It is zero before the first.
func (c *Client) GetConfirmedEntry(shardID uint32) (term, index uint64) {
	entry := &c.shards[shardID].confirmed
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	return entry.term, entry.index
}
