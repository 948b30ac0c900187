# Simultaneous submissions

## Problem

When 400 users each submit a job of 10 inputs at once, all should end within 5 s. Each job sent its own hold, end of the hold and release to every shard:
150,000 proposals at 128 shards. With version 3 nearly all such submissions failed.

## Options (reasoned)

| Option | |
| --- | --- |
| One barrier for a group of submissions | A hold that queues behind a reservation, or a stale bucket, would delay or fail the whole group, and one slow shard would stop all groups. |
| **A batcher for each shard, with two commands in flight** | Chosen. Each job keeps its own barrier, outcomes and timeout, and only the commands are shared. An idle cluster adds no wait. Job records, opens and closes use it too. |

A profile of 400 jobs on three cores also had 24% of all CPU time in the agents' choice of the next attempt, which visits every job and ran for each job's heartbeat.
A heartbeat without assignments now repeats it at most every 50 ms. The two changes were not measured apart.

## Measurements

`mobula bench job-burst` on `dev up` with 32 cores, old and new alternately, three runs each. The host was contended, and the benchmark was stopped after 22 s, which included creating the users.
Only the runs below ended in that time, so **each figure is one run**, and the differences are within the noise. The virtual CPUs waited 46 s in the new version's run and 256 to 351 s in the old one's.
In the new version's other two runs they waited 628 and 998 s, and the burst was stopped unfinished after 6 to 13 s.

| Shards | Version | Last submission | Last job | GET p99, idle and during the burst |
| --- | --- | --- | --- | --- |
| 16 | before | 0.37 s | 9.4 s | 4, 67 ms |
| 16 | after | 0.41 s | 8.9 s | 3, 43 ms |
| 128 | before | 2.3 s | 11.6 s | 3, 421 ms |
| 128 | after | 1.5 s | 10.6 s | 5, 281 ms |

**That missed the target.** The guess that the barrier was the limit was wrong: no submission failed in the old version's run at 128 shards either, and after the last submission
about 45 jobs end each second at both shard counts. The limit was the sandboxes; see below.

On three loaded cores, before the changes, the burst took 450 s. Tasks have the lowest priority, and the heartbeats and ticks of 400 waiting jobs took nearly all the CPU.
That was not repeated. With the changes, 60 jobs over 128 shards did not end within 40 s on those cores, where the metadata nodes took two thirds of the CPU.

## One sandbox for a job

A profile of the burst at 16 shards gave the sandboxes 90 s of CPU time, of 170. A job built about five, of 45 ms each. That cost is spread over the Go runtime's start, mounts, the network namespace,
the exit and spinning on kernel locks, so only fewer sandboxes could halve it.

| Option | |
| --- | --- |
| Reuse a runner that has started no program for another job | Rejected: it has parsed another user's data. |
| Prefer the holders that the job already uses | About three sandboxes for ten inputs, and 4.5 s (reasoned). |
| **One node, which fetches the other inputs in its site** | Chosen for up to 32 inputs under 1 MiB, once a scheduler has claimed more jobs in a second than there are nodes. Long tasks spread after a second, and waiting ones after five. |
| **One attempt at a time on a node with more jobs than launch slots** | Chosen too, while the queued tasks take under 250 ms together. Otherwise the one node would build ten. |

Together they took the last job from 8.6 to 3.8 s and the sandboxes' CPU time to 38 s at 16 shards, and from 10.6 to 6.3 s at 128; one run each, on different guests. They were not measured apart.

At 128 shards the metadata nodes are the limit, with 72 s: each job is three commands on 640 replicas, and several queries of each shard. On four loaded cores, 14% of their profile was the check for
expired holds, which rebuilt a map at each change of a hold, and 3% sorting all buckets for each replica's look at the map. Both are gone. Fewer commands for a small job, or a barrier that
many jobs share, would be next. GETs wait for a core during the burst, so their p99 stays far above twice the idle 3 ms. [five-commands.md](five-commands.md) has the last figures.
