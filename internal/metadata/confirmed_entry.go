package metadata

import "sync"

// confirmedEntry is the latest entry of a shard that is known to be durable in both sites.
type confirmedEntry struct {
	mutex              sync.Mutex
	term, nonce, index uint64
}

// RecordConfirmedEntry takes note of an entry of the shard that is durable in both sites. nonce is that of term, or 0 if it is unknown.
func (c *Client) RecordConfirmedEntry(shardID uint32, term, nonce, index uint64) {
	entry := &c.shards[shardID].confirmed
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if term > entry.term || term == entry.term && index > entry.index {
		if term != entry.term || nonce != 0 {
			entry.nonce = nonce
		}
		entry.term, entry.index = term, index
	}
}

// GetConfirmedEntry returns an entry of the shard that is durable in both sites, and
// that no write which this client has confirmed follows. It is zero before the first.
func (c *Client) GetConfirmedEntry(shardID uint32) (term, nonce, index uint64) {
	entry := &c.shards[shardID].confirmed
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	return entry.term, entry.nonce, entry.index
}
