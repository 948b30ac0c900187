# Flushes, compactions and the p99

## Problem

On 300 storage nodes, metadata CPU set the writes' p99, and compaction was 28 to 34% of it. The guess was that the bursts were simultaneous compactions:
keys are hashed evenly over the shards, so all databases of a host fill, flush and compact at the same moments, on all five replicas.
Flushes and compactions are now logged at debug level, write stalls as warnings, and the benchmarks' cost reports include their time.

## The guess was right

`BenchmarkCompactionLatency` in `internal/consensus`: one host with 8 single-voter groups on four cores of an otherwise idle machine, 60,000 rows of 250 bytes a second for 30 s, 8 MiB memtables, ext4.
Three alternating runs of commits 9dcabc8 and e04c06e. Their CPU times were within 5% of each other.

| | Share of requests | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Before, sent while up to 3 tables were being written | 96 to 97% | 0.7 | 4.1, 4.4, 3.7 |
| Before, sent while 4 or more were | 3 to 4% | 35 to 40 | 107, 154, 111 |
| Before, all | | 0.7 to 0.8 | 55, 66, 50 |
| With one slot for flushes and one for compactions | | 0.7 to 0.8 | 3.2, 3.4, 2.8 |

That shows the mechanism on one host. How much of the p99 on 300 nodes it explains was not measured by itself.
On a disk that other work was using heavily, one run of the same pair gave 104 and 117 ms, with the same split before (15 and 158 ms). So the slots remove the contention for cores, and not that for a busy disk.

| Option | Verdict |
| --- | --- |
| Random phases, through different memtable sizes | Not built: databases still meet by chance, and a burst of job outputs fills all of them |
| Pebble's `CompactionScheduler`, shared by the databases | Not built: it does not cover flushes, and grants whole compactions, so a long one blocks the others |
| A lower thread priority | Not built: such a thread holds Pebble's mutex and delays Go's collector |
| A semaphore around each table file, in the file system wrapper | Chosen: 30 lines, covers both, and the databases alternate after each table |

The first version leaked a slot when a sync failed, because Pebble then does not close the file.

## Options

`BenchmarkCompaction` in `test/scale` grows one shard through the real state machine, with a 128 MiB cache that includes the memtables. The figures are CPU µs and table bytes for each
PUT of the last third. They are single runs, side by side on a machine with a load average above 100, so differences under 10% are noise. "Apply" includes building the commands.

| 2.4 million PUTs | Apply | Background | Table bytes |
| --- | --- | --- | --- |
| Before: 8 MiB memtables, L0 threshold 8, Snappy | 42 | 38 | 2,369 |
| 32 MiB memtables (chosen) | 47 | 23 | 1,276 |
| L0 threshold 16 | 46 | 29 | 1,772 |
| 16 MiB and threshold 16 | 49 | 19 | 1,272 |
| 32 MiB and threshold 16 | 52 | 16 | 1,059 |
| No compression; 2.2 times the space | 43 | 30 | 4,011 |
| 32 MiB, and compression only in the last level | 50 | 20 | 2,179 |
| 32 KiB blocks | 47 | 35 | 2,223 |
| Columnar blocks | 37 | 60 | 2,445 |
| A base level of 256 MiB instead of 64 | 37 | 49 | 3,321 |
| 32 MiB, and a base level of 32 MiB | 49 | 21 | 1,433 |
| 32 MiB, and no read sampling | 48 | 20 | 1,276 |

| 12 million PUTs | Apply | Background | Table bytes |
| --- | --- | --- | --- |
| Before | 48 | 44 | 2,921 |
| 32 MiB memtables, with 48 MiB more cache | 50 | 29 | 1,876 |

A higher L0 threshold saves as much as it adds to lookups, and would slow listings, which have no filter. The guess that a larger base level would save a level's
work was wrong: each compaction out of L0 rewrites all of it. Compression is a fifth of the background work, and saving it doubles the bytes that share the disk with the log.
A shard of 19 million records was not measured again.

Each group keeps two memtables, and Pebble takes them from the block cache. So their size is a 48th of the cache, and the default cache grew from a sixteenth of the memory to a twelfth.

## Pacing

A slot is a whole core, a third of a three-core host, and all databases queue for it at once: in every third job of a million inputs. Beside 15,000 writes a second those jobs took 14.7 and 13.2 s
instead of 7.5, and the write p99 was 120 and 484 ms instead of 88. A compaction now sleeps 4 ms after each 2 ms of work, during the first 20 s of a burst.

| Another set of VMs, seven jobs in a row | Job, s | Write p99, ms |
| --- | --- | --- |
| No compaction | 7.1, 7.4, 6.0, 6.4 | 96, 99, 94, 88 |
| Compactions at full speed | 10.0 | 110 |
| Paced | 10.4, 10.7 | 98, 98 |

That is little evidence, and the job is no faster. The paced compactions ended after their jobs, so no counter shows them; we infer them from the period of three jobs and the job's time.
In the first job four shards changed their leader, and changed back 30 s later, with no failed write. The cause was not recorded; hosts with stolen time hand their leaders over.

Taking credit for compactions was rejected: a server with several roles is always above the target load, and its writes would stall once level 0 had filled.
The limit of 20 s bounds that debt to 13 s of work. Sustained overload was not measured again.
