package metadata

// RecordConfirmedEntry takes note of an entry of the shard that is durable in both sites. nonce is that of term, or 0 if it is unknown.
func (c *Client) RecordConfirmedEntry(shardID uint32, term, nonce, index uint64) {
	c.shards[shardID].confirmed.Record(term, nonce, index)
}

// GetConfirmedEntry returns an entry of the shard that is durable in both sites, and
// that no write which this client has confirmed follows. It is zero before the first.
func (c *Client) GetConfirmedEntry(shardID uint32) (term, nonce, index uint64) {
	return c.shards[shardID].confirmed.Get()
}
