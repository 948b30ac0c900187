// Package topology decides where the Raft replicas are, and carries out an operator's changes to nodes and sites.
//
// The Controller runs on the leader of the control group. It rebuilds the replicas of lost and draining
// nodes, spreads replicas evenly, fences the shards after a change, and completes the restoration of a
// site. The Administrator runs on gateways. Package maintenance moves the bytes, and package recovery restores lost metadata.
//
// # Invariants
//
//   - The map is the only state. Every change to it is conditional on the topology version that it was
//     planned from, so two controllers, or a controller and an operator, cannot undo each other.
//   - A data site is never removed automatically, and nothing moves while one is unreachable.
//   - A claim about all records (a node holds no copy, every blob is in both sites) comes from a scan
//     that started after every shard was fenced.
//
// The decisions are pure functions, in plan.go and promotion.go.
package topology
