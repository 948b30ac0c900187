# Repair and placement

**Problem.** Disks come back empty, old or damaged, nodes are lost or drained, and the map changes. Repair must
be quick on a small cluster, cost nothing in the steady state of a large one, and be safe with several planners at once.
The options below were compared by reasoning; only the chosen ones were built.

## Restoring a copy on its own node

The plan was a new copy ID and a log entry for each repaired copy. The node instead stores the copy again under
the same ID. No deletion can name an ID while it is referenced, and if the blob is deleted during the transfer, the
bytes are an ordinary orphan. An empty disk then costs the shards one scan and no write, and cached records stay right.
26,319 copies of 4 KiB were back 4 s after the start, which is about the throttle's 8,192 copies/s.

The damaged copy is one of the sources, and the reader fails over for each chunk, so two copies with damage in
different chunks repair each other. Each node's read reports the other's damage. A queue that ignores a copy that
it already holds keeps that from looping.

## Moving copies

The shard's leader scans its index of the leaving node, and the targets fetch from the nearest copy. A lost node's
26,782 copies were replaced in 3.5 s, again at the throttle. The effect on write latency is not measured.

A step either replaces a copy by a verified one in the same site, which is safe under any map, or removes a surplus
copy. A removal verifies the others, is conditional on their still being linked, and carries its map's placement
epoch. The simulation runs mistaken planners, collectors and delayed or duplicated proposals against a real shard.
Without the condition, 71 of its 100 seeds fail.

The first test of the verification passed without it: one corrupt copy was simply repaired from the other site.
It now corrupts both copies that the plan keeps.

## Remembering that a scan is due

A change of the copy count needs a scan of all records, and a new leader does not know whether its predecessor finished.

- *Counters for each node in the shard* would also give the backlog without a scan. With 1,200 nodes a batch rarely
  touches a node twice, so they add two row writes to the three of each PUT.
- *A marker in the shard* is one more stored format and command.
- *Each process scans once, when it first leads* (chosen), at 50,000 rows/s: six minutes for a shard of a
  300-million-object cluster. It doubles as a weekly audit. A marker is the next step if that load shows after a failover.

It did show: a metadata host of a loaded cluster without any fault spent 8% of its CPU on a scan of the records, eight minutes after the start. Two guesses were wrong. A start does not change the policy,
and hedged writes do not keep the scan repeating, because a record names no surplus copy; a local run with pauses under load logged no repeated pass. What remains is that a node scans each shard when it first leads it,
and leadership also moves without a fault. A row was charged 1.25 µs of credit for about 5. It now costs 5, and the scan reads 10,000 rows/s while the map asks for no more copies than every write makes.
It then lasts 31 minutes for such a shard, at 5% of a core instead of 25%. The marker is still not built.

## Storms

A site that is out looks like 600 lost nodes. So a node is lost only while at most one node, or 5%, of its site is down.
That alone fails when the outage ends: the slowest nodes to boot have been down for longer than the delay. The delay
therefore also counts from the last time that the site was seen in an outage.

## Rebalancing

The donor node decides, because sixteen leaders acting on the same stale heartbeats would each move the whole excess.
A donor gives in proportion to its excess, and all together give at most a quarter of the deficit in a round. It moves
only copies whose other node is a partner of the receiver, so rebalancing adds no new pairs that a double failure can hit.

A 40 GB object in an otherwise empty cluster showed a flaw: its node was above its share, and began to send the whole blob to
an empty neighbour, which would then have been in the same state. The third copy in transit filled the test's tmpfs.
A blob now moves only if the receiver ends no fuller than the sender.

## Measurements before version 4

On a default local cluster (20 ms round trip) with 4 KiB objects. The machine had 32 cores and a load average of
70 to 180 from other work, and each figure except the first is one run.

| Case | Result |
| --- | --- |
| One shard's deletion queue: `go test ./internal/maintenance -run '^$' -bench Drain -benchtime 50000x` | 13,000 to 17,800 objects/s |
| `mobula rm -r` of 1.1 GiB | Space back 5 s after the last delete |
| A node starts with an empty disk, and had 26,319 copies | Restored in 4 s |
| A node with 26,782 copies is lost | Replaced 5 s after the delay |
| `fsck --verify` of 79,356 objects | 0.4 s |
