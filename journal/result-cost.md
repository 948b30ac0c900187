# What a result and a named file cost

**Problem.** On 476 storage nodes beside 15,000 writes a second, `files` took 5.3 to 7.2 s and a million inputs 5.6 to 6.2 s, while the storage nodes were 90% idle.
Some metadata host always lacked CPU, so a job ran at its minimum of credit, and its time was its charge: 0.92 s for `filter` and 5.2 s for `files`. The scenario `files` of
`TestLargeJob`, which has no CPU limit, reproduced that with 5.79 s. The scheduler was next, with 41 µs for a task with a file, and 60 on its machine.

A lower charge alone would only take more from the writes. So the CPU time had to fall, and the charge follows it.

## Changes

| Change | Its own effect |
| --- | --- |
| A reservation keeps its files encoded, and a reused decoder reads them. A linked record leaves out its key. A new key skips the row cache. The row buffer's sort skips a common prefix | Replay, below: a file 26.3, 23.7, 22.6 µs before and 22.0, 21.4, 19.8 after; a result 4.3, 4.4, 3.6 and 3.8, 3.8, 3.3 |
| The committer compresses a batch once, and it stays so in the log | Replaces four compressions on the leader, and takes about 60% off the log's bytes. Not timed by itself |
| The scheduler keeps a publication's blobs and reports encoded, and builds its provenance while it encodes the request | Allocations of that path fell from 3,820 to 2,250 bytes a task, before the last 200 went. Most of the rest have no pointers |
| One round of links at a time instead of three | In the scenario, 4,382 entries before and 1,626 after, partly because the job is shorter |
| An idle node's report of its closed tickets waits up to 4 s longer in a large cluster | A shard had had 831 such commands for 476 nodes. Not counted again |
| A request that only releases retained results waits 500 ms | In the scenario, 9,913 requests before and 3,819 after, likewise |

The replay applied one shard's log from that scenario (476 nodes, 16 shards, 200,000 inputs) to eight replicas, with the flushes. Both builds ran at once on a loaded machine.
Before the key was left out, the two databases were equal byte for byte.

All but the last change together, in commits 2db1f3ac and ba2900d5: `dev up --shards 16` on 32 quiet cores, `bench job --inputs 120000 --max-size 4096 --write-rate 0 --costs`, three alternating runs.
CPU time is in µs for a task, and that of the metadata covers five replicas. `filter` is the mean of a cluster's second and third jobs.

| | Metadata, before | After | Scheduler, before | After | Job, s, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `filter` | 44, 33, 33 | 28, 29, 29 | 8.3, 7.6, 7.8 | 7.1, 8.3, 7.3 | 0.68, 0.56, 0.55 | 0.50, 0.54, 0.52 |
| 4 KB on stdout | 137, 120, 114 | 77, 82, 81 | 20, 15, 14 | 14, 15, 15 | 1.87, 1.62, 1.51 | 1.45, 1.44, 1.45 |
| `files` | 189, 160, 162 | 113, 111, 115 | 66, 49, 50 | 25, 27, 27 | 2.95, 2.27, 2.24 | 1.87, 1.86, 1.95 |

## The charge

A result now costs 0.86 times as much, so a credit buys 640 bytes instead of 512. With its listing and its share of an entry, a result is charged 8.3 µs instead of 9.6.
A task with a file costs 3.9 times a result, and had been charged 5.8 times. With one credit for a file instead of two it is charged 33 µs, which is 4.0 times.
So `files` takes more from a busy host than it did, and as much as `filter` does. What that costs the writes' p99 was not measured here.

In simulated time, with 476 nodes, 16 shards and a busy host, `files` went from 5,785 to 3,440 ms and `filter` from 1,058 to 909 (one run each). Those times show the charge, and no CPU time.

## What stands in the way

At the minimum of one core in four, 200,000 files need 3.3 s and a million results 4.1 s. The replay's profile is flat. For a file, before the last changes:

| Part | Share |
| --- | --- |
| Flushes and compactions | 26% |
| The memtable; two thirds of that is the search for a row's position | 19% |
| Linking; reserving; the result | 15; 14; 7% |
| Sorting the rows, and Pebble's batch | 8% |

A file is four rows on five replicas: its record, two rows of the copy index, and the record of the empty stdout. The copies' keys start with a node, so they are spread over the memtable, and
Pebble's splice helps only adjacent keys. A second for `files` needs fewer rows or more metadata cores; the target was derived from the storage nodes' cores alone.

## Wrong guesses, and options that were not built

- I expected the search in the memtable to dominate a plain result. It is 7 to 9% of the replay, since the rows are sorted already. Sorting the scheduler's queues for denser batches could gain at most that.
- Applying is about 4 of a result's 6 to 9 µs in a replica's process. Its bytes on their way through the log are most of the rest, which is why compressing once was worth a field.
- Not cloning a large batch before it is decoded (3e55f3b8) became needless, since the decompression now makes that copy.
- *Ingesting a batch as a table.* By reasoning: the rows of concurrent batches overlap, so each would be a table of 60 KB in level 0.
- *Standbys that apply a job's entries after its end.* It would save a host about a third during the job (estimated), and add the backlog to each failover.
- *Linking a task's only file without a reservation.* It would save about a quarter (estimated), but the file would be visible before its result, which the guarantees exclude.

In the simulation with 50,000 inputs, a quarter of the tasks with a file ran twice. The likely cause is that a task which waits for its copies looks queued, so that its other holder takes it.
With 200,000 inputs none did, because the results' backlog stops such assignments. That was left as it is.

[files-in-one-second.md](files-in-one-second.md) continues.
