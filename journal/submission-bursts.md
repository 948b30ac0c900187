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

**The target is missed.** The guess that the barrier was the limit was wrong: no submission failed in the old version's run at 128 shards either, and after the last submission
about 45 jobs end each second at both shard counts. The likely limit, which was not profiled, is that a job builds a sandbox on each of up to six nodes, for one or two tasks.
The next things to try are to place all tasks of a small job on few nodes of a busy cluster, and to make a sandbox cheaper.

On three loaded cores, before the changes, the burst took 450 s. Tasks have the lowest priority, and the heartbeats and ticks of 400 waiting jobs took nearly all the CPU.
That was not repeated. With the changes, 60 jobs over 128 shards did not end within 40 s on those cores, where the metadata nodes took two thirds of the CPU.
