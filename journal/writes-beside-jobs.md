# The latency of writes beside a job

## Problem

On the Local layout, beside 1,500 writes a second, the p99 of those writes was 232 to 492 ms during `filter` and 222 to 653 ms during `scan`. Idle it is 25 ms, and the target is 50.
The suspects were the credit of results, the aftermath of the upload, the syncs of outputs, run queues, Go's collector and a starved load generator.

## Method

A quiet 32-vCPU AMD EPYC guest with one virtual disk. A temporary build logged each write's latency and how late it was sent, each RPC above 45 ms and each sync above 8 ms, and switched
variants between the jobs of one cluster, in turn. `perf record` traced `sched_switch` and `sched_waking`, and in other runs each block request. Only the first jobs of some runs verified their outputs.
Figures are seconds: p50 / p99 in ms.

## Three causes

**1. The virtual disk is sometimes ten times slower.** That is the p99 above 100 ms beside `filter`. It appears in some jobs and not in others of the same build, also in a cluster's third or sixth job.

| Six jobs on a new cluster | The vCPUs waited for the host | Longest block request | Longest sync | p99 of the six |
| --- | --- | --- | --- | --- |
| First cluster | 1.8 s | 3 ms | | 45 to 53 |
| Second | 13.5 s | 39 ms | 92 ms | 55, 58, 84, 159, 210, 286 |
| Third, with `GOMAXPROCS=6` | 10.6 s | 28 ms | | 47, 58, 61, 81, 111, 124 |

A sync is up to three requests in sequence, a write waits for the running sync and then its own, in each site, and after 100 ms it is hedged and takes two steps. That turns 30 ms into 300.
All 19 processes of this layout share that disk, so no hedge helps. We first blamed the host's contention. [The cause](#the-slow-disk) is another.

**2. A job's results started the Raft loop's cycles.** The load was measured in log bytes, and a job has many bytes in few commands. A command now counts with at most 512 bytes.
Without cycles the writes make more packets and syncs, which costs the job about a tenth.

| `filter`, four rounds on one cluster | |
| --- | --- |
| Before | 2.06: 45 / 74, 1.86: 39 / 59, 1.86: 40 / 63, 1.86: 39 / 57 |
| **After** | 2.06: 47 / 164 (cause 1), 1.91: 32 / 51, 2.17: 34 / 51, 2.29: 35 / 53 |

**3. Readahead filled the disk's queue.** That is the p99 beside a first `scan`. Two readers on each of six nodes had windows of 8 MiB, and syncs took 50 ms.
While its store syncs small copies, a node now reads an input with `POSIX_FADV_WILLNEED` in steps, and waits for each. Otherwise it keeps readahead, which is a third faster.

| 240 uncached inputs, three rounds | Seconds | p99 |
| --- | --- | --- |
| Readahead | 0.88 to 0.93 | 184, 207, 207 |
| Steps of 512 KiB | 1.03 to 1.10 | 81, 163, 181 |
| 256 KiB | 1.15 to 1.25 | 57, 60, 64 |
| **128 KiB** | 1.20 to 1.30 | 42, 44, 44 |

Inputs above 32 MiB are still read by their tasks, with readahead. No rotating disk was measured.

## The slow disk

The recipe of `scripts/bench-five-commands` gave a p99 of 159 to 492 ms beside `filter` in six runs of six, against 93 to 133 in version 3. We ran it again, and sampled `/sys/block/vda/stat` and `/proc/stat` every 20 ms.

| The first job, right after the upload of 9 GB | A block write in the upload's last 2 s, ms | Seconds | p99 |
| --- | --- | --- | --- |
| On the disk, without stolen time | 2.0, 2.0, 1.9 | 1.78, 1.83, 1.84 | 129, 111, 157 |
| On the disk, after an upload that the host had slowed to 57 s | 0.3 | 2.27 | 56 |
| On tmpfs | | 1.85, 1.73 | 45, 45 |

- **The disk has two speeds.** `dd` with `O_DIRECT` wrote 6.5 GB at 1.6 to 2.3 GB/s, and then 0.4 to 0.6 GB/s. That fits a limit on the host's dirty pages, which the guest cannot see. On some hosts the upload reaches that state, and on others it does not.
- **In the slow state the p99 follows the flushes.** All 20 replicas fill a memtable together, and write 110 to 130 MB of tables within 0.6 s. A block write then takes 3 to 7 ms instead of 0.2.
  The job also wrote 169 MB of log and as many zeros ahead of it. Version 3 spreads its bytes over twice the time.
- **The first touch of memory is not the cause.** The slow runs were the third and later in their guest, and tmpfs touches as much.

Fewer bytes in the log did not suffice. Only runs whose upload ended in the slow state are listed, with the first two jobs of each:

| Variant | Disk writes in the first job, MB | p99 |
| --- | --- | --- |
| Before | 483; 553 | 194, 185; 55, 49 |
| No zeros near large frames | 411 | 280, 51 |
| Frames compressed with S2, to 64 MB | 366 | 137, 102 |
| Both | 317; 294 | 95, 163; 164, 111 |

The compression of frames is commit a57f0e2c. It was removed, because the scheduler now compresses a batch once for all replicas, which gives the same 63 MB. The zeros stay.

**So tables now yield to the log** (`disk_pacer.go`). A host writes 128 KiB of them in a multiple of its mean sync time. A prototype switched variants between the jobs of five clusters, and direct writes
before each job but the first drove the disk into its slow state.

| Variant | p99 of five jobs | Median |
| --- | --- | --- |
| Before | 72, 79, 87, 105, 348 | 87 |
| A compressed log | 45, 58, 81, 91, 286 | 81 |
| And a pause of 8 syncs | 48, 54, 54, 67, 437 | 54 |
| **Of 24 syncs** | 47, 50, 50, 55, 217 | 50 |
| Of 24, only while a sync takes over 2 ms | 46, 46, 51, 58, 319 | 51 |

Each variant had one job with a stall of 200 to 400 ms, also while hardly any table was written. Those were not traced, and pacing does not prevent them.
The pacing postpones work and does not remove it: half or more of the tables are written after such a job's end. It stops after 3 s or two memtables, so a long job or a sustained load gains little.

The final code against its parent, alternating, on a host whose disk stayed fast:

| | Seconds | p99 |
| --- | --- | --- |
| Without pacing | 2.13, 1.81, 1.84, 1.75, 1.75 | 55, 46, 48, 45, 47 |
| With it | 1.85, 1.70, 1.70, 1.72, 1.74 | 45, 45, 48, 42, 49 |

A last comparison with 3942072b wrote 6 to 8 GB before each upload, to reach the slow state. It is inconclusive: the disk had recovered before five of the six jobs, and the host took CPU time unevenly.

| | Seconds | p99 | Stolen, % | Disk writes, MB |
| --- | --- | --- | --- | --- |
| 3942072b | 2.41, 2.06, 1.89 | 59, 65, 54 | 3, 6, 2 | 521 to 539 |
| With compressed batches and pacing | 2.31 (the slow disk), 2.26, 1.87 | 91, 64, 45 | 13, 14, 0 | 274 to 313 |

So the gain on a slow disk rests on the prototype's series. Jobs themselves still do not yield to a slow disk (K30).

## What remains: run queues

Between 25 and 50 ms a write waits for a core, at each of its wake-ups. In a job of 1.8 s the nodes' threads were runnable but not running for 45 s, about 3,400 times for more than 2 ms. Nine tenths of the
longer waits ended behind another thread of normal priority, and not behind a task, while 17% of the cores were idle. A core that runs a task does not look idle to a waking thread.

| Variant, each against 1.9 to 2.3 s and a p99 of 47 to 53 | Seconds | p99 | |
| --- | --- | --- | --- |
| `cpu.idle` on the tasks' cgroup | 2.4 to 3.0 | 39 to 45 | Rejected again: `bash` took 2.6 to 3.1 s instead of 2.35, and it [starves tasks](job-critical-path.md) |
| Time slices of 0.3 ms for the nodes' threads (`sched_setattr`) | 2.3 to 2.4 | 47 to 63 | No gain |
| Flushes paced like compactions | 2.0 to 2.3 | 47 to 54 | No gain |
| `GOMAXPROCS` 8; 4; 2 | 1.8 to 2.1 | 44 to 53; 46 to 54; 52 to 100 | No gain |
| Cycles of 2 ms as before the change, with `GOMAXPROCS=4` | 2.0 | 63 to 76 | Worse |

## Wrong guesses

The upload's aftermath: a first job is a little slower, but the spikes come in any job. The load generator: it sent at most 12 ms late while it was not traced, and the slowest writes left within 2 ms.
The credit and the collector were not examined by themselves.

## The job's time

Of the 60 core-seconds of a job of 1.9 s, the runners take 17 (7 to inflate), the metadata nodes 13, the storage nodes 11, the scheduler 2, and gateways, links and the client 6. Eight are idle.
The writes alone take about 8 cores, mostly in wake-ups, and the same job without them takes 1.4 to 1.6 s. A batch's inputs in shared memory would save about 2.5 core-seconds (estimated from the profile).

A bound on results in flight that follows their latency would make jobs yield on a slow disk (K30). It was not built: at 15,000 writes a second the latency is well above its minimum
without any job, and such a bound would then hold a job at one batch for each shard (reasoned).
