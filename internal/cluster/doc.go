// Package cluster maintains membership, the cluster map, liveness and placement.
//
// The map is the state of the control group. Every command increments its
// version, and a Map value never changes. Each node runs a Member, which follows
// one control replica by long poll and never returns to an older version. The
// cached map may be stale; only RefreshMap is linearizable.
//
// Liveness never enters Raft and needs no quorum. A Member sends heartbeats to
// the control replicas of its site. Each replica publishes what it hears to the
// other replicas, and the union of all reports to the Members that follow it. A
// table that has no entry for a node says nothing about that node, so a replica
// that has just started cannot make a node look dead. Liveness is a hint, never
// a basis for safety.
//
// Keys of the control group's database (format 1):
//
//	"f"                     format version, one byte
//	"v"                     map version, 8 bytes, big-endian
//	"e"                     first version of an epoch that began without a map
//	"r" kind identifier     clusterpb.Row
//	"o" command ID          clusterpb.Outcome
//	"s" map version         the ID of the command that produced this version
package cluster
