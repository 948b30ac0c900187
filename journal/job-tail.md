# The start and the end of a short job

**Problem.** Once commits are cheap, a third of a 2-second job is time in which slots are idle: before the first task, while
the last nodes finish, and until `job wait` returns.

**Measured.** `BenchmarkJobTail` in `internal/job/agent`: 32 nodes that each run 400 simulated tasks a second, 20 ms between the
sites. In the second and fourth columns one node becomes ten times slower during the job. Cells are the job's time in ms. The
tasks alone need 125 and 700 ms.

| Option | 50 tasks a node | with a slow node | 280 tasks a node | with a slow node |
| --- | --- | --- | --- | --- |
| Before | 407 | 744 | 945 | 1,331 |
| A: a first window of several tasks, before any duration is known | 394 | 743 | 930 | 1,322 |
| B: no node takes more than its share of the remaining tasks | 361 | 584 | 948 | 1,313 |
| C: idle nodes also queue the short tasks of a late node | 374 | 370 | 936 | 1,287 |
| Two held exchanges for each node (rejected: 35% more exchanges) | 402 | 758 | 942 | 1,339 |
| A, B and C, and no closing of the shards | 289 | 366 | 912 | 1,000 |
| With paced requests, as below (chosen) | 314 | 389 | 921 | 1,035 |

- B: a window can exceed a node's share of a short job, so the nodes in the scheduler's site took all of it.
- C at first did little for the longer job. The older rule gave each idle node one second attempt, so it was no longer idle. C now runs first.
- The shards need no closing when every task has a durable result, since the bitmap refuses any other. The end fell from 80 to 53 ms.
  Trusting the acknowledged counts was wrong after a rollback, and the end has a round trip again: see [lost-metadata.md](lost-metadata.md#the-end-of-a-job).
- Sending tasks before the job is claimed would save a round trip of the first 56 ms. It was not built: a scheduler that loses the claim would have run programs.

## Pacing the requests

A scheduler's cost is its packets. Each page of listed inputs sent a request to every node with room. The scheduler's
simulation, with 1,000 nodes, 200,000 tasks and a listing of 0.4 s:

| Option | Job, ms | Requests |
| --- | --- | --- |
| A request for each page | 780 | 26,447 |
| The window is filled when the request is sent | 720 | 17,540 |
| and at most 8,000 requests a second (chosen) | 810 | 7,534 |
| at most 5,000 | 1,040 | 6,357 |
| at most 5,000, with a share that ignores the mean load | 1,230 | 7,313 |

The simulation charges nothing for a request, so it overstates what pacing costs. A node that will get no further task now reports
every 75 ms or when it is empty. In the benchmark the exchanges of a node fell from 6.7 to 3.9, and from 14 to 10.

## Listing the inputs

On 300 machines the first percent of a job took up to 1.3 s. I suspected the first sandboxes. A trace on a smaller cluster of virtual machines (two-core
scheduler, 16 storage nodes, 200,000 inputs) showed tasks starting after 60 ms, and a listing that starved everything else: 16 goroutines decoded
pages of 4,096 inputs, a dozen allocations each, in memory that had to be faulted in, while the loop ran late by up to 160 ms.

| | Listing ends, s | Results received after 0.6 s | Job, s | Scan's CPU on one metadata host, s |
| --- | --- | --- | --- | --- |
| Before, five runs | 0.74 to 1.06 | 1,600 to 6,600 | 5.2 to 6.5 | 0.49 |
| Reused decoders on both sides, and 512 inputs at a time, two runs | 0.40, 0.46 | 16,500, 20,000 | 4.9, 5.4 | 0.19 |

On 300 machines, beside 15,000 writes a second, the job then took 1.2 to 1.8 s. The first job of that cluster, which was being profiled, took 3.0 s; the cause was not found.

The tasks themselves are still allocated one by one. In blocks, one slow node's tasks would retain all the others.

## Timers that went

- **The 20 ms between a shard's batches.** As in Nagle's algorithm, a batch now leaves when it is full or the shard has no other. A busy job fills its batches anyway, and a light one sends one for each round trip.
- **The poll for restores.** It only saved work after a restore; the count at the end of each stage decides.
- **One round trip at the end.** At first the increment of the record's revision travelled beside the last batches, and was repeated if it was older than 250 ms at the count. A backup from those 250 ms
  defeated that. The final record is now [bound to its shard's term](lost-metadata.md), which needs neither the increment nor a timer.

A node that waited for the commit window looked slow, and up to 2,156 of its inputs were copied to others. Its rate is now measured anew when the window opens.

Sending tasks before the claim was rejected again: an agent keeps the first plan that it gets for a job's ID, and the loser of the claim may have another snapshot.
The scheduler's CPU was left alone. It is 5 µs a task, 8 on VMs, of which the loop has 1.2, and no function stands out.
