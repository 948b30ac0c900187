# Where the main job's time goes

On one machine the 32 cores limit every job, so only many machines show the coordination. The questions for them were:

1. For each of the five commands: when have half, 90% and all of the shards and nodes ended each step, what do the machines do until then, and why are the last ones last?
2. How far is each from the least time that these machines could need?
3. What gives way first with twice the writes, five times the inputs, and a larger share of the metadata hosts for jobs?

**These are not the user's 1,200 nodes.** A request for 950 storage nodes was refused, so the layout is [that of the earlier runs](large-layout.md): 476 one-core storage nodes, and 24 four-core servers and clients, with 20 ms between the sites.

## Method

A scheduler with `--log-level debug --log-format json` logs the first and last moment of each shard and node in each step. `scripts/sample-machine.py` reads each machine's CPU, network and disk counters every 50 ms,
and `scripts/tabulate-timeline.py` joins the two. The machines' traffic passes through a tunnel process, whose CPU time counts as *network*. *Stolen* is time that the hypervisor withheld.
The steps overlap: inputs are *listed* from 16 shards, *assigned* to the nodes, *run* there, and their results *committed* to the shards. Times count from the job's arrival at the scheduler, and the client sees 50 to 120 ms more.

There are two limits, both with 0.14 s for the [round trips that cannot overlap](job-critical-path.md#roofline): the barrier, the claim, the first request, the last report, the last commit and the final record.

- **The limit** adds the storage nodes' measured CPU time, spread evenly over them. It takes coordination as free.
- **With today's coordination** it adds instead, if that is more, the CPU time of the scheduler on its four cores (11 µs a task), or of a metadata host on the 2.7 cores that the writes leave (12 µs for each of half of the results, and 46 µs with a named file).

## At a41db3cf, before the changes that it led to

Beside 15,000 writes a second, with every answer verified and no failed write. One row is one job; `filter` is the middle one of 1.67, 1.22 and 1.20 s.

| Job | Took, s | Limit; with today's coordination | Listed: half; 90%; last, ms | Ran | Committed | Writes: p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `filter`, 200,000 inputs | 1.22 | 0.27; 0.69 | 535; 549; 558 | 846; 915; 976 | 1,091; 1,108; 1,115 | 58; 143 |
| `bash` | 2.92 | 2.26; the same | 260; 408; 435 | 2,375; 2,425; 2,565 | 2,600; 2,714; 2,715 | 53; 352 |
| `python`, its second job | 2.39 | 1.22; the same | 210; 233; 233 | 1,412; 1,799; 2,197 | 2,235; 2,242; 2,242 | 52; 143 |
| `files` | 5.27 | 0.54; 1.84 | 508; 637; 649 | 3,841; 3,869; 3,963 | 4,951; 5,054; 5,078 | 56; 118 |
| `scan`, 1,864 inputs of 6.7 MB | 0.57 | 0.29; the same | 6; 7; 8 | 231; 285; 410 | 417; 433; 441 | 53; 104 |
| `filter`, a million inputs | 6.20 | 0.50; 2.89 | 3,545; 3,653; 3,661 | 5,249; 5,751; 5,850 | 5,938; 6,005; 6,012 | 56; 133 |
| No job | | | | | | 49; 103 |

Until 90% of the shards had committed, in percent of the cores: computing; network; disk wait; stolen; idle.

| Job | Storage nodes | Metadata hosts | The scheduler | The idle ones wait for | The last nodes were last because of |
| --- | --- | --- | --- | --- | --- |
| `filter` | 12; 1; 0; 2; **85** | 42; 10; 3; 15; 29 | 50; 10; 0; 5; 35 | The listing, then the commits, and both for credit | A late assignment: 954 ms, against 765 for the first half |
| `bash` | **78**; 2; 0; 2; 18 | 31; 10; 3; 18; 39 | 37; 21; 0; 1; 42 | The start and the end | A fifth more tasks |
| `python` | 48; 2; 1; 2; **47** | 35; 10; 3; 9; 43 | 34; 15; 0; 1; 49 | The image, on some nodes; then the tail | More work: 964 tasks against a mean of 420 |
| `files` | 8; 2; 0; 2; **88** | 40; 10; 3; 13; 35 | 43; 9; 0; 2; 47 | Credit: no task is assigned while 65,536 results wait | Nothing: all within 120 ms |
| `scan` | 34; 2; 2; 3; **59** | 24; 11; 3; 12; 50 | 13; 11; 0; 4; 71 | The round trips, which are half of so short a job | A slower machine: 42% stolen, and four times as long for a task |
| A million | 6; 1; 0; 2; **91** | 43; 10; 3; 11; 34 | 50; 7; 0; 3; 40 | Credit | A slower machine: 40% stolen |

No link or disk was near its limit: a gateway sent 45 MB/s, the scheduler 28 and a metadata host 12, and the metadata disks were busy a sixth of the time.
One metadata host lost 42 to 67% of its time to the hypervisor throughout. It was found slow within the first minute, and led nothing from then on.

### Harder cases

| `filter` | Seconds | Writes: p50; p99, ms | |
| --- | --- | --- | --- |
| Without writes | 1.26, 0.81 | | In the second the scheduler had 23% idle. The first had a tail of 350 ms in its commits |
| Beside 30,000 writes a second | 1.37 | 78; 203 | The metadata hosts had 21% idle, and the busiest gateway 27% |
| With `--min-job-cpu-percent 60` | 1.03, 2.42, 1.02 | 52 to 62; 128, 492, 149 | In the slow one a gateway lost 59% of its time and a metadata host 51% |
| The first job in an image of 74 MB, 1,000 inputs | 9.6 | | No result for 8.6 s, **with the storage nodes 86% idle**. The next job, of 200,000 inputs, took 6.2 s and ran on only 292 nodes |

### What follows

- **`filter`, `files` and the million wait**, on the metadata hosts' credit. More credit buys a sixth and costs the writes as much, so the remedy is less work for each result, and most of all for each named file.
- **`bash` is busy**, at 1.3 times its limit, and `scan` is at twice its own.
- **`python` has a tail** of a third of its time, and an image spreads with idle machines. Both are coordination.

### Mistakes in the method

To change the flag I restarted the eight metadata hosts 2 s apart, without `ok-to-stop`, although each needed up to 8 s to stop. Some groups then had to [wait for all their replicas](restart-rule.md), and had no leader for 33 s.
The first writes after the cluster's start had a p99 of 3.7 s, while the tunnels set up their paths; "no job" is a later run.

## Questions for the run after those changes

1. What are the same tables now, and what did `filter` and `files` gain on the same machines, against version 3 and against a41db3cf?
2. Does an image still spread with idle machines, and does `python` have its tail once every node has the image?
3. What do the kills during a job and the restart of all storage nodes cost now?
