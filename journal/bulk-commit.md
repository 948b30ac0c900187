# Committing a job's results in bulk

**Problem.** A job of 200,000 small inputs should end within 2.7 s on 300 one-core nodes, with 0.1 ms of metadata CPU for a task.
Version 1 took 5.4 s. Each node stored each output on two nodes and sent it to the key's shard, which wrote an object row
and a result row for it. A node's outputs spread over all shards, so a batch shrank as the cluster grew.

**Rig.** `BenchmarkJobWithoutPrograms` in `internal/job/agent` runs real agents, the scheduler and 16 shards of five replicas in
one process, with 20 ms between the sites, and replaces only the programs. On four cores it is bound by CPU, so it compares
costs and says nothing about latency. Its figures are the CPU time of all nodes and of the emulated links.

| Version | 300 sessions, µs for a task | 1,000 sessions |
| --- | --- | --- |
| 1, the commit path alone, without scheduler or bytes | 466 | 509 |
| Batches through the scheduler, inline outputs: the whole job | 137 | |
| No lookup under an exclusive prefix, smaller rows | 120 | |
| Results opaque to the scheduler | | 126 |
| A million inputs, with the [cheaper listing](job-tail.md#listing-the-inputs), one run | | 87 |

## Design

- **Results return in the exchange that delivers tasks.** The scheduler sends each shard one sorted batch every 20 ms. A
  storage node keeps no connection to the shards for a job. With 1,000 sessions a task costs 0.003 batches and 0.06 exchanges.
- **One result row for a batch.** `BenchmarkApplyResults`, one replica, the flush included:

  | Results in a batch | 1 | 16 | 128 | 512 |
  | --- | --- | --- | --- | --- |
  | µs for a result | 16.6 | 3.9 | 3.0 | 2.3 |

  The limit is 512, which delays the writes behind it by about a millisecond. Rows of different batches overlap in task order,
  so a reader merges them.
- **A bitmap of task ordinals decides which result wins.** Ordinals are dense within the output's shard, so 12,500 tasks need
  seven rows of 256 bytes. A batch can be resent, or rebuilt from any of its results.
- **An epoch fences a scheduler that has been replaced.** Its successor sends an empty batch before it reads the results, so
  that none can appear afterwards.
- **Outputs of up to 256 bytes lie in the record.** They need no copy, fsync or ticket. A larger one is stored by its node, whose
  open sequence the batch checks and consumes in the same entry. So its copies are either linked or collected, never both.
- **Provenance names the job.** The commands are stored once, in the job's record and then in its tombstone.

## Where the time went

In the first version the metadata nodes took 33.8 s for 600,000 tasks, and flushes and compactions 13.4 s more.

| Cost | Before | Change |
| --- | --- | --- |
| Looking for an earlier object under the output's key | 7.5 s | A shard remembers that only this job has written under the prefix. Any other write there ends that. |
| Decoding the batch | 3.6 s | One reused decoder, without allocation. |
| Inserting into the memtable | 4.5 s | The row no longer repeats its key or the commands. |
| Applying a batch, in all | 20.3 s | 6.7 s |
| The scheduler decodes and encodes each result | 2.2 µs a task | 1.0 µs: the agent encodes it as the shard reads it. |

The largest cost was a read that never finds anything. I had expected the writes.

## Rejected, by reasoning and not by measurement

- *One result row for each task, sorted within the batch.* It doubles the rows, and needs a lookup for each result.
- *A bitmap in memory, rebuilt from the rows.* Opening a shard would take time in proportion to its jobs' results.
- *Tickets of the scheduler for stored outputs.* They would expire with the scheduler, and finished work with them.
- *Deferring only the held keys of a batch.* Successive batches could starve a hold. The whole batch waits instead. A key with a
  staged write is the exception: its result is returned and sent again.
- *Returning the winning result to a loser.* With the epoch, a scheduler can lose only to its own earlier batch.

## On 300 machines

One-core storage nodes, 200,000 inputs, 15,000 writes a second beside the job, before the changes in [job-tail.md](job-tail.md): 2.23 to 2.32 s, with
0.129 ms of metadata CPU and 0.032 ms of scheduler CPU for a task. The first job of a new cluster took 3.46 s.

## Outputs that are not inline

The worry was a cliff at 257 bytes. The rig with real blob stores in memory, 60 nodes and 40,000 inputs, on four cores, one run each:

| Output | CPU of all nodes, µs for a task | Rows, over five replicas | `Put` calls | Proposals |
| --- | --- | --- | --- | --- |
| 10 bytes | 89 | 5.4 | 0 | 0.029 |
| 1 KB | 177 | 16.4 | 0.11 | 0.022 |
| 10 KB | 248 | 16.6 | 0.16 | 0.023 |

On a local cluster whose six nodes each ran 390 tasks a second, as one-core nodes do, a task cost 0.07, 0.09 and 0.79 fsyncs at 1, 10 and 100 KB, and 0.07, 0.09 and 2 `Put` calls. A node
sends only to its 8 to 20 partners, so none of these counts depends on the cluster's size. Packs would save at most the 24 µs by which the metadata nodes' share rose, and were not built.

The cliff was elsewhere. With 200,000 outputs of 100 KB on one disk, a task made 6.5 `Put` calls instead of 2: each node queued up to 128 MiB, its own backlog outlasted the hedge delay, and the
hedges lengthened it. 8,000 outputs had not shown that. A node now queues 32 MiB, and above 4 MiB replaces only nodes that are silent. The two changes were measured together, at 50,000 outputs, alternating:

| | `Put` calls for a task | Maps, s |
| --- | --- | --- |
| Before | 3.9, 3.0, 3.1 | 15.0, 7.6, 7.4 |
| After | 2.0, 2.0, 2.0 | 7.5, 6.7, 6.6 |

One cost does grow with the cluster: a second after its last export, each node tells each shard that its tickets are closed, which is 4,800 proposals at once for 300 nodes.
Those reports are now spread, at 32 nodes for each half second. That is reasoned from the code; the rig runs out of file descriptors at 100 nodes with stored outputs.

## Limits

One scheduler commits all of a job's results. Inline bytes also lie in the witness site. A node retains an uncommitted result
that was expensive, but a new scheduler uses it only if it assigns the task to that node again. A stored output whose ticket or
placement has expired is computed again.

## Mistakes in the rig

Opening every connection in advance exhausted 20,000 file descriptors. The in-memory file system that can simulate a crash copies a
file at each sync, which made the log look quadratic.
