# Credit for bursts

**Problem.** Beside 15,000 writes a second, one job of 200,000 results waited for credit although the metadata hosts were half idle. Yet three users' jobs without a pause doubled the writes' latency.
One rate, which filled the busiest host to 75% and never fell below 25% of its cores, was too low for the first and too high for the second.

## Questions for many machines

On one machine all roles share the cores, so no signal of pacing means anything there. The smallest layout that answers these has the servers of [the Large layout](large-layout.md), and 144 or 112 one-core storage nodes with inputs of 4 to 8 KB.

1. How do a job's time and the writes' latency trade against each other as the credit grows, and where does a write wait meanwhile?
2. Does a bound on the work in flight that follows the writes' latency do better than the spare CPU?

A temporary build of ef46c98f read its parameters from a file, which changed every 12 to 15 s, so all variants took turns on the same machines and data. It also logged every 100 ms the mean latency of each call.
The hypervisor took up to 60% of the scheduler's time and 85% of a metadata host's, in changing periods. Two clusters were held for 12 and 14 minutes.

## One job

| Variant, three rounds | Job, s | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- |
| 75%, at least 25% | 1.55, 1.11, 1.13 | 66, 54, 57 | 543, 169, 393 |
| No limit of the rate | 1.63, 1.37, 1.04 | 55, 49, 53 | 365, 175, 180 |
| Nor of the cost in flight | 1.65, 1.53, 0.79 | 53, 56, 56 | 138, 227, 178 |
| 90%, at least 40% | 1.92, 1.05, 1.05 | 58, 52, 50 | 180, 141, 140 |
| No limit of the rate, and the bound by latency | 0.97, 1.05, 0.77 | 56, 57, 47 | 134, 139, 92 |
| No job | | 52 | 162 |

The job's time is mostly noise: the slow ones had a starved scheduler, or [a storage node that stalled at the end](where-the-time-goes.md). But **no variant made the writes of one job worse.** Without any credit the hosts were 47 to 58% busy, against 33% before
the job, and a user's command took 45 to 49 ms at its replica instead of 35 to 39. With credit it took 40 to 47, and a batch of results 110 ms instead of 55.
A job's flushes and compactions mostly come after its end.

## Three jobs without a pause

Then those costs run beside the jobs. In the first cluster a user's command took 45 to 72 ms with credit and 65 to 100 without, at 64 to 82% of the cores, and the copies took 42 ms throughout. So the metadata hosts are where writes wait.
The profile showed [the collector](collector-cost.md). All rows but the first below include its fix. Each cell has three periods of 15 s, from the time at which the compactions had begun.

| Fill to; at least | Mean latency of a staged write, ms | Writes over 80 ms, % | Hosts busy, % | The median job of the two users who shared a scheduler, s |
| --- | --- | --- | --- | --- |
| 75%; 25%, before the collector's fix | 85, 159, 110 | 42, 53, 47 | 77, 80, 79 | 2.3 |
| 75%; 25% | 95, 110, 75 | 48, 58, 23 | 78, 82, 74 | 2.2 |
| The same, with the bound by latency | 76, 83, 73 | 33, 34, 30 | 75, 75, 72 | 2.5 |
| 60%; 25%, with bursts | 91, 86, 106 | 48, 38, 49 | 72, 79, 79 | 2.1 |
| 60%; 15%, with bursts | 86, 85, 70 | 39, 38, 25 | 77, 79, 72 | 2.9 |
| **50%; 10%, with bursts** | 62, 75, 61 | 16, 31, 15 | 73, 75, 69 | 4.3 |
| No job, in the first cluster | 44 to 59 | 0 to 15 | 28 to 38 | |

The hosts stay near 75% whatever the aim, for two reasons. Each site's replicas have their own minimum, so jobs on both schedulers get it twice. And once the jobs have written about 10 million rows, a compaction takes a whole core all the time.

## Chosen

A lasting load gets a low rate: up to 50% of the busiest host, and at least 10%. What jobs leave of it is saved, up to one second of all cores, which is about a million results with their listing.
A burst spends that as fast as the bound in flight allows. Maintenance saves nothing, and a host above 95% ends every burst.

| One job after 10 s of rest, on the second cluster, with the outputs of over 300 jobs | Job, s | Write p50; p99, ms |
| --- | --- | --- |
| 75%; 25% | 1.37, 1.23, 1.28 | 68, 53, 63; 311, 157, 230 |
| 60%; 15%, with bursts | 1.01, 1.64, 1.09 | 57, 65, 72; 448, 1,264, 177 |
| And a bound at twice the usual latency | 1.07, 1.41, 1.26 | 63, 61, 66; 168, 205, 192 |

That is too noisy to show a gain by itself. [The later run](where-the-time-goes.md) measures it together with the other changes.
**The price** is that jobs which follow each other without a pause take up to twice as long. `--min-job-cpu-percent 25` brings the earlier rate back.

## What failed

- **The bound by latency** (commit b3116c99, without the experiment's switches) lowers a shard's cost in flight while its writes take 1.25 times as long as without deferrable work. It needs no model of costs, and it helped: a sixth less latency.
  But it cannot go below one batch for each replica, and with 16 shards in two sites that is already 140,000 results a second or more. It also followed the hypervisor: the bound fell to a third during single jobs.
- **The same bound for a slow disk** (K30). With the metadata disks capped at 12 MiB/s and 4,000 writes a second, the p99 was 560 and 200 ms with the bound, and 161, 438 and 466 without; one more run without it did not finish its verification in 25 s. That shows nothing, and K30 stays open.
- **Savings for the class of inputs.** That class has no bound in flight, so that a small job never waits behind a large one. In the simulated host, 1,000 clients with small batches then raised the users' p99 from under 40 to 167 ms.
  Inputs now spend the jobs' savings, within the jobs' bound.
- **A wrong guess:** that credit was what kept one job from 0.55 s. Without it the best job took 0.77 s.
