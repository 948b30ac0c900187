# The five commands

The main job is timed with five commands, because its first headline held only for one that the runner computes without a process.

## The first figures of version 4

`mobula bench job --command NAME` on `dev up` with 32 cores, beside 1,500 writes a second; three runs, alternating with version 3.

| Command | Inputs | Seconds | Write p99, ms | Version 3: seconds; p99 |
| --- | --- | --- | --- | --- |
| `filter` | 200,000 | 1.84, 2.27, 2.17 | 232, 233, 492 | 5.11, 3.54, 4.22; 93 to 133 |
| `python` | 200,000 | 10.5, 13.2, 12.1 | 148, 52, 49 | |
| `bash` | 15,000 | 6.5, 6.4, 7.1 | 48, 47, 54 | 14.7, 14.2, 15.4; 76 to 82 |
| `files` | 30,000 | 1.11, 1.16, 1.33 | 79, 79, 97 | 21.2, 21.7, 20.8 |
| `scan` | 320 | 1.80, 1.52, 1.57 | 653, 222, 233 | 4.69, 4.31, 4.57; 582 to 969 |
| `scan-awk` | 320 | 3.44, 3.47, 3.44 | 52, 53, 49 | 5.78, 6.23, 6.58; 63 to 67 |

[writes-beside-jobs.md](writes-beside-jobs.md) explains those p99s. On another such guest, that build gave `filter` 1.89 and 2.72 s with a p99 of 64 and 92 ms, and `scan` 1.41 s with 227.

## At 686af622

The same benchmark on new clusters, three runs, every answer verified. **The host was contended:** the last column is the share of the vCPUs' time that it took during each job.
Neither version 3 nor `xargs` ran beside these, and `scan-awk` was not run.

| Command | Inputs | Seconds | Write p99, ms | Stolen, % |
| --- | --- | --- | --- | --- |
| `filter` | 200,000 | 3.08, 2.71, 2.74 | 87, 83, 73 | 14, 15, 16 |
| The same inputs again | | 2.36, 2.48, 2.21 | 104, 74, 63 | 5, 17, 11 |
| `python` | 200,000 | 17.6, 13.9, 13.8 | 73, 58, 62 | 15, 7, 8 |
| `bash` | 15,000 | 5.84, 6.92, 4.89 | 39, 69, 41 | 1, 4, 0 |
| `files` | 30,000 | 1.10, 1.11, 1.13; on stdout 0.76, 0.75, 0.78 | 76, 107, 69 | 0 |
| `scan`, from the disk | 320 | 1.70, 1.61, 1.48 | 61, 48, 41 | 20, 10, 0 |

The only undisturbed series of `filter` is from an earlier, instrumented build with the same Raft loop: six jobs on one cluster took 1.68 to 1.84 s, with a p99 of 45 to 53 ms. It did not verify the outputs.
The p99 beside `files` was not traced.

| Without writes beside them | |
| --- | --- |
| `job-burst` at 16 shards: the last job; GET p99, against 3 to 5 ms before | 3.3, 3.7, 3.5 s; 38, 43, 45 ms |
| At 128 shards; only the last run was undisturbed | 8.3, 7.4, 5.5 s; 342, 265, 223 ms |
| 200,000 objects by prefix | 2.14, 1.64, 2.06, 2.05, 1.58, 1.70 s |
| As a table, alternating with those | 2.10, 2.17, 2.56, 2.51, 2.03, 1.97 s: 1.14 times by the medians, and 0.98 to 1.32 by pairs |
| Of that, the submission | 0.52 to 0.63 s. No gain of the compressed pages shows in this noise |

## At 893779f0, alternating with version 3

New clusters, three runs; the commands ran in this order after 4 s of writes and 2 s of reads. The vCPUs waited 83, 166 and 57 s for the host, and 90, 16 and 114 s in version 3's runs.

| Command | Inputs | Seconds | Write p99, ms | Version 3: seconds; p99 | Against the baseline | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `filter` | 200,000 | 2.27, 2.00, 2.09 | 334, 311, 159 | 4.49, 3.45, 3.89; 100 to 132 | | 2.0 s; 50 ms |
| `python` | 200,000 | 13.3, 12.6, 11.9 | 62, 90, 51 | | 80, 92, 86 times its rate, from 1,000 inputs; 0.24 to 0.28 of the rate of 32 looping processes | 100; a third |
| `bash` | 15,000 | 5.95, 5.62, 7.60 | 38, 40, 78 | 14.3, 13.4, 13.9; 77 to 81 | 0.51, 0.51, 0.65 of its time | 0.6 |
| `files` | 30,000 | 1.16, 1.21, 1.21 | 75, 127, 97 | 21.3, 20.6, 20.9 | 1.39, 1.47, 1.47 times the same bytes on stdout | 1.5 |
| `scan`, from the disk | 320 | 3.90, 1.89, 1.46 | 436, 52, 49 | 4.98, 4.69, 4.82; 677 to 755 | 0.6, 1.5, 1.5 times its rate | 4 |
| `scan` again | 320 | 1.32, 1.19, 1.00 | 97, 53, 54 | 4.49, 4.25, 4.70; 63 to 72 | 1.7, 2.4, 2.2 | 4 |
| `scan-awk` | 320 | 3.46, 4.46, 3.43 | 41, 128, 62 | 6.98, 6.79, 7.33; 62 to 143 | 0.86, 0.77, 0.87 | 1.5 |

With this recipe the write p99 beside `filter` was above 150 ms in six runs of six, while version 3 had 93 to 133. In a reproduction [the upload had saturated the virtual disk](writes-beside-jobs.md#the-slow-disk), and the job's flushes then delayed the syncs.
The cause of the first `scan` of 3.9 s is unknown; the host took little then.

## At 9c517088, alternating with version 3

The recipe is now `scripts/bench-five-commands`. The vCPUs waited 694, 330 and 245 s for the host, and 1,206, 368 and 517 s in version 3's runs. That is about four times as much as in the series above, so the two do not compare:
version 3's `bash` went from 14 to 19 s. The state of the disk was not sampled.

| Command | Inputs | Seconds | Write p99, ms | Version 3: seconds; p99 | Against the baseline | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `filter` | 200,000 | 3.02, 2.10, 1.83 | 94, 58, 54 | 6.69, 4.37, 5.04; 124 to 443 | | 2.0 s; 50 ms |
| `python` | 200,000 | 20.1, 13.9, 8.9 | 102, 69, 35 | | 63, 81, 105 times its rate, from 1,000 inputs; 0.18, 0.25, 0.35 of the rate of 32 looping processes | 100; a third |
| `bash` | 15,000 | 8.16, 5.39, 10.96 | 132, 43, 86 | 20.7, 18.7, 19.3; 80 to 112 | 0.63, 0.48, 0.86 of its time | 0.6 |
| `files` | 30,000 | 1.37, 1.10, 1.22 | 100, 72, 99 | 24.4, 21.3, 23.8 | 1.30, 1.33, 1.33 times the same bytes on stdout | 1.5 |
| `scan`, right after the upload | 320 | 0.96, 1.46, 1.14 | 44, 69, 47 | 5.18, 6.28, 5.72; 656 to 993 | 2.8, 1.8, 2.0 times its rate | 4 |
| `scan` again | 320 | 0.62, 1.03, 0.67 | 71, 106, 59 | 4.61, 5.60, 5.10; 61 to 78 | 4.3, 2.5, 3.4 | 4 |
| `scan-awk` | 320 | 4.22, 4.51, 4.29 | 75, 69, 94 | 7.40, 7.57, 7.47; 64 to 98 | 0.83, 0.67, 0.81 | 1.5 |

The baselines ran 157, 177 and 215 inputs a second for `python` (55,063, 57,770 and 63,599 in loops), 1,163, 1,330 and 1,181 for `bash`, 120, 125 and 140 for `scan`, and 91, 106 and 92 for `scan-awk`.
The third `bash` of 10.96 s was not traced. `scan-awk` is no faster than before, and [was slower in a direct comparison](task-costs.md).

## At 1e6385e3, alternating with version 4

`scripts/bench-five-commands` on one guest with 32 EPYC cores, both built without cgo; version 4 is 0707671d. **No run was complete.**

| Run | Build | The vCPUs' wait for the host, s | CPU time received, s | PUT p50; p99, ms | GET | `filter`: s; write p50; p99 | `python`, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Version 4 | 2,710 | 3,452 | Stopped after 330 s | | | |
| 2 | 1e6385e3 | 3,454 | 3,275 | Likewise | | | |
| 3 | Version 4 | 1,637 | 4,381 | Likewise | | | |
| 4 | 1e6385e3 | 2,028 | 4,093 | Likewise | | | |
| 5 | Version 4 | 22 | 1,698 | 24.2; 26.4 | 1.5; 2.8 | 2.16; 33.2; 54.3 | 12.85 |
| 6 | 1e6385e3 | 95 | 1,624 | 24.0; 27.3 | 1.2; 2.5 | 1.60; 30.8; 43.9 | 9.44 |

- In the first four runs the host withheld 27 to 51% of the CPU time that the guest asked for. My timeout ended them, and a pipe that shortened their output had buffered all of it.
- The last two filled the disk in the baseline of `python`, so that command has only a time from its log, without a report or a p99, and the later ones have nothing. Probably the stopped runs had left their clusters' data, and perhaps idle nodes; I could not check that.
- During `filter` and its upload the host took 4 and 2 s. One pair shows no more than a direction.

A repetition should print each line at once, and give each run a `TMPDIR` that the next one empties after `dev down`.

### Transfers and a burst of jobs, at dd36d955

On another, quiet guest, alternating: `scripts/bench-transfers BINARY cp`, and then `bench job-burst --shards 16`. Every answer was verified. Version 4's first run was the machine's first.

| | Version 4 | dd36d955 |
| --- | --- | --- |
| `cp` up: CPU seconds for a GB; MB/s | 11.21, 11.24, 9.96; 532, 506, 575 | 9.42, 9.07, 9.54; 544, 587, 572 |
| `cp` down | 6.52, 3.37, 3.29; 212, 1,219, 1,296 | 3.19, 3.10, 3.30; 1,304, 1,337, 1,284 |
| The burst's last job, s | 3.46, 2.54, 3.43 | 2.96, 2.80, 3.99 |
| The p99 of its submissions, ms | 511, 306, 400 | 247, 221, 281 |
| The p99 of GETs during it; before it, ms | 98, 38, 107; 3.5, 3.0, 3.8 | 50, 48, 73; 3.2, 3.6, 3.4 |
| The vCPUs' wait for the host, s | 4, 1, 11 | 2, 11, 17 |

Only the upload's CPU time and the submissions lie outside version 4's range in all three runs.

## At 9eda9c29, alternating with version 4

The repetition left out `python` and the baselines, and each run was complete. Version 4 ran first in each pair. Cells have seconds and the writes' p99 in ms.

| Run | Build | The vCPUs' wait for the host, s | `filter` | `bash` | `files` | On stdout | `scan` | Again | `scan-awk` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Version 4 | 50 | 2.48; 60 | 5.80; 55 | 1.72; 200 | 1.10; 103 | 3.55; 83 | 0.56; 55 | 3.82; 44 |
| 2 | 9eda9c29 | 23 | 1.83; 44 | 5.11; 39 | 0.89; 71 | 0.70; 85 | 1.21; 76 | 0.58; 52 | 3.68; 55 |
| 3 | Version 4 | 25 | 2.14; 76 | 5.76; 70 | 1.02; 81 | 0.76; 62 | 1.04; 43 | 0.56; 50 | 3.82; 40 |
| 4 | 9eda9c29 | 16 | 1.65; 46 | 4.94; 38 | 0.88; 95 | 0.69; 80 | 1.61; 82 | 0.63; 48 | 3.20; 40 |
| 5 | Version 4 | 8 | 1.83; 48 | 4.58; 36 | 1.03; 64 | 0.71; 75 | 0.92; 41 | 0.57; 46 | 3.28; 37 |
| 6 | 9eda9c29 | 3 | 1.55; 48 | 4.54; 33 | 0.86; 91 | 0.67; 87 | 1.01; 42 | 0.56; 47 | 3.16; 40 |

The host grew quieter throughout, which favors the second build of each pair. `filter` and `files` gained about a sixth even in the last pair. The gains of `bash` and `scan-awk` are within version 4's range.
**Two figures may have become worse:** the first `scan`, in the last two pairs, and the writes' p99 beside `files` in the same two. Neither was examined.

## At f3fb4f4c, alternating with version 4

After the fixes for access, overload and the checks of inputs. All commands ran, without the baselines, and version 4 first in each pair. Cells have seconds and the writes' p99 in ms.

| Run | Build | The vCPUs' wait for the host, s | `filter` | `python` | `bash` | `files` | On stdout | `scan` | Again | `scan-awk` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Version 4 | 196 | 2.90; 81 | 12.26; 104 | 5.19; 51 | 1.41; 303 | 0.94; 116 | 3.01; 79 | 0.61; 47 | 3.45; 46 |
| 2 | f3fb4f4c | 50 | 1.79; 58 | 11.27; 44 | 4.81; 42 | 0.88; 76 | 0.67; 64 | 2.36; 78 | 0.56; 50 | 3.00; 41 |
| 3 | Version 4 | 5 | 1.92; 46 | 10.12; 37 | 4.66; 33 | 0.99; 85 | 0.71; 65 | 1.01; 41 | 0.63; 46 | 3.27; 37 |
| 4 | f3fb4f4c | 5 | 1.62; 42 | 9.98; 37 | 4.49; 33 | 0.87; 109 | 0.68; 65 | 0.94; 41 | 0.49; 52 | 2.96; 39 |
| 5 | Version 4 | 3 | 1.72; 46 | 9.47; 36 | 4.41; 32 | 1.04; 70 | 0.69; 68 | 0.94; 42 | 0.53; 49 | 3.18; 40 |
| 6 | f3fb4f4c | 8 | 1.56; 45 | 9.99; 37 | 4.69; 37 | 0.88; 139 | 0.66; 69 | 0.95; 46 | 0.52; 49 | 2.92; 42 |

On the quiet host `filter`, `files` and `scan-awk` are a tenth faster than in version 4, and `python`, `bash` and `scan` are the same. So the gain of `python` in the one earlier pair was noise, and so was the loss of the first `scan`.
The writes' p99 beside `files` is again higher in both quiet pairs.

## At 50bf8f87, alternating with version 4

The same recipe on another guest, after [the comparison of the files that tasks open on the host](host-programs.md), which stops a traced process at each open. [The manual](../docs/performance.md#the-five-commands) has these runs.
`python` took 10.85, 9.78 and 10.03 s, against 10.26, 10.32 and 9.67, and the host took 48 s in the first of its runs. So that check costs less than the noise, as does its share of `bash`.
The first `scan` was slow in three of the six runs, one of them version 4's, each time with a write p50 of over 50 ms. That fits [the saturated disk](writes-beside-jobs.md#the-slow-disk), which was not sampled.

At dbf4005e, where each node's first four workers are observed, a third series had these times. The host took 586, 2 and 2 s, and 533, 213 and 2 in version 4's runs.

| | `filter` | `python` | `bash` | `files` | `scan` | `scan-awk` |
| --- | --- | --- | --- | --- | --- | --- |
| dbf4005e | 1.77, 1.64, 1.46 | 15.38, 10.66, 9.82 | 5.03, 4.70, 4.43 | 0.92, 0.86, 0.82 | 5.18, 0.97, 0.88 | 3.27, 3.08, 2.80 |
| Version 4 | 2.64, 1.81, 1.68 | 10.18, 9.56, 9.87 | 4.69, 4.99, 4.97 | 1.42, 1.05, 0.98 | 2.63, 0.92, 0.90 | 3.51, 3.44, 3.50 |

The two undisturbed runs of `python` were 0 and 12% slower than their partners, which neither confirms nor excludes the calculated 5 to 10%.
