# Sustained writes with deletes

On six 4-core servers, 15,000 PUTs a second with 90% deleted after 30 s held for about three minutes. Then one server fell
behind, grew to 6.9 GB, and requests failed for 30 s. Everything below was measured on one machine at a load average
of 130 to 370. None of it has been repeated on those servers yet.

## Backpressure

The limits were in bytes for each group: 32 MiB for a leader, 64 MiB for a lease, 512 MiB for a follower. A shard's log grows by
less than 1 MB a second (estimated), so a replica still attracted requests when it was further behind than their timeout.
The slow server's log also shows it giving up leadership and taking it back 2 to 3 s later, about 20 times. That began
too early for a 64 MiB backlog and often hit both of its groups at once, so stalls of its disk are the likely cause (reasoned).

| Option | Verdict (reasoned) |
| --- | --- |
| The leader follows its slowest replica | Rejected: one bad server would limit 11 of 16 shards |
| One byte counter for the host | Rejected: one stuck group would block the others, the control group included |
| Lag in time sheds requests, lease and leadership; equal shares of 48 MiB bound memory | Chosen; see `internal/consensus/lag.go` |

- A follower that refuses entries moves its backlog to the leaders, which kept 512 MiB for a live replica. For one that
  has recently lagged they keep 128 MiB.
- A lagging leader hands over only to a data site's replica that has not recently lagged. Otherwise a general overload would move
  every leader to the idle witness and back.
- A fixed hold-down of 20 s delayed the return of leadership after a single stall. It is now 4 s, and grows fourfold with each recurrence.

In one local run at 6,000 PUT/s with a metadata node pinned to one shared core, that node reported lag in ten groups and handed over
two; no request failed, the longest stall was 3.3 s, and the node's memory stayed below its neighbours'. A comparison of the old and new
versions at 5,000 PUT/s showed nothing: no replica lagged in either, and their latency and memory were alike.

## CPU and table writes

`BenchmarkApplyChurn` in `internal/metadata/shard`, 280,000 PUTs on tmpfs. Each figure is one run, and CPU time varies by about 5%.

| Variant | CPU, µs for each PUT | Table bytes for each PUT | Kept |
| --- | --- | --- | --- |
| Before | 62.1, 59.2 | 938 | |
| No tombstone density compactions | 56.9 | 685 | No: they clean up after a mass deletion |
| Density threshold 0.5 instead of 0.1 | 59.5 | 685 | Yes |
| That and an L0 threshold of 8 instead of 4 | 58.2 | 515 | Yes; a lookup checks up to two more filters, which was not measured |
| Threshold 0.5 and 256 KiB index blocks | 60.1 | 685 | No |
| That and 16 MiB memtables | 54.3 | 506 | No: 11 groups' memtables would take most of the smallest cache |
| A PUT's lookup through an iterator, because `Get` ignores the last level's filter | 59.1, 56.8 | 938 | No: within noise, and its cache use at full size is unknown |

At 200,000 PUTs, against 50.9 and 52.7 µs, uncompressed L0 tables (51.0), columnar blocks (51.5) and no read sampling (51.6) changed nothing.
The guess was that options would save much CPU. They save 45% of the disk writes and little else: lookups are 31% of the benchmark
and memtable insertions 19%. Fewer rows for each object would need another layout. Writing the writer, bucket and pending rows
once for each batch was not built; the servers' profiles suggest 2 to 3% of their CPU.

- **Table writes.** Pebble writes tables 4 KiB at a time, and those calls were 5.5% of the slow server's CPU. They now pass through a 128 KiB
  buffer. With `dd`, that size takes 0.04 s of system time for 128 MiB instead of 0.14 s; it was not measured in the product.
- **Reconciliation.** Both servers' logs show reconciliations that found "missing" copies with none left to restore: they had been deleted after their page was read. One
  such copy switched a routine pass to twenty times its rate. The rate now rises only if a new lookup still finds the reference.
  That spreads the same work; the gain was not measured.

## On the six servers again

With these changes, on other VMs of the same kind, the five minutes held: p50 103 ms, p99 660 ms, no failed write, 1,502 of 4.5 million
not sent by the client, and at most 1.6 GB of memory. Before them the run had p50 174 ms, p99 3.5 s, 2,264 failed writes at one client and one server
at 6.9 GB. These are single runs on different machines, so the latency gain is not established. The target of 35 and 80 ms is still far away.

## Two collapses on six servers, unsolved

At 4606d26 six four-core servers were 13 to 19% idle at 15,000 writes a second with deletes, and their hypervisor took 3 to 13%.

| Run | What happened |
| --- | --- |
| Five minutes | The p50 of each half minute rose steadily: 50, 73, 91, 91, 109, 123, 120, 119 ms. At 240 s one server's gateway began to refuse requests, and seconds later its replicas reported that they were too slow to lead. Within ten seconds all six gateways refused, and 5,000 writes a second were confirmed until the load ended, on servers that were 3 to 16% idle. There was no election for 50 s. |
| A server paused for 5 s, one run of two | Its six groups had new elections 2 s after it resumed. 2 s later their leaders handed them back to it, and it lost them again after 6 s. The p50 stayed above 1 s for the 9 s that the run had left. |

Every key read back was right, and `fsck` was clean. Version 1, alternating at that rate without deletes, had a p50 of 1.3 s in one 8 s run of three. We have no profile of either collapse. Guesses, none tested:

- The state sustains itself through the cost of refusals: the clients retry up to 32,768 open requests, and a refused PUT's body is unread.
- The rise over minutes is the cost of point reads among tombstones, perhaps increased by [paced compactions](compaction.md#pacing).
- A pause counts as one late tick, so a resumed host is not [slow](slow-hosts.md), and gets its leaders back while it still works off its backlog.

During the five minutes, reconciliation logged "missing or corrupt copies" on every server, once with 26 unrestored. The logged example was absent from both holders, as a blob that has just been deleted is. We did not confirm that for each.

## Ten minutes on a stand-in

At 893779f0, six groups of processes on four cores each of one machine, with tmpfs and 16 shards, ran
`bench write --size 4096 --rate 15000 --warmup 0s --duration 10m --delete-after 30s --interval 30s` once. They confirmed 14,998 PUTs a second without an error, at a p50 of 34 ms and a p99 of 67.
The garbage stayed at 17,000 to 26,000 copies. Three intervals had a p99 of 98 to 156 ms, while the host withheld CPU. [Real servers](write-limits.md) are slower.

### Its memory is bounded

A server's resident memory rose from 803 to 1,768 MB in that run, and was still rising. The guess was a leak. Two runs with a cache of only 256 MiB, so that it fills sooner,
took a heap profile each minute. All seven nodes shared six cores, and deletions followed after 10 s.

| Build and load | Resident MB of a server in each minute | Of the witness |
| --- | --- | --- |
| With cgo, 5,000 PUTs a second | 379, 514, 627, 653, 670, 674, 680, 681 | 492 to 813, then 780 |
| Without, as released; 4,000 | 427, 484, 579, 591, 604, 610, 638, 647, 646, 661 | 492 to 828, level from the sixth minute |

| The second run's last heap of a server, 483 MB | MB | Its bound |
| --- | --- | --- |
| Memtables; block cache | 176; 26 | `--metadata-cache` for both |
| The cache of written objects | 196 | 18 MiB for each of 11 replicas |
| Heap padding, which is not resident | 32 | Constant |
| The index of stored copies | 11 | 36 bytes for each copy |
| Raft entries, key filters and connections | 42 | [Retention](#backpressure); the objects and fences of a shard; the limit of connections |

Of the 26 MB that the heap grew in its last four minutes, 22 were the block cache and 4.5 the index. The collector adds at least 128 MB. So a server should level at about 0.5 GB above its cache.
A real one with 16 GB, for which the default cache is 1.3 GiB, was level at 1.75 GB from the sixth minute. The stand-in's run was not repeated. A lagging replica adds the log that its leaders keep: a server then had 2.6 GB. No run lasted a day; the fences, which are the slowest to level, do so after 68 minutes.
