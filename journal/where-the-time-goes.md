# Where the main job's time goes

On one machine the 32 cores limit every job, so only many machines show the coordination. The questions for them were:

1. For each of the five commands: when have half, 90% and all of the shards and nodes ended each step, what do the machines do until then, and why are the last ones last?
2. How far is each from the least time that these machines could need?
3. What gives way first with twice the writes, five times the inputs, and a larger share of the metadata hosts for jobs?

[The last section](#at-1e6385e3-after-the-coordination-was-changed) has the current tables.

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

## At 9c517088, after them

The changes were [cheaper results and files, with a lower charge](result-cost.md), [fewer workers](task-costs.md), and [an image that is passed on without waiting for its unpacking](image-cache.md).
In the scheduler, a paused listing is now counted from its cursors and not read again, and the queue of results is no longer copied as it grows. The latter allocates 100 bytes less for a task, and its CPU time
was within the noise: 8.1, 8.9 and 8.9 s for `BenchmarkMillionTasks` before, and 7.1, 8.8 and 9.3 after. On many machines all were measured only together. The questions were:

1. What are the same tables now, and what did `filter` and `files` gain on the same machines, against version 3 and against a41db3cf?
2. Does an image still spread with idle machines, and does `python` have its tail once every node has the image?
3. What do the kills during a job and the restart of all storage nodes cost now?

These are other machines than above, so only the alternating runs compare builds. The other build's idle cluster shared the machines during those.

| Alternating, beside 15,000 writes a second | 9c517088: seconds | Write p99, ms | The other: seconds | Write p99, ms |
| --- | --- | --- | --- | --- |
| `filter`, against version 3 | 1.32, 1.09, 1.24 | 130, 137, 167 | 2.17, 1.67, 2.16 | 401, 153, 153 |
| No job | | 147 | | 138 |
| `files`, against a41db3cf | 3.37, 3.42, 3.39 | 107, 141, 114 | 7.10, 4.33, 4.43 | 309, 151, 119 |
| The same bytes on stdout | 1.49, 2.03, 1.63 | 181, 109, 125 | 1.61, 1.88, 2.14 | 173, 232, 157 |

`files` gained a quarter at no visible cost to the writes. `filter` was not alternated with a41db3cf, and no gain over it is established.
Each row below is the last of three jobs, except `python`, which is the middle one of 1.53, 1.65 and 2.40 s after a first of 4.80, and the million, which ran once. A file now counts as 32 µs.

| Job | Took, s | Limit; with today's coordination | Listed: half; 90%; last, ms | Ran | Committed | Writes: p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `filter` | 1.24 | 0.26; 0.69 | 483; 525; 542 | 806; 842; 904 | 997; 1,064; 1,065 | 65; 167 |
| `bash` | 2.71 | 2.10; the same | 251; 344; 371 | 2,228; 2,289; 2,418 | 2,474; 2,517; 2,517 | 64; 157 |
| `python` | 1.65 | 0.94; the same | 360; 377; 397 | 1,070; 1,114; 1,469 | 1,434; 1,502; 1,514 | 48; 94 |
| `files` | 3.39 | 0.46; 1.33 | 418; 604; 605 | 2,653; 2,678; 2,870 | 3,193; 3,194; 3,194 | 51; 114 |
| `scan` | 0.49 | 0.25; the same | 7; 9; 9 | 216; 248; 318 | 353; 366; 366 | 51; 160 |
| A million | 4.98 | 0.43; 2.89 | 2,445; 3,282; 3,315 | 4,333; 4,379; 4,432 | 4,538; 4,803; 4,825 | 64; 164 |
| The first job in an image of 1.14 GB, without writes | 24.8 | 7.6, for `tar` on one core | 9; 14; 15 | 19,163; 19,477; 24,407 | 20,512; 24,454; 24,454 | |

| Job | Storage nodes: computing; network; disk wait; stolen; idle | Metadata hosts | The scheduler | The last node: stolen, %; its time for a task, over the first half's |
| --- | --- | --- | --- | --- |
| `filter` | 11; 2; 0; 4; **84** | 39; 11; 3; 10; 38 | 40; 10; 0; 26; 24 | 20; 4.9 |
| `bash` | **78**; 2; 0; 3; 17 | 31; 8; 3; 21; 37 | 33; 17; 0; 9; 40 | 21; 1.6 |
| `python` | **53**; 2; 0; 3; 43 | 30; 9; 3; 6; 52 | 36; 12; 0; 19; 33 | 45; 2.5 |
| `files` | 10; 2; 1; 3; **85** | 43; 10; 2; 4; 40 | 48; 9; 0; 10; 33 | 33; 3.8 |
| `scan` | 29; 2; 0; 3; **66** | 21; 9; 3; 9; 59 | 15; 12; 0; 19; 55 | 40; 1.8 |
| A million | 6; 2; 0; 3; **89** | 33; 8; 2; 13; 43 | 53; 9; 0; 9; 30 | 52; 10 |
| The image | **60**; 11; 0; 10; 20 | 7; 5; 0; 9; 79 | 10; 7; 0; 20; 63 | 12; 3.4 |

In every job but the image's the last node was a slower machine. In the slow `python` job the scheduler lost 43% of its time, and its listing took 1.3 s.

| Other runs, once each unless a cell has several | Result |
| --- | --- |
| `filter` while a metadata host, the scheduler and ten storage nodes are killed, 25 s after a restart of all storage nodes | 3.49 s; write p99 919 ms, longest 1,327 |
| All storage nodes killed and started | Write p99 by 2 s: 272, 261, 168; then 685, 138, 824, 697, 137, 137 |
| Later jobs in the image, alternating with `host`; 5,000 inputs, of whose outputs only the lines were counted | 1.33, 0.94, 0.72 s; 0.54, 0.61, 0.76 |
| `job cat` of 819 MB, right after its job; later and repeated | 20.8, 8.9, 10.4 s; 8.5, 8.1, 8.3. In the latter its one gateway was 66% idle and the client 82% |

### What stood in the way

`bash`, `python` and `scan` are within twice their limits. The others are not:

- **`filter` is at 4.8 times its limit, and a million at 12.** Storage nodes wait, and so do the metadata hosts, which are 40% idle: credit holds a job at what the busiest of them can spare, which was as little as 15% idle.
  With more credit, or no writes, the job took 0.8 to 1.0 s at best. Then the scheduler is next, with a quarter of its cores idle and a flat profile: no function but `memmove`, at 9%, has over 6%.
  Getting below 0.7 s needs several schedulers for a job and results that are not rows of the object table. [Neither was built](job-critical-path.md#designs-that-were-not-built).
- **`files` is at 7 times.** Its three runs took the same time within 2%, which is that of the minimum credit, although the busiest host had 30% idle. A file still has [a reservation, a link and a result](result-cost.md).
- **An image is now limited by CPU:** a node with one core receives it, passes it on twice and unpacks it, and was 20% idle. The tail is a fifth of the job.
- **`job cat` waits, and I do not know for what.** Each batch needs an answer from every node of a site.

### Mistakes in the method

A first run with the kills was not verified, because `--costs` fails when nodes are missing; it took 3.05 s. My first restart of the storage nodes did not wait for the old processes' last threads, so 289 found their data directories locked, and exited.

## At 1e6385e3, after the coordination was changed

The changes were [a batch of results as one row](packed-results.md), [fewer rounds for named files](files-in-one-second.md), [a scheduler that forwards its inputs undecoded](scheduler-cpu.md), [second attempts for a stalled node](stalled-nodes.md),
[credit for bursts](credit-bursts.md), [the collector's goal](collector-cost.md) and [cheaper writes](write-cpu.md). Each of those files has what its change gained alone, on one machine or in simulation. On many machines they were measured only together, apart from
the credit and the collector. The questions were:

1. What are the tables now, and what did each command gain against version 4 on the same machines?
2. Do the writes keep their latency beside one job, and beside jobs without a pause?
3. What does `job cat` wait for, and how fast does a site catch up? Both depend on the number of nodes.

The layout is the same. More than 500 machines had been refused the day before, and I did not ask again: no result below leaves a question that only 950 nodes answer, since the storage nodes are idle in each job that misses its limit.
A first cluster at 263013f6, held for 17 minutes, steered the work. The second held both builds at once, with the other one idle, and each pair below ran version 4 first. Every answer was verified.

| Alternating, beside 15,000 writes a second | 1e6385e3: seconds | Write p99, ms | Version 4: seconds | Write p99, ms |
| --- | --- | --- | --- | --- |
| `filter`, the first right after its upload | 0.90, 1.17, 0.65, 0.64 | 138, 503, 117, 115 | 1.39, 1.15, 1.08, 1.22 | 195, 162, 157, 200 |
| No job | | 135, 125, 160 | | 121, 128, 192 |
| A million inputs | 2.31, 3.12, 2.46 | 103, 433, 109 | 4.43, 4.02, 4.69 | 111, 101, 108 |
| `files` | 2.90, 2.72, 2.05 | 238, 392, 229 | 4.46, 4.06, 3.90 | 150, 2,689 with 391 errors, 625 |
| The same bytes on stdout | 0.93, 1.04, 1.07 | 220, 182, 156 | 1.91, 1.63, 1.57 | 297, 307, 187 |
| `job cat` of those 819 MB | 7.3, 7.4, 6.3 | | 17.9, 13.9, 12.3 | |
| `bash` | 2.78, 2.73, 2.84, 2.78, 2.85, 2.70 | 1,712, 134, 1,086, 242, 360, 145 | 2.79, 2.77, 2.83, 2.89, 2.89, 2.80 | 158, 143, 282, 1,644, 190, 1,037 |
| `python` in a new image of 250 MB; three jobs in a row for each build, this one first | 6.97, 2.44, 2.10 | 201, 102, 120 | 10.67, 3.34, 3.14 | 220, 162, 191 |

The two highest p99 of this build beside `bash` were in one site only, whose two clients had lost 30 to 55% of their time to the hypervisor. The other site had 127 and 120 ms. I did not examine the other outliers.
The first cluster, without version 4 beside it, had `filter` in 0.90, 0.77, 0.76 and 0.69 s, a million in 2.86 and 2.34, `files` in 4.57 and 2.82 before its own changes, and `job cat` in 12.4 and 9.4.

| Three users' jobs of 200,000 inputs without a pause, for 20 s | 1e6385e3 | Version 4 |
| --- | --- | --- |
| Write p50, ms; without jobs it was 52 to 57 in both | 56, 58, 55 | 73, 77, 98 |
| Write p99, ms | 179, 204, 176 | 315, 470, 561 |
| A job of the two users who shared a scheduler, after their first, s | 2.8 to 5.3 | 1.5 to 3.7 |
| A job of the third user, s | 2.1 to 2.8 | 1.4 to 3.4 |

So the writes' p50 is within 1.05 times and their p99 within 1.35, and those jobs pay for it. Their commands were three short filters; named files and shuffles without a pause were not run.

Each row below is the last job of its kind.

| Job | Took, s | Limit | Listed: half; 90%; last, ms | Ran | Committed | Writes: p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `filter` | 0.64 | 0.25 | 100; 183; 186 | 283; 316; 418 | 434; 507; 510 | 55; 115 |
| `bash` | 2.70 | 2.25 | 136; 179; 190 | 2,321; 2,376; 2,535 | 2,496; 2,571; 2,588 | 54; 145 |
| `python` | 2.10 | 1.34 | 128; 138; 139 | 1,461; 1,709; 1,880 | 1,917; 1,941; 1,941 | 57; 120 |
| `files` | 2.05 | 0.41 | 150; 193; 197 | 591; 733; 1,457 | 1,755; 1,823; 1,823 | 58; 229 |
| A million | 2.46 | 0.39 | 1,806; 1,926; 1,964 | 2,092; 2,102; 2,114 | 2,201; 2,297; 2,312 | 49; 109 |

| Job | Storage nodes: computing; network; disk wait; stolen; idle | Metadata hosts | The scheduler | The last node: stolen, %; its time for a task, over the first half's |
| --- | --- | --- | --- | --- |
| `filter` | 21; 2; 0; 3; **73** | 31; 11; 3; 7; 47 | 38; 11; 0; 1; 49 | 35; 1.7 |
| `bash` | **82**; 2; 0; 3; 13 | 26; 10; 2; 8; 55 | 31; 19; 0; 7; 43 | 3; 1.8 |
| `python` | **62**; 2; 0; 2; 33 | 31; 10; 2; 12; 45 | 35; 15; 0; 1; 50 | 4; 5.5, with only 38 tasks |
| `files` | 15; 3; 1; 3; **78** | 42; 11; 2; 6; 39 | **59**; 10; 0; 4; 28 | 22; 1.9 |
| A million | 11; 2; 0; 2; **85** | 41; 11; 2; 3; 42 | **60**; 15; 0; 5; 20 | 4; 1.1 |

### What stands in the way now

- **`filter` is at 2.6 times its limit, and no role is busy.** Of its 640 ms, 90% of the nodes have ended at 316. One stalled node adds 100, the last commit 90, and the final record, the barrier and the client's calls 130.
  Beside the writes each of the four serial commits takes 50 to 60 ms instead of the limit's 25, because of the grids and cycles that keep the writes' CPU time low. With those the limit would be 0.37 s.
- **A million is at 6.3 times, and waits for the scheduler,** which is 20% idle: 7 µs for a task on its machine. The listing is paced by it. Only several schedulers for a job would halve that, and they were not built.
- **`files` is at 5 times.** 90% of its tasks have run after 0.73 s, and their reservations, results and links take another 1.1 s, with the scheduler 28% idle at 25 µs for a task. A design with two entries [gained at most 7%](files-in-one-second.md).
- **`bash` and `python` are within twice their limits,** and their storage nodes are busy. This image's `python` needs more CPU time than the earlier one's, so only the same day's version 4 compares.
- **`job cat` is at the limit of these machines.** It waits in its writes to the client, and [a relay without Mobula](reading-outputs.md#what-job-cat-waits-for-on-many-nodes) is no faster.

### Mistakes in the method

`scan` has no new figure: four clients did not finish compressing and uploading its 1,864 inputs within my timeout of 200 s. The first `python` run named a prefix in `/work`, which an image may not have, and the other clients waited 140 s for it.
The failures during a job were not run again.
