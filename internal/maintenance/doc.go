// Package maintenance keeps the stored copies equal to what the shards reference and the map asks for.
//
// A storage node restores the copies that it lacks, deletes its orphans, scrubs its disk and gives
// copies to emptier nodes. The leader of a shard drains its deletion queue, expires its dead writers
// and abandoned uploads, applies lifecycle rules, and moves its blobs off lost and draining nodes.
//
// # Invariants
//
//   - A copy is deleted only after both data sites hold a log entry by which it can never be referenced.
//     That shard must have the entry of the node's mark; see marks.go. No timeout, error or absence from a scan deletes a copy.
//   - A record loses a copy only in the entry that links a newly verified one, or on the condition
//     that the others, which were just verified, are still linked.
//   - Every action is idempotent or conditional. Leadership and liveness only avoid duplicate work.
//   - No other state is stored, but for the positions of the scrub and of a joining site's checks.
//     A restart or a new leader derives the remaining work from the shards and the map.
//
// The decisions are pure functions, in plan.go, topology.go and planRebalance.
package maintenance
