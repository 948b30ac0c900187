# Sorted rows, a cache of written objects, and what else a write could lose

## Problem

After [the garbage log](garbage-log.md), an overwrite cost 0.82 times what it did in version 3, and a new key no less. In `BenchmarkApplyChurn`, the skip lists of Pebble's
batch and memtable were 21% of the CPU and the one point read 16%. Both are mostly cache misses, and five replicas pay them.

## Each change

The builds ran at the same time on four cores, so that they met the same noise. The machine's load average was 150 to 240, and its host took up to a third of the CPU. Trust only the ratios within a column.

| Step, added to those above | CPU for a PUT with its deletion, µs: two series of three | |
| --- | --- | --- |
| Before | 121, 119, 118 | 89, 101, 110 |
| Rows collected in a hash table, and added in key order | 100, 103, 110 | |
| A direct-mapped cache of written objects, and a sort of integers instead of keys | 64, 71, 64 | 55, 59, 66 |
| Sets of four tagged slots, and a cache that keeps its rows when it grows | | 50, 56, 59 |

The second step alone gained 5 and 9% in two other pairs. The benchmark changes only keys of the last 30 s, which is the cache's best case.

**The buffer.** [Sorting a finished batch](metadata-write-cost.md#tried-or-considered-and-not-kept) had gained nothing, because the rows were already in the batch's skip list. Now they reach it in order, which is its fast path,
and a row that a batch rewrites is inserted once. An iterator or a range deletion flushes the buffer first, so no caller changed. Batches grew from 128 to 256 KiB, and to 768 KiB on standbys; their age is still 200 ms.

**The cache** is a ring of bytes, so a put costs a sequential copy and one slot, and the collector nothing. The first size, 8 MiB for each replica, held a little less than 30 s of `BenchmarkSteadyState`, and a ring that is too small hits nothing.
It is now 256 MiB divided by the shards. That memory is in addition to `--metadata-cache`, and is taken only as objects are written.

**The orphan sweep** looked up both copies of every write, at 7 to 13 µs each in a shard of 8 million records. One iterator takes 4 µs a copy for 4 neighbouring copies, 1.3 µs for 16, and 0.4 µs for 400.
Ascending seeks alone gained only a quarter: Pebble repositions every level. A copy that the pass does not find is still looked up, because that answer deletes bytes.

**One wake-up for a PUT.** Its goroutine woke for each copy and for the record. It now waits for the record, unless the chain fails or is slow. `selectgo` was 5% of the gateway before and after, so no gain is established.

## On a cluster

`dev up` on a 32-core VM, `mobula bench write --size 4096 --rate 0 --concurrency 2048 --warmup 3s --duration 6s --costs` on the same cores, versions alternating. The later one also has
the chain, the garbage log and unrelated changes. The host took CPU time away in the first pair. CPU of gateways, metadata and storage for each PUT, in µs:

| Load | Version 3 (9bceb7b) | Now | Gateway; metadata; storage, last pair | PUTs a second, medians |
| --- | --- | --- | --- | --- |
| New keys | 605, 464, 463 | 502, 472, 447 | 245; 137; 80 and 242; 135; 69 | 37,400 and 37,900 |
| `--overwrite-fraction 0.9` | 725, 686, 708 | 539, 510, 519 | 291; 337; 79 and 246; 201; 71 | 25,000 and 36,900 |
| New keys, `--delete-after 2s` | 720, 669, 649 | 575, 552, 550 | 261; 314; 73 and 262; 215; 72 | 28,100 and 33,900 |
| One deletion: the difference from new keys, over 0.9 | 128, 228, 207 | 81, 89, 114 | | |

So a new key costs what it did, an overwrite 0.73 times, and a deletion about 0.4 to 0.55 times in the quiet pairs. Those deletions are in DeleteObjects requests; a single DELETE adds a gateway's cost of a request, and was not measured.
The aims of 0.6 and 0.4 for the first two are missed. All keys of these runs are in the cache.

**The gateway is now more than half of a write,** and no change of the shard reaches it. It switches context 2.1 times for each PUT here, against 0.8 on four saturated cores, where all profiles above were taken.
The guess is that each goroutine that becomes runnable wakes one of 32 idle threads. The next step is a profile on such a machine, and runs with a lower `GOMAXPROCS` and without the background read. None was obtained.

## A full shard

`BenchmarkSteadyState` with 8 million records and nine simulated minutes took 120 instead of 137 µs for each PUT. Its overwrites are of old keys, which no cache has. Compactions are 45% of the rest, and those reads 15%.
No option of Pebble changed that by more than the noise. Each group of rows ran at once:

| Option | CPU, µs | Table bytes |
| --- | --- | --- |
| The product's, before the cache; MinLZ; blocks of 16 KiB | 149; 163; 196 | 3,007; 2,982; 4,745 |
| The product's; blocks of 8 KiB; no compactions for tombstone density; an L0 threshold of 16 | 124; 123; 123; 119 | 3,009; 3,156; 2,981; 2,653 |
| A flush every 15 s, as now; every 45 s | 122; 110 | 3,164; 2,394 |

The last needs a checkpoint of the log every 384 MiB instead of 128. It was not taken, because a restart would replay three times as much.

## The key filter's false positives

On [six real servers](write-limits.md) with deletes, lookups of absent keys that the filter had let pass were about 2% of a server and 7% of its appliers, in the seventh minute. A write with its deletion looks for six
absent fences, and a false positive costs a lookup in [each period](fence-periods.md), so that share rises for an hour. No benchmark had run that long.

| Keys in a word; bits for a key | False positives when two thirds full; full (simulated) | `BenchmarkApplyChurn`, 57 simulated minutes: CPU, µs | Lookups' share |
| --- | --- | --- | --- |
| 8; 4 | 1.2%; 3.4% | 69.4, 69.6, 69.5 | 11.9% |
| **5; 5** | 0.24%; 0.8% | 64.1, 63.1, 63.5 | 4.9% |
| 4; 6 | 0.11%; 0.4% | Not run | |

Each pair ran at the same time on two cores. Over 16 simulated minutes, one pair gave 58.4 and 55.2. The filter of a full shard grows from 28 to 45 MB, without its fences.

## What stands in the way

The aims of 0.6 and 0.4 stay missed. These are shares of the profiles of 24 four-core servers with all roles at 60,000 PUTs a second, where a write took 620 µs of the processes.

| Part | Share | Its largest item |
| --- | --- | --- |
| Applying, on five replicas | 28.5% | The memtable's skip list, 5.4% |
| The S3 handler | 18% | The signature, 2% |
| `net/http` outside it | 12% | The reply's system call, 2.5% |
| Calls between nodes, with TLS | 15% | Reading and decrypting frames, 4% |
| The Raft loop and log; the stores' appends | 6%; 4% | Socket writes, 1%; `pwrite`, 1% |
| The Go scheduler; the collector | 5%; 3% | |
| Maintenance's queries | 4% | |

Removing the largest item of every part would leave 0.84 of the cost. `GOMAXPROCS=32` instead of 6, on six cores at 1,500 writes a second, changed the gateway's CPU by 2% and the metadata's by 1% (one run each).
That does not test the guess about idle threads, which needs idle cores.

## Tried or considered, and not kept

The first three ran beside an unchanged cluster on the same four cores, once each, at 1,400 PUTs a second. That rate is too low to show a few percent. CPU of gateway, metadata and storage for each PUT, in µs:

| Option | Result |
| --- | --- |
| Profile-guided optimization | 309, 554, 107 against 294, 564, 113. A build takes five more CPU minutes |
| Huge pages for both heaps | 327, 584, 124 against 302, 567, 113. For Pebble's memory alone, 2 to 6% of `BenchmarkApplyChurn` |
| No read by `net/http` in the background of a request | 309 against 310 in the gateway, and a disconnection would cancel nothing |
| A server of our own for HTTP/1.1 | Not built. `net/http` outside the handler is 27% of the gateway, half of it system calls that would remain: about 6% of a write, for a second parser of untrusted input |
| The proposer reads the replaced row, and the entry carries it | Not built. It would save four of five reads of old keys, about 12% of a full shard's replica. But one damaged replica could then change all five alike, which the state hash could not detect |
| A witness without a database; standbys that ingest tables | Not built, for [the same reasons](garbage-log.md#not-built). A cheaper apply has made their gain smaller |

## Ten minutes

15,000 PUTs a second were not run. A stand-in of six servers and a witness on four shared cores was offered 600 a second for ten minutes, with 90% deleted after 30 s. A test suite saturated the machine for the first eight,
in which 81,740 PUTs failed, so it says nothing about latency. The whole rate returned with the cores, at a p99 of 169 and then 84 ms. Every key read back, one server's memory stayed between 340 and 510 MB,
and the deletion queues had 806 to 2,324 copies in the last four minutes.
