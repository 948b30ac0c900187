# 1,000 nodes and 300 million records

Everything was measured on one 32-core machine that other work kept at a load average of 80 to 500, with data on tmpfs,
and with one run of each variant. Counts and CPU times are more reliable than latencies. The current figures and their
commands are in `docs/performance.md`.

## An idle storage node

On 100 one-core VMs an idle storage node used 1.6% of a core, and the goal is 1%. A wakeup costs about 200 µs there, so
the number to reduce was wakeups. Reading every timer gave these, for each second:

| Source | Before | After |
| --- | --- | --- |
| Heartbeats, each with two responses | 4 | 1 from 96 nodes on |
| Pings, because the pending map poll made every heartbeat look unanswered | 4, with their monitor ticks | 0 (`Method.WithoutPings`) |
| Polls of the repair queue, the reconciliation flag and the scrub time | 11 | 0; they are woken |
| The metadata client's progress tick | 2 | 0.1; a new ticket wakes it |
| Discovery and connection warming | 1.5 | They share the heartbeat's wakeup |

The changes were measured together only, with 200 storage processes:

| | Before | After |
| --- | --- | --- |
| Storage node, CPU | 0.94% | 0.18% |
| Storage node, voluntary context switches a second | 295 | 63 |
| Control replica, CPU | 21% | 11% |
| Control replica, write calls a second | 1,240 | 630 |

The load average fell from 350 to 150 between the two runs, which flatters the CPU rows: a metadata node without a
control replica went from 9.6% to 7.3% with no relevant change. The result has not been repeated on the one-core VMs.

The price is that a dead storage node stays live for up to 4.9 s instead of 1.3 s. Writers and schedulers use their own
connections' evidence first, and a longer timeout is also what a network with multi-second delays needs.

Reading the monitor showed a bug. A sleep that a send interrupted counted as one tick, so with four heartbeats a second
the 10 s keep-alive came after about 50 s. Idle time now follows the clock.

## What grew with the square of the node count

Found by reading; none of these storms was reproduced before its fix.

- **Liveness deltas.** Any node's death or return ended every node's poll, and the response held every status that had
  changed. Under writes that is all of them: about 50 KB to 1,000 nodes, up to 20 times a second, built under the mutex that
  heartbeats need. A false timeout could have caused more of them. Storage nodes now poll for urgent changes only, and fetch
  the counters every 25 to 31 s at 1,000 nodes. The pause after a response grows too, to 0.5 s, which batches a mass join.
- **Repeated reconciliations.** Nodes that start together repeat theirs together after 15 s, 2 minutes, 16 minutes and so on,
  at 600,000 index lookups a second in total. One lookup measured 30 to 39 µs at full size, so that is about 20 cores. A repeat
  now runs at a twentieth of the rate until it finds damage. The first one keeps the full rate.

## What profiles showed

- With 1,000 nodes and 3,000 writes a second, 19% of a metadata node's CPU was in `collectPendingCopies`. Every orphan
  sweep of every node scanned the pending table, and stepped through each deleted version of its rows in the memtable.
  Almost every copy is referenced, so the scan now runs only when a copy is about to be called an orphan. Scans also seek past
  the old versions of live rows. The profile was not repeated at 1,000 nodes.
- In the first 20 s of writes to 400 nodes, 7% was TLS handshakes: shard leaders dial every storage node to delete copies. Gateways do
  the same as their window advances, with a lookahead of only 0.3 s at full rate, and on the real network a first packet can
  take seconds. Both now connect to all storage nodes in the background, 128 every 2 s. A small fixed set of peers was
  rejected, because any gateway must read from any node. A gateway's 1,000 connections cost about 60 MB.

The first attempt at 1,000 processes never became ready, and leaders kept stepping down. It looked like a join storm. It was
the link emulator, which ran out of its 20,000 file descriptors. Without it the same nodes were ready in 7.3 s.

A 20,000-input job on 400 nodes took 42 s at a load average of 400 or more, where tasks, which have the lowest priority,
get little CPU. It says nothing about job time. Its scheduler used 0.17 cores, half of it in socket calls.

## Repair of a lost node

All 16 shard leaders repair at once, and the destinations are the partners of the lost node's partners. The sources are
always its 8 to 20 partners, however large the cluster. The default bandwidth allowed 131,000 small copies a second from
those few nodes, each also a metadata write. The limit is now 5,000 a second (reasoned, not tuned), which is 100 s for a full
node's 500,000 copies; its bytes take 52 minutes. The one trial, with 200 copies, only shows that the mechanism works at 1,000 nodes.

## A shard of 19 million records

The loader drives the real state machine from eight goroutines, without Raft, and took 11 minutes. The result has three levels
below L0 and 453 tables. Level sizes, Snappy and the bloom filters were left as they were; no alternative was measured.

**Cache.** A host's 11 shards shared 512 MiB, which includes 16 MB or more of memtables for each.

| Cache for one replica | PUT at 1,000/s, p50 / p99 ms | PUT at 4,000/s | GET |
| --- | --- | --- | --- |
| 400,000 records, 49 MB | 30 / 41 | 31 / 49 | 0.9 / 2.1 |
| 19 million, 49 MB (512 MiB a host) | 29 / 57 | 79 / 1,008 | 1.7 / 93 |
| 19 million, 195 MB (2 GiB a host) | 22 / 36 | 27 / 42 | 1.0 / 4.1 |

The last row was also built without cgo and ran at a somewhat lower load, so the cache may not explain all of it. The default
is now a sixteenth of the memory, up to 2 GiB.

**Snapshots.** The guess was that 57 million rows through batches and compactions would be slow, and that ingesting finished
tables would be several times faster. It was wrong: sorted rows need no real compaction, and the source's scan is the limit.

| Receiver | Rebuild | Receiver's CPU |
| --- | --- | --- |
| Batches | 43.9 s | about 44 s |
| Ingested tables (commit "Build a received snapshot from ingested tables") | 46.4 s | 27 s |

Batches stay. Sending the source's compressed files would avoid the scan and two thirds of the bytes, and was not built.
Log truncation did not interfere. The leader keeps 512 MiB of log for a live replica, which is about 20 minutes at the shard's
write rate (reasoned). A follower keeps 32 MiB, so a change of leader during a slow transfer can cost a second one.

**Tombstones.** After 590,000 entries had passed through the deletion queue, a scan of the empty queue took at most 111 ms, and
did not keep growing. Plain successes write no outcome row, so deduplication leaves few tombstones.

**Left as it is.** Compactions were a quarter of the benchmark's CPU. The hourly state hash costs a host of 11 full shards a tenth
of a core, and each new leader audits all records for about six minutes at 50,000 a second.
