# Fewer rows for an overwrite or a delete

## Problem

With half of the PUTs overwriting and most keys deleted, the appliers were 58% of the metadata CPU: point reads 18%, memtable insertions 17%.
On each of five replicas an overwrite wrote 11 rows, and 2 more when its fence expired. It read the object's row twice.

| Rows on one replica | Overwrite, before | Now | Delete, before | Now |
| --- | --- | --- | --- | --- |
| Object | 1 | 1 | 1 | 1 |
| Copy index | 4 | 4 | 2 | 2 |
| Garbage queue, with its tombstones | 4 | 0.13 | 4 | 0.13 |
| Fences, with their expiry | 4 | 1 | 8 | 2 |

## Each change

`BenchmarkApplyChurn`, 150,000 PUTs, one replica. It now has overwrites and invocation IDs. Three runs, all four builds at once on four cores of a machine at a load average of 75.
It ends before any fence expires, so the last step's gain is understated.

| Step, added to those above | CPU for a PUT with its deletion, µs | Rows | Table bytes |
| --- | --- | --- | --- |
| Before | 86, 99, 109 | 11.15 | 804 |
| One read | 63, 91, 98 | 11.15 | 804 |
| The garbage log | 62, 69, 78 | 8.20 | 713 to 778 |
| [Fences by period](fence-periods.md) | 59, 69, 70 | 6.71 | 604 to 613 |

**One read.** A direct-mapped cache of 1,024 encoded rows. Keeping the decoded record in the pending write was rejected: callers modify it, and repair may change its copies meanwhile.
The search for an earlier attempt looks for the ID's eight bytes before it decodes.

**The garbage log.**

| Option | Result (reasoned, except the last) |
| --- | --- |
| One row for each command | A command has about one overwrite, so it saves only half |
| A range deletion for each acknowledgement | Every lookup would pass a new range tombstone each second |
| An acknowledgement that names a position | A position means other copies after a restore, and every caller would change |
| Chunks of 32 copies, and acknowledgements that name their copies as before | Chosen. The shard matches them against the start of the log, and moves what they skip to the old table, by node |

So a node that is down costs what it did before, and only for its own copies. The chunks of one page are now acknowledged in order instead of at once.

## Not built

| Option | Why not |
| --- | --- |
| A witness that keeps only the log | It saves a fifth of the appliers' time, about 5% of a write. But the witness leads while the data sites are cut, votes on state hashes, and is a source of snapshots after a site's loss |
| Standbys that ingest tables | Two more replicas of five, at most 10% of a write. They would need the leader's tables over the link between the sites, or apply the log late after all when a holder dies, which lengthens a failover |
| No fence for a version older than the fences' lifetime | Most real overwrites qualify, but a version has no shard time, and the refusal of its late attempts needs its signing time |
| The gateway | Its profile is flat: system calls 19%, `net/http` outside the handler 21%, allocation 10%, signatures 5% |

What is left of the benchmark is memtable insertions (21%, about 2 µs a row), the one read (17%), flushes and compactions (18%) and allocation (17%).
Four of an overwrite's six rows are the copy index.
