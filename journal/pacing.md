# Pacing on a busy machine

## Problem

On the Small layout (six four-core servers), 15,000 PUT/s ran with p50 118 ms and p99 390 ms, although
parallel commit had cut the path to one round trip and the servers were 25% idle. At only 1,000 PUT/s they
were already 45 to 57% busy. CPU use hardly depends on the rate: "batch what has queued" makes every stage
run as often as it can, so a lightly loaded server spends its cores on packets, fsyncs and wakeups for batches
of one or two. A same-site TCP round trip, 2 ms when idle, measured 5 to 11 ms under load, because the virtual
network's tunnel competes for the same cores. A PUT crosses about ten such queues.

## Experiments

Each is one 6 s run at 15,000 PUT/s of 4 KB on a fresh cluster; p50 / p99 in ms. Differences under 10% are noise.

Before parallel commit:

| Change, alone | Result |
| --- | --- |
| None | 147 / 324 |
| At least 1 ms between a connection's writes | 146 / 319 |
| At least 2 ms between fsyncs | 150 / 311 |
| Metadata batches of all shards aligned to a 3 ms grid | 142 / 296 |
| First copy on the gateway's own node | 129 / 261 |
| `GOMAXPROCS=2` | 319 / 647 |
| `GOGC=1000` | 162 / 796 |
| All the pacing and the own copy, data on tmpfs | 84 / 141 |

With parallel commit, the own copy, `GOMAXPROCS=8` and zero-filled segments:

| Further change | Result |
| --- | --- |
| None | 88 / 300 |
| 4 ms grid, 2 ms between writes | 76 / 159 |
| 4 ms grid, 2 ms between Raft loop iterations | 85 / 241 |
| 4 ms grid, 1 ms between writes, 4 to 6 ms between fsyncs | 76 / 228 |
| 3 ms grid, 1 ms between writes, 4 shards instead of 16 | 65 / 153 |
| 3 ms grid, 1 ms between writes, no zero fill | 84 / 235 |

Wrong guesses: a larger heap goal made things much worse, probably because first touches of memory are expensive
on these VMs. A 2 MiB memtable did not change the CPU share. Zero-filling segments ahead of the writes, so that
fdatasync skips the file system's journal, gained under 10% and doubles the bytes written; it was dropped.

## Chosen

While the machine is more than 60% busy, cross-site frames and one-way messages leave at most every 2 ms on each
connection, and a busy client's mutations wait for a shared 4 ms grid. Calls within a site, which are all that a
read needs, are never delayed, and an idle machine behaves as before. A gateway that is also a storage node keeps
the first copy while it is no fuller than its site's average. Small machines get one spare Go processor for each log that they sync.

Together, alternating with the previous commit, three runs each:

| | p50 ms | p99 ms |
| --- | --- | --- |
| Before, 15,000/s | 115 to 120 | 331 to 441 |
| After, 15,000/s | 86 to 90 | 217 to 283 |
| Before and after, 5,000/s, one run | 49 and 51 | 84 and 89 |

So it costs 2 ms at a third of the load. The profile that remains is flat: Raft apply is a quarter of Mobula's CPU and
HTTP a fifth, and the kernel and the tunnel use as much again. The tmpfs run shows that the disks' fsyncs, 2.4 ms on
average and two streams on one device, are the next 35 ms.

## Later

On eight-core hosts the network saturated at 50% CPU, so pacing now also starts at 5,000 socket writes a second and ends below 2,000.
Its own gain was within the noise of that run; see [full-layout.md](full-layout.md).

## Removing the pacing of socket writes

The Raft loop now paces itself under load, and gateways batch their blobs and commands, so the 2 ms between a connection's writes delayed
the same messages a second time. `bench write --size 4096 --shards 16 --costs` on a shared machine that counted as busy throughout, two
alternating runs of 4 s. The counts are reliable and the times are not.

| Writes/s | Variant | p50, ms | p99, ms | Metadata socket writes for a write | Metadata CPU for a write, µs |
| --- | --- | --- | --- | --- | --- |
| 6,000 | As above | 44, 49 | 70, 111 | 1.86, 1.69 | 747, 657 |
| 6,000 | No pacing of socket writes | 37, 40 | 56, 68 | 2.11, 2.03 | 875, 772 |
| 6,000 | Nor a grid that depends on the machine's load | 36, 44 | 50, 79 | 2.21, 1.86 | 904, 686 |
| 1,500 | As above | 39, 29 | 57, 41 | 5.97, 6.96 | 2,113, 3,003 |
| 1,500 | No pacing of socket writes | 32, 28 | 49, 39 | 8.53, 9.72 | 2,367, 2,751 |

It still saved a seventh of the metadata nodes' packets and CPU at 6,000 writes a second, for 6 to 9 ms of every write. It was removed, and with it
the reading of `/proc/stat` and its four thresholds; commit b615119 has them. A client's 4 ms grid now depends only on that client's own rate.

Kept: the 1.5 ms for a burst's later batches (DeleteObjects of 1,000 keys on four cores: p50 59 and 84 ms with it, 77 and 82 without; [overload.md](overload.md)
has its gain with cores to spare). Kept without a new measurement: the factors by which a large cluster's storage nodes stretch their heartbeats and
maintenance passes, because that traffic is the node count times a fixed rate and no credit applies to it.
