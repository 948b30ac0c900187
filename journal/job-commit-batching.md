# Grouping the commits of a busy node

**Problem.** The goal is 0.3 ms of Mobula's CPU for a small task. The first version committed each output as soon as its
command ended, and relied on the layers below to batch whatever had queued. A profile of a storage node showed that little
had: 19% of its CPU was the segment appender (12% `fdatasync`), 12% was socket writes and 22% was the Go scheduler waking
threads. The metadata nodes cost more than the storage nodes. The scheduler, which I had expected to need the tuning, cost 0.02 ms a task.

**Change.** A task frees its slot when its command ends, so nothing waits for its commit except the end of the job. While
the job has queued tasks on the node, finished outputs wait for a shared timer and then commit together. With an empty
queue they commit at once, so a small job and the tail of a large one pay nothing.

**Measured.** `grep -c` over 20,000 inputs of 4 to 64 KB, on a local cluster (six storage nodes, four shards, 20 ms between
sites), alternating the three delays, two runs each. CPU is that of the node processes, summed by role and divided by
the task count. It leaves out the sandboxes' runner processes. Other work kept the 32 cores at a load of 50 to 120.

| Delay | Metadata, ms | Storage, ms | Scheduler, ms | Job, s |
| --- | --- | --- | --- | --- |
| none | 1.64, 1.37 | 1.13, 0.96 | 0.030, 0.028 | 5.8, 5.0 |
| 25 ms | 1.01, 1.01 | 0.66, 0.65 | 0.026, 0.028 | 4.5, 4.0 |
| 50 ms | 0.80, 0.83 | 0.52, 0.57 | 0.022, 0.024 | 4.1, 3.8 |

**Choice.** 50 ms at first; [job-launch-pacing.md](job-launch-pacing.md) measures the later 200 ms or 96 outputs. The cost was still falling, but longer delays make larger bursts for concurrent writers; that effect
was not measured. At about 1.4 ms a task the goal is missed by a wide margin. Most of the rest appears to be the fixed cost of
a Raft entry on five replicas at only 5,000 tasks a second, which should shrink at higher rates (reasoned, not measured).

**Since [bulk-commit.md](bulk-commit.md)** a node commits nothing itself. The timer groups only the copies of outputs that are too large to be inline.
Those copies each drew their own second node, so a burst shared few messages and fsyncs. They now join the
batches of [copy-batching.md](copy-batching.md). For each output, over 50,000 inputs on a local cluster of 16 storage nodes:

| Output | fsyncs before | after | Socket writes before | after |
| --- | --- | --- | --- | --- |
| 1 KB | 0.26 | 0.07 | 1.15 | 0.24 |
| 30 KB | 0.62 | 0.22 | 1.33 | 0.50 |

The machine's load tripled between the runs, so their CPU times cannot be compared.
