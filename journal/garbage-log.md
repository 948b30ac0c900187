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

## On a cluster

`dev up` on 8 cores of a 32-core VM, `mobula bench write --size 4096 --rate 0 --concurrency 1024 --duration 3s --costs` on the others, versions alternating. CPU of gateways, metadata and
storage for each PUT, in µs. The later version also has [the chain](overwrites.md) and unrelated changes. The host took CPU time away in version 3's first run.

| Load | Version 3 (9bceb7b) | Now | Rows on five replicas |
| --- | --- | --- | --- |
| New keys | 727, 398, 433 | 493, 488, 443 | 15.4; 15.6 |
| 90% overwrites | 725, 595, 585 | 492, 521, 476 | 42; 27 |
| New keys, 90% deleted after 0.2 s | 716, 604, 675 | 642, 697, 598 | 60; 38 |

An overwrite costs 0.82 times what it did, and about as much as a new key. A new key is no cheaper, and may be a tenth dearer; at a fixed 15,000 a second the chain alone had changed nothing (676 and 675 µs).
The delete's third fewer rows do not show beside the noise. The guess was that rows set its cost. In runs this short every row is in a memtable and nothing is compacted, which may explain it; that was not checked.
The aims of 0.6, 0.4 and 0.5 times are missed. About 200 µs of each figure is the gateway and 70 to 100 µs the stores, which no change of the shard reaches.

## The steady state of a full shard

One replica with 19 million records over 1,200 nodes, and its share of 15,000 PUTs a second on a simulated clock. One run each, on a machine at a load average of about 130.
CPU in µs, and table bytes, for a PUT with its deletion, collection and compactions:

    CGO_ENABLED=0 go test ./test/scale -run - -bench SteadyState -benchtime 1x -timeout 1h -records 19000000 -cache-bytes 195000000

| Until minute | 2 | 4 | 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| Before these changes | 155; 3,455 | 146; 3,066 | 162; 3,178 | 194; 3,764 | 299; 6,877 | 241; 4,708 |
| Now | 116; 2,892 | 127; 2,561 | 126; 2,720 | 134; 2,490 | 146; 2,702 | 189; 4,271 |

With `-steady-duration 72m`, now:

| Until minute | 12 | 24 | 36 | 48 | 60 | 72 |
| --- | --- | --- | --- | --- | --- | --- |
| | 159; 2,977 | 189; 3,546 | 210; 3,694 | 195; 3,794 | 195; 3,615 | 224; 3,536 |

So the cost is 30% lower over the first twelve minutes, and is level from about the 24th. Five replicas then take about 1 ms for a PUT, or 15 cores at 15,000 a second,
three times the figure of an empty shard. Six 4-core servers cannot hold that beside their gateways (extrapolated from a loaded machine). No cluster was run for ten minutes.
The next step is a profile of this benchmark; the guess is compactions of the copy index, and the overwrite's read from the last level.

## Not built

| Option | Why not |
| --- | --- |
| A witness that keeps only the log | It saves a fifth of the appliers' time, about 5% of a write. But the witness leads while the data sites are cut, votes on state hashes, and is a source of snapshots after a site's loss |
| Standbys that ingest tables | Two more replicas of five, at most 10% of a write. They would need the leader's tables over the link between the sites, or apply the log late after all when a holder dies, which lengthens a failover |
| No fence for a version older than the fences' lifetime | Most real overwrites qualify, but a version has no shard time, and the refusal of its late attempts needs its signing time |
| The gateway | Its profile is flat: system calls 19%, `net/http` outside the handler 21%, allocation 10%, signatures 5% |

What is left of the benchmark is memtable insertions (21%, about 2 µs a row), the one read (17%), flushes and compactions (18%) and allocation (17%).
Four of an overwrite's six rows are the copy index.
