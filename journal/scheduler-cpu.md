# The scheduler's part in a job

**Problem.** On 476 storage nodes the scheduler needed 11 µs of machine time for a task, which on four cores bounds 200,000 tasks at 0.7 s. The aim was half of that.

A real scheduler's profile was flat: the loop 24%, the listing 19%, the commits 17%, reading responses 10%, sending requests 9%, and marking 8%. Most of the loop's share was single instructions that load a task.
Tasks are listed by one shard, assigned by node and committed by another shard, so every step meets them in random order, and [a load from memory takes 390 ns](host-cycle.md) on these VMs.

## Changes

| Change | Commit | |
| --- | --- | --- |
| Inputs stay encoded | a6f34a01 | A task is its shard's bytes with two appended numbers. A page with a missing input, siblings or too long a key is decoded as before, and so are sidecars, tables and reuse. A result is decoded only if it has a ticket |
| Overlapped cache misses | 6bc2345f | Each step first loads from all its tasks. A response is applied in one pass over the node's attempts, and a batch is sorted as integers |
| Tasks in chunks of 64 | 4ceee0ea | Three allocations instead of 128. A chunk is charged until its last task ends, so the memory limit still holds |
| Plain outcomes as columns | 1eb4b4be | A success with nothing but its result needs no message of 192 bytes |

The scheduler's CPU time in µs a task. Each column includes those before it.

| | Before | Encoded, and overlapped misses | Chunks | Columns |
| --- | --- | --- | --- | --- |
| A whole process; its second job, in three alternating rounds | 6.7, 6.4, 9.0 | 5.1, 5.9, 6.1 | 4.6, 5.1, 7.4 | 5.8, 5.1, 5.9 |
| Its first job | 8.0, 8.2, 8.0 | 6.1, 7.1, 7.1 | 5.7, 6.9, 7.1 | 6.1, 5.6, 6.8 |
| `TestLargeJob` on 476 nodes, without the collector; one profile each | 6.1 | | | 3.4 |
| The loop alone, `BenchmarkMillionTasks`; three alternating runs | 2.2, 2.7, 2.7 | | | 1.3, 1.5, 1.4 |

The first two rows are `bench job --inputs 100000 --max-size 4096 --write-rate 0 --costs` on `dev up --shards 16`, all on four cores of a shared machine, with only the scheduler replaced. Such a job takes 2 to 3 s,
and a third of its scheduler's profile is wake-ups and system calls. **So the process gained about a quarter, and the job's own goroutines 45%; half was not reached.** The chunks and the columns are each within the noise.
The simulation's second profile also includes a faster listing by the shards, which took its requests to nodes from 2,200 to 1,430. By itself, the overlap of the misses took the loop from 1.9 and 2.1 µs to 1.3 and 1.5.
The encoded inputs took the listing from 17% of the process's profile to 7%.

## The windows

With the first two changes, jobs on 476 nodes beside 15,000 writes a second took 0.69 to 0.90 s, and a million 2.3 and 2.9 s; other changes contributed. The scheduler was 35 to 47% idle, and its own limits showed:

- Half of the nodes had ended after 270 ms, and a tenth got their last tasks only after 408, probably when the backlog had fallen from 65,536 results. The limit is now four times that while all results are small and inline,
  which costs about 40 MB more (estimated). It no longer stops a job's last inputs, which with named files had waited for up to 3 s.
- A million results committed at 28,000 a second for each shard, which is twelve batches in 110 ms. A shard now gets one more for each that it has finished in the last 100 ms, up to 24.
  In `TestLargeJob` a job took 291 and 292 ms before, 258 and 279 with a fixed 24, and 270 and 259 with this rule. The fixed number was rejected, because a shard's queue for credit is in order of arrival:
  beside a busy host it would double the wait of another user's small job. The simulation shows nothing of the longer backlog.

[The end of a job](stalled-nodes.md) and [the record of the host's programs](host-programs.md#where) have their own entries.

## What failed, and what was not built

| Option | |
| --- | --- |
| Huge pages for the heap | The loop took 1.41, 1.05 and 1.18 µs against 1.55, 1.29 and 1.39. Go offers no way to ask for them but a ballast that is freed again, so that was left |
| Loading all nodes before each page | Within the noise of the benchmark. It was kept, since a page touches every node |
| Tasks that alias their page | One slow task would retain 400 KB (reasoned) |
| Nodes that commit their own results | 7,600 entries of 26 results instead of 830 (reasoned) |
| Tasks before the claim has committed | It would save a commit, during which the scheduler lists anyway. A resent submission would run programs under the ID of a running job, with another snapshot |
| The final record beside the last batches | Every reader of a record would have to count the results before it believed the state |
| A larger minimum heap | Not measured. It trades two or three collections for the first touch of 100 MB or more |

## What stands in the way

- S2 is now the largest item, at a fifth of the job's goroutines: each task is decompressed twice and compressed twice. Only fewer bytes than the 190 of an input and the 180 of a result would help.
- The barrier, the claim, the last batch and the final record are four commits in a row, of 50 to 60 ms each beside writes.
- A burst of small jobs gained nothing. With 300 users on four cores, the last job ended after 18.1, 11.8 and 20.9 s before and 12.6, 16.6 and 21.3 after, and the p99 of GETs was 74, 67 and 227 ms, and 152, 113 and 195.
  Its p99 before the burst varied as much: 3, 5 and 18 ms, and 10, 7 and 26.
