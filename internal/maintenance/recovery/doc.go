// Package recovery owns backups, restores and salvage.
//
// A backup is a snapshot of every Raft group, and a retention in every shard of the blobs that the snapshot lists.
// Service carries out an administrator's requests on a gateway. Worker runs on the shards' leaders: it ends a
// retention at its limit or timeout, and after a restore it checks the records and links the copies that have moved.
//
// The parts that must be atomic with a group's rows lie in the state machines, which cannot import this package:
// shard/backups.go, shard/restore.go, cluster/backup.go and cluster/recovered_access.go.
// Package consensus moves the snapshots, and package maintenance keeps the marks and the kept copies.
package recovery
