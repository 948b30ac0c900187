// Package consensus hosts Raft groups. It knows nothing of objects.
//
// # Goroutines
//
// One event loop for each Host owns every replica, its RawNode and its in-memory log. It never
// blocks and does no disk I/O. Each iteration handles all that has queued, and then emits one
// request to the log writer and one packet for each peer, unless no request waits for that packet: then
// it grows until a tick. Under load, pacing.go spreads those steps over a cycle. The log writer syncs the records of all
// groups together. Each group has an applier, the only goroutine that changes its database.
// Protocol timeouts count ticks of the loop, so they do not expire while the process is paused.
// Leases use the boot clock instead, so they do.
//
// # Invariants
//
//   - A vote or an append acknowledgement is sent only after every earlier record of its group is synced.
//   - A database holds the state after exactly the entry that its applied state names. It may be
//     ahead of the log, within it, or behind its first entry; replica.restartNode handles all three.
//   - The write-ahead log is truncated only after every database is flushed.
//   - An entry is committed only when every lease holder has it. See lease.go.
//   - A follower may commit an entry before its leader does. See notice.go.
//   - Any start may follow a loss of synced data. See recovery.go.
//   - A group whose replicas have all lost committed entries does not serve. See marks.go.
//
// # Files
//
//	LOCK
//	log/                  write-ahead log of consensuspb.LogFrame
//	group-N/state/        Pebble, without its own write-ahead log
//	group-N/incoming/     a snapshot in transfer
//	group-N/discarded/    a damaged database, kept until a snapshot has replaced it
//	group-N.restored/     a backup in transfer
//	group-N.superseded-*/ the database from before a forced recovery, kept until an operator deletes it
package consensus
