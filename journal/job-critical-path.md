# A job's critical path on many nodes

**Problem.** On 476 storage nodes that were 91% idle, a job of 200,000 short tasks took 2.5 s, and a million took 13.5 s. The goals are 1 s and 4 s, and 2.5 s while a
metadata host, the scheduler and ten storage nodes die.

## The rig

`TestLargeJob` in `test/history/simulation` runs unmodified nodes in simulated time: ten metadata hosts of four cores, 16 shards, 20 ms between the sites, syncs of up to 2 ms, and one-core storage
nodes on which a task takes 0.2 ms and a job's first sandbox 15 ms. Computation takes no time there, so it shows the fixed delays and the limits of credit on any machine, however loaded. Its profile gives the CPU
time by role. Each metadata host reports a constant load, 40% or, if busy, 80%. There are no concurrent writes. All figures from it are single runs; repeated ones differ by about 15 ms.

    go test ./test/history/simulation -v -run LargeJob -job-nodes 1200 -job-inputs 200000 -job-shards 16 -job-scenarios idle,busy-host,kill:100ms -job-profile cpu.pb

That takes three minutes and 20 GB. With one busy host it gave 2.51 s, the time of the real machines. The older rig, `BenchmarkJobWithoutPrograms`, is bound by its own CPU time.

## Roofline

| Step | ms | |
| --- | --- | --- |
| Barrier, claim | 27 + 25 | One commit each. The listing overlaps the claim |
| Request, sandbox | 10 + 15 | |
| Tasks | 84; 33 | On 476 nodes; on 1,200 |
| Last report, last commit, final record | 10 + 25 + 30 | |
| **Delays** | **225; 175** | |
| Metadata CPU | 430 | 6 µs a replica. A host has half of the shards, and 1.4 cores to spare |
| Scheduler CPU | 390, or 500 in its loop | 7.8 µs on four cores, of which the loop had 2.5 |

CPU times are from a loaded machine. The 26.5 µs of all metadata nodes were: apply 10, memtables 5, Raft's loop and log 6, listing 1.2, and the rest transport. Flushes and compactions add 1 to 2 µs a replica.

## Changes

Job time in ms. Each row includes those above it.

| | 476 nodes | Busy host | Busy witness | Kill after 200 ms | 1,200 nodes | Kill after 100 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 805 | 2,511 | 2,509 | 2,391 | | |
| Credit by bytes, batches of 256, the commit interval, the witness | 482 | 1,065 | | 1,918 | 896 | |
| Early takeover; tasks for a whole round | 473 | 1,076 | 471 | 1,728 | 483 | 1,661 |

A million inputs on 476 nodes then took 1,478 ms, and 5,075 with a busy host. The scheduler's 7.8 µs would add a bound of 2 s. In the first of these the listing ran out of memory,
and the inputs were counted in a second scan.

- **Credit.** A result was charged 20 µs and costs about 7, so the minimum of 25% gave a job a tenth of a busy host. A batch is now charged 20 µs for each 512 bytes, and at most that for each result.
  The job therefore takes more from a busy host than before, which is the share that the flag promises.
- **The witness and slow hosts** no longer limit the rate, until half of their allowance of unapplied entries is used. Without that condition a long job could push them into snapshots. Leaving out each shard's standby
  in the data sites was rejected by reasoning: every such host is needed by three quarters of its shards, and a job ends with its slowest shard.
- **More nodes were slower.** A job sends 8,000 requests a second, so a node of 1,200 gets one every 150 ms, and each dealt only a fair share of what was left: one node received 37, 0, 59, 13, 4 and 1 tasks.
  A node now gets what keeps it busy for a round. On 150 nodes at an eighth of the rate, with credit to spare, that took a job from 891 to 470 ms. Keeping a node from answering as soon as its window grows, which made its next request an empty poll, gave 315.
  With 16 shards, both cluster sizes now end when the credit allows.
- **Takeover.** A killed scheduler stays live for 1.2 s. Now a waiting gateway whose connection is refused offers the job to the successor, which takes it if its own connection is refused too.
  On one node's evidence, two schedulers behind a firewall that rejects would take the job from each other without end. The rest of the delay is the lease of the killed metadata leader. A machine that vanishes without a reset still costs the 1.2 s, and so does a job for which nobody waits.
  The successor decodes the committed results on up to eight cores; that was not timed by itself.
- **The end.** The scheduler's count, and the waiting gateway's record and count, each waited for all unapplied entries, which beside writes is a commit (reasoned; the rig has no writes).
  They now wait only for the job's own. The release of the pins names all keys and delayed them by 25 ms, so the cleanup starts 50 ms later.
- **Slow jobs.** A batch left whenever its shard had no other. Partial batches now leave together, after a quarter of the stage's age and at most 1 s, and at once at its end.
  For 2,000 tasks of 0.2 s on a local cluster that took the batches for each result from 0.64 to 0.043, and the syncs from 2.8 to 0.34. The metadata nodes' CPU time fell by 2.6 ms a result, which puts a batch at 4 ms and
  a result now at 0.2 ms. The rest, 5 ms a result at that rate, is idle ticking. For 200,000 tasks of 10 ms on 476 nodes the batches fell from 2,573 to 961. The price is that a status or a result can be 1 s late.

## Designs that were not built

- **Outputs in packed rows, without a record each.** Leaving the records out of `BenchmarkApplyResults` bounds the gain: 0.8 to 1.0 µs a result instead of 2.6 to 3.0, of about 6 for a replica. For that third, about twenty readers of
  the object table would have to merge overlapping rows, and a GET would search all rows of a job. Writing the records later, in the background, costs more in total. [That guess was wrong](packed-results.md).
- **Several schedulers or loops for a job.** A task waits in the queues of two nodes, which would belong to different loops. The loop's 2.5 µs allow 400,000 tasks a second, as much as the metadata takes. It no longer allocates a task,
  its first attempt or its assignment; the gain was not measured, and a pending task has 48 more bytes.
- **A batch's inputs in shared memory.** It would save two copies, about 8 of a task's 200 µs.

## One machine

On 32 cores beside 1,500 writes a second, the writes alone keep 9 to 10 cores busy, and the runners take 7. These runs followed a restart, so the nodes also scrubbed, and the host withheld up to a third of the time.

| Alternating starts of one cluster | Job, s | Write p99, ms |
| --- | --- | --- |
| With the commit interval and the credit | 6.34, 3.64; 4.66, 4.81 | 151, 77; 99, 99 |
| Also with the idle cgroup, the spares, and other work on the runner | 3.49, 5.55; 2.75, 3.24; 2.81, 2.70 | 69, 113; 58, 87; 56, 56 |

Only in the last pair, and partly in the one before it, did the host withhold little. The table precedes the last item below.

- **An idle cgroup, built and removed** (commit 4def304). Tasks have the minimum CPU weight, but a thread that wakes still finds every core busy. With `cpu.idle`, on five overloaded cores, the p50 of writes beside a job fell
  from 49 to 60 ms to 33 to 43 (four jobs each), and it probably explains the better p99 above. But those jobs took twice as long, and a fault test's job timed out beside a soak. Six loops of short pipelines beside
  processes that each run 0.3 ms and sleep 1 ms, on five shared cores, then showed how it starves tasks. Which wins on a quiet machine was not measured by itself.

  | Pipelines in 3.5 s, two runs | Minimum weight | `cpu.idle` |
  | --- | --- | --- |
  | Beside 12 such processes | 1,479, 853 | 517, 248 |
  | Beside 24 | 566, 395 | 54, 58 |

- **A bug.** Tasks never had nice 19: `sched_setattr` ignores the value for `SCHED_IDLE`, and with cgroups nothing set it. A host with tasks and metadata therefore held jobs at the minimum rate.
- **Spares.** A node now keeps two for each core, up to 16, and builds one a second after its start. The guess that sandboxes caused the 0.4 s until the first percent was wrong: a status request waits for the listing. Their gain was not measured by itself.
- **Idle cores.** A fifth of the cores stayed idle although 66 slots had work, and the rig showed that the protocol allows six times the rate. Each follower of a batch took the agent's mutex to be admitted and finished, so the leader now
  finishes all short results at once. That the mutex caused the idle time is a guess.

## Questions for real machines

1. Do 476 nodes reach 1 s beside 15,000 writes a second, and does the writes' p99 stay within 1.2 times? The rig has no CPU limit, and a job now takes up to three times as much from a busy host.
2. Which host was the one at 78%? If it is in a data site and stays there, the minimum of 25% means 1.07 s and more.
3. Is the scheduler's CPU or its packet rate next?

`scripts/bench-many-nodes` runs the jobs that answer them.
