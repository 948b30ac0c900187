# Garbage collection

**Problem.** 15,000 writes/s that mostly overwrite or delete make 30,000 garbage copies a second over 1,200 nodes.
Collection must keep up without scanning 300 million records, and without any rule based on age.

## Who drains the deletion queue

Reasoned, not measured:

- *Each node polls each shard.* 1,200 x 16 linearizable reads a round, and a log entry for each acknowledgement.
- *The leader asks for one node's queue at a time.* This was the first API. A round costs a read, a confirmation
  by both sites and an acknowledgement for every node: 3,600 Raft operations a shard.
- *The leader scans the queue across the live nodes* (chosen). A page of 4,096 copies costs one read, one
  confirmation, one call to each node in it and four acknowledgements. The query lists the nodes, so the backlog of
  a node that is down is never read. The interval grows with the node and shard counts, to keep the calls to nodes [batched](copy-batching.md#garbage-collection).

Measured on a shared 32-core machine (load average 70 to 240), 20 ms round trip:

- One shard drains 13,000, 15,900 and 17,800 objects/s in three runs. A page takes three sequential round trips,
  which could be pipelined. That was left out, because a cluster has 4 to 16 shards.
- 14,600 PUT/s of 4 KiB for 40 s, with 90% deleted after 2 s: 591,000 objects written, and the stored copies grew by
  about 2,800/s after the first seconds, which is the tenth that is kept. When the load ended, the nodes held
  exactly two copies of each remaining record within 5 s. A run that asked for 19,000/s
  reached only 7,900/s on the busy machine. So 15,000 deletes/s has not been shown end to end: the most is 13,000.
- In that second run, the scan of the queue stayed below the profile's cut-off of 0.5% on the metadata nodes.
  Compaction was 4.7% of the storage nodes' CPU.

## Finding orphans

- *A periodic comparison of the whole store* is work in proportion to all records. It stays, for starts and once a scrub period.
- *A watermark for each writer* misses a copy that arrives late with a low sequence, which is what a hedged write leaves.
- *The store logs its insertions* (chosen), and the node classifies each new copy that still exists at the next sweep.
  The cost follows the write rate: 0.7% of the metadata nodes' CPU in the run above.

## Dead writers

A writer's last activity is by its own clock and up to two minutes old, so a timeout on it is either slow or wrong.
The leader instead asks the writer's node for its current writer, once for each writer and restart. A restarted
gateway's orphans then go in two rounds of 10 s. A writer that died before any shard heard of it is found by the
storage node, from its copies. That rule has a bad corner: a shard that has lost every replica has heard of nobody,
and the nodes would delete everything. The first remedy was a limit of 256 such copies, which still deleted those.
Now the shard must also have the entry of the node's mark; see [lost metadata](lost-metadata.md).

## A test that could not fail

`TestNothingIsDeletedWithoutBothSites` first passed with the confirmation by both sites removed, because the forced
collection checks reachability before it starts. It now calls the drain and the sweep directly.
