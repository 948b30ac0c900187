# Large blobs: direct writes and the transfer window

A large upload should run at disk speed, commit without a long fsync, and not delay small writes. The machine and its
load are as in `segments-and-index.md`.

## Buffered or direct

A 1 GiB upload in 1 MiB chunks, eight offered at a time, beside one closed loop of 4 KB puts on the same store.
Ranges are over three alternating runs; CPU is the whole process's.

| Chunk writes | MB/s | CPU seconds | Put p50, ms | Put p99, ms |
| --- | --- | --- | --- | --- |
| Buffered, `sync_file_range` after each chunk | 730 to 1,340 | 2.1 to 4.1 | 0.4 to 0.5 | 1.7 to 2.5 |
| O_DIRECT, 8 at a time | 1,350 to 2,020 | 0.5 to 0.6 | 3.3 to 4.0 | 6.4 to 11.3 |
| O_DIRECT, 4 | 1,410 to 1,550 | 0.5 to 0.6 | 2.8 to 3.5 | 7.9 to 11.9 |
| **O_DIRECT, 2** | 1,220 to 2,030 | 0.4 to 0.5 | 1.2 to 2.4 | 3.9 to 7.5 |
| O_DIRECT, 1 | 930 to 1,340 | 0.6 to 0.7 | 0.9 to 1.8 | 1.8 to 6.4 |

The first version used O_DIRECT without a limit, on the guess that having no dirty pages would protect small writes.
That was wrong: the puts were five to eight times slower than beside paced buffered writes, and the table shows their
latency following the number of chunks in the device's queue. In an earlier series the buffered path once reached
2,540 MB/s and used 1.4 to 2.4 CPU seconds.

The store now allows two direct writes at a time. Buffered writes still give the best put latency, by 1 to 5 ms. Direct
writes won because they use a third to an eighth of the CPU, and storage nodes have few cores and run tasks on them.
By reasoning, they also keep uploads from evicting job inputs, and the price is that a new blob's first read comes
from the disk. The buffered path remains for file systems without O_DIRECT.

### One chunk at a time beside small writes

In a whole cluster the effect is larger than in that table, because a write passes several syncs in series, and a local cluster's stores and logs share one disk.
A store that has made a group commit in the last 250 ms now writes one chunk at a time. A 4 GB upload beside 300 PUT/s of 4 KB, on a quiet 32-core machine, three alternating runs:

| | PUT p50, ms | PUT p99, ms | Upload, MB/s |
| --- | --- | --- | --- |
| No upload | 23 | 24 to 25 | |
| Two chunks | 32.5 to 33.1 | 43.9 to 44.9 | 973 to 1,028 |
| **One chunk** | 27.5 to 27.7 | 34.5 to 35.6 | 837 to 890 |

On tmpfs the p99 was 42 to 48 ms too, which had once been taken to clear the disk. That case is unexplained; the first touch of each new page is the suspect.

### A window for each node beside small writes

Each stream could have 32 chunks in flight, and a gateway 64 MiB. On a path of 125 MB/s that is a queue of up to half a second, in front of small copies and Raft packets.

| Option | Verdict |
| --- | --- |
| A smaller fixed window | Not built. One that suits 125 MB/s halves the rate at 10 Gbit/s. |
| Slow uploads while small writes are slow | Not built. It throttles for delay that the upload does not cause, as [job admission](admission.md) once did. |
| Mark bulk packets with a low priority | Not built. It does nothing for disks, and our networks could not show its effect. |
| **One window for each node, which shrinks while the chunks' own latency is 10 ms above its minimum** | Below. It applies only while the gateway also sends small copies. |

| Alternating runs, one upload beside PUTs of 4 KB | PUT p99 before, ms | After | Upload before, MB/s | After |
| --- | --- | --- | --- | --- |
| Local cluster on eight cores and tmpfs, 500 PUT/s, two runs | 103, 105 | 63, 47 | 272, 280 | 213, 230 |
| Six servers, 1,500 PUT/s, by 2 s interval | 56 to 95 | 40 to 42 | 24 | 22 |
| The same, uploading from another client | 102 to 165 | 65 to 136 | 64 | 64 |

So it costs up to a fifth of the upload's rate. The first runs on the servers showed a p99 of 400 ms with and without it: the uploading client also sent a quarter of the
PUTs, and they queued in its own link, which no gateway can help.

## Over the network

`BenchmarkLargeTransfer`, 1 GiB, both ends and the link emulator in one process; two runs each:

| Round trip | Write, MB/s | Read from disk | Read from cache | Commit, with the wait for the window |
| --- | --- | --- | --- | --- |
| 20 ms | 880, 1,040 | 830, 930 | 870, 880 | 116 ms |
| none (before the limit of two writes) | 1,190, 1,370 | 1,280, 1,340 | 2,510, 2,550 | 17 ms |

A window of 32 chunks bounds one stream at 1,680 MB/s over 20 ms. The gap to that bound was not profiled. Windows
share a budget of 64 MiB for each client and direction, beyond which a transfer has two chunks in flight.

A reader starts with 128 KiB and never has more in flight than it has delivered. A test counts the disk reads of 1,000
abandoned open-ended ranges. Leases hold no file descriptors, because each read opens the files that it needs.
