# Figures of versions 1 to 3, and of the first builds of version 4

This is the performance page as it stood before it was reduced to the current figures. "This version" in it is an early build of version 4.
Some of these measures have not been repeated since, above all those under [Scale](#scale).

**Only the sections [The five commands](#the-five-commands), [Earlier builds](#earlier-builds-of-version-4) and [Images](#images) measure this version.** The figures outside these and [Version 3](#version-3) are from version 2 (c2aa477) or a build before it, and version 1 where noted.
This version has run on one machine only, and not on 1,000 machines.

The **main job** runs `zcat -f | grep -c` over 200,000 text and gzip inputs of 4 to 64 KB beside a load of small writes, and commits one output
for each. It is timed from the call of `job submit` to the return of `job wait`. A **target** is a figure that the design aims for. The **Local layout** is
`mobula dev up` on a 32-vCPU AMD EPYC guest: 19 processes, four shards and 20 ms between sites. Every benchmark verifies its answers.
`--costs` adds the CPU time, calls, syncs and packets for each task or write, by role. On several client machines, run the same command with one `--seed` and `--group`,
and each machine's `--client-index` and own `--site`: they start together, the first submits the jobs, and the report covers all.

## The five commands

`mobula bench job --command NAME --xargs 32` on `dev up` with 32 cores, beside 1,500 writes a second: three runs, alternating with version 3. The commands run in this order on one new cluster.
Every answer was verified, except version 3's stdout of `files`. `xargs -P32` reads cached local files, without writes beside it.

| Command | Inputs | Seconds | Write p99, ms | Version 3: seconds; p99 | Baseline, seconds |
| --- | --- | --- | --- | --- | --- |
| `filter` | 200,000 | 1.84, 2.27, 2.17 | 232, 233, 492 | 5.11, 3.54, 4.22; 93 to 133 | |
| `python` | 200,000 | 10.5, 13.2, 12.1 | 148, 52, 49 | | 4.8 to 5.3 for 1,000 inputs; looping processes 3.2 to 3.3 |
| `bash` | 15,000 | 6.5, 6.4, 7.1 | 48, 47, 54 | 14.7, 14.2, 15.4; 76 to 82 | 11.9, 12.6, 11.8 |
| `files` | 30,000 | 1.11, 1.16, 1.33 | 79, 79, 97 | 21.2, 21.7, 20.8 | On stdout 0.84, 0.88, 1.06 |
| `scan` | 320 | 1.80, 1.52, 1.57 | 653, 222, 233 | 4.69, 4.31, 4.57; 582 to 969 | 2.09, 2.07, 2.04 |
| `scan-awk`, over the same inputs | 320 | 3.44, 3.47, 3.44 | 52, 53, 49 | 5.78, 6.23, 6.58; 63 to 67 | 2.84, 2.94, 2.92 |

The cause of the write p99 beside `filter`, which is worse than in version 3, is unknown.

## Earlier builds of version 4

The Local layout on an otherwise idle guest, beside 1,500 writes a second; three runs each, alternating with version 3. The host took more than 25 CPU seconds away during the runs marked *.

| `mobula bench job` | Measure | Version 4 | Version 3 |
| --- | --- | --- | --- |
| The main job | Seconds | 3.08, 3.41, 3.76*; on an earlier build 4.70*, 3.26*, 3.12 | 4.31, 3.19, 5.63*; then 5.13*, 4.51*, 3.27 |
| | p99 of the writes, ms | 93, 102, 102*; 129*, 96*, 92 | 101, 91, 120*; 116*, 115*, 89 |
| `--inputs 10000 --map 'trap : EXIT; zcat -f \| grep -c GATTACA'`, in a real bash | Seconds | 7.78, 8.96*, 8.09 | 12.32*, 9.56, 9.83 |
| `--inputs 200 --min-size 6000000 --max-size 7400000 --runs 2` | First job, which also checks the compressed inputs, s | 2.95, 3.73*, 3.02 | 2.33*, 2.39, 2.51 |
| | Second job, s | 2.29, 2.34*, 2.17 | 2.58*, 2.31, 2.26 |
| | p99 of the writes, ms | 365, 343*, 384 | 415*, 381, 358 |

`mobula sync` of 100,000 unchanged files of 4 KB takes 0.92, 1.09 and 3.06 s, alternating with `rclone sync --checksum` at 3.63, 3.51 and 3.00 s.

## Version 3

The Local layout on an otherwise idle guest, three runs each, alternating with version 2. They ran on a915066, which precedes that version's last fixes.
A small overwrite now takes two round trips between sites. A fifth of the write mix overwrites a key, so that sets its p99.

| `mobula bench` | Measure | Version 3 | Version 2 |
| --- | --- | --- | --- |
| None: 200 PUTs of 4 KB, one at a time, from the Go client, with the earlier build 22eb21e | New keys, p50 / p99, ms | 22.4 to 22.9 / 24 to 25 | 22.4 to 22.9 / 25 to 28 |
| | The same keys again | 44.3 to 45.2 / 46 to 47 | 22.3 to 22.9 / 23 to 24 |
| `write --size 4096 --rate 1000 --duration 6s` | p50 / p99, ms | 23.6 to 23.8 / 48 to 49 | 23.4 to 23.6 / 25 to 26 |
| The same at `--rate 15000` | p50 / p99, ms | 37 / 82 to 83 | 35 to 36 / 47 to 63 |
| `read --rate 1000 --duration 3s` | p50 / p99, ms | 1.4 to 1.6 / 2.5 to 2.7 | 1.6 to 1.7 / 2.6 to 2.7 |

### Recovery from overload

Six servers with all roles on two cores each, 16 shards and tmpfs, on one guest. Four clients run `bench write --size 4096 --delete-after 10s` at a share of the cluster's
initial peak, which was 16,000 to 23,000 a second. [The journal](bugs/k24-write-collapse.md) has all runs.

| Load | Result |
| --- | --- |
| The peak; three runs of 8ae5401, alternating with version 2 | 19,700, 21,000 and 22,800 a second; version 2 has 22,500, 24,500 and 26,700 |
| 85%; a server is paused for 5 s; the same runs | No request failed, and the p50 was below 200 ms from 5 s after the resume, but 205 and 288 ms in the last 5 s of two runs. Version 2 recovered in no run. Where the host took CPU time away from an earlier build, recovery took 15 s or more, and requests failed. |
| 70%, doubled for 5 s; one run | No error, and a p50 of 57 ms in the next 5 s |
| 60%; 85%, for 140 s; one run each | No error; a p50 of up to 53 ms; 302 ms |
| 85% for five minutes, two runs | **Not sustained:** after 160 and 240 s, 62 to 100% of the rate, and requests failed |
| 15,000 a second for five minutes, three runs of 3c6ea68 | **Sustained in one.** The others fell to 9,300 and 13,100 a second in their worst 10 s, and requests failed. Every key read back. |

## Jobs

### Roofline

The limits are estimates from component benchmarks. The measurements are `mobula bench job --inputs 50000 --write-rate 0 --costs` on the Local layout.

| CPU for each task | Limit, ms | Measured, ms |
| --- | --- | --- |
| The runner, which computes this pipeline's [filters](../docs/execution.md#cost) itself | 0.15 | 0.18 |
| The storage node: the input and the result | 0.04 | 0.05 |
| Commit: one sorted row on five replicas | 0.02 | 0.044 |
| Listing and placement | 0.003 | 0.009 |

A job has four serial steps of at least one round trip between sites: pin, claim, the batch of results, and the final
record. At 20 ms that is 80 ms. An output of more than 256 bytes adds one for its copies.

### On the Local layout

Three runs each, alternating with version 1 on an otherwise idle guest. The host took more than 25 CPU seconds away during the runs marked *.

| `mobula bench` | Measure | Version 2 | Version 1 |
| --- | --- | --- | --- |
| `job` | The main job beside 1,500 writes a second, s | 3.06*, 3.16, 2.76 | 60.6*, 53.0*, 50.9* |
| | p99 of those writes, ms | 60*, 59, 55 | 50*, 44*, 41* |
| | Longest write, ms | 274*, 75, 66 | 88*, 68*, 88* |
| `job --inputs 20000 --xargs 32` | The job, s | 0.94*, 0.85, 0.85 | 6.4*, 8.0*, 5.2 |
| | As a share of `xargs -P32` with bash over local files; the target is 0.2 | 0.06 | 0.37 or more |
| | With `gzip -cdf \| awk`, s; two runs and one | 1.76*, 1.06* | 5.3* |
| `job --inputs 10000` | With a command that needs a real bash, s | 6.4*, 5.2, 5.1 | 8.4*, 7.3*, 5.4 |
| `job-latency --background-inputs 15000` | p50 of 10 inputs behind another user's 100 ms tasks, ms; two runs and one | 130*, 134* | 182* |

With 50,000 inputs the job takes 0.79, 0.81 and 0.74 s, against 13.0, 12.8 and 12.3 s for the tag `baseline`, alternating on another guest.
The gain depends on the command. The main job starts no program, awk runs as a persistent process, and a command that [needs a real bash](../docs/execution.md#cost), or Python, gains almost nothing.

### Large inputs

These figures omit the [second verification](../docs/execution.md#large-inputs) of an input, which adds about 0.2 s for each cached GiB, and another read of what is not cached.

A local cluster with one storage node in each site runs whole on four cores of an otherwise idle AMD EPYC guest, as does `xargs -P4`, which takes the files in input order.

    taskset -c 0-3 mobula dev up --dir DIR --storage-nodes 1 --node-arg=--task-slots=2
    taskset -c 0-3 mobula bench large-job --dir DIR --inputs 12 --max-size 536870912 --seed 7 --runs 3 --xargs 4

| `grep -c` over 3 GB, seconds on three new clusters | The job | `xargs` | Share of its rate; the target is 85% | Version 1, on another such guest |
| --- | --- | --- | --- | --- |
| From the disk, directly after the upload | 3.19, 1.42, 1.52 | 2.72, 1.57, 1.34 | 85 to 111% | 7.1, 4.9, 4.4 |
| Cached, the second and third jobs | 1.31 to 1.42 | 1.24 to 1.27 | 88 to 95% | 1.6 to 4.6 |
| Downloading first, and then `xargs` | | 8.7, 4.3, 4.5 | | |

The first of each three also paid for memory that the guest had never used. Each task ran on a holder of its input.

One object of 40.4 GB, on 32 cores, with one copy on disk and one on tmpfs; one run. The storage nodes' memory peaked at 306 MB.

| Step | Seconds |
| --- | --- |
| `mobula cp` from a pipe | 165 |
| `head -1`, directly afterwards | 0.23 |
| `grep -c` over `$MOBULA_INPUT_FILE`: until the task starts; the job. Over cached bytes grep needs 51 | 0.09; 86 |
| `--split 256MiB` with `grep -c` | 14 |
| `tail -n 1` of the cached file, all of which is verified | 6.6 |

### Larger outputs and reduce phases

`mobula bench job --write-rate 0 --costs --reduce` over 200,000 inputs on the Local layout, one run each; the host took CPU time away. `--output-size` adds an awk process to each task.

| Output | Reducers | Until 99% of the maps, s | The rest, with the reduce, s |
| --- | --- | --- | --- |
| Inline | 1; 64 | 2.2; 2.6 | 0.3; 0.4 |
| 1 KB | 1; 64 | 6.8; 7.2 | 1.1; 0.6 |
| 100 KB, over 50,000 inputs, three runs; 10 GB of copies on one disk | 1 | 6.6 to 7.5 | 7.9 to 8.5 |

Each of those outputs has one line. A shuffle costs the metadata nodes about 20 µs for each pair of an output and a reducer for which it has lines.
Without programs (`BenchmarkJobWithoutPrograms`, 60 nodes), a task costs all nodes 89 µs with an inline output, 177 µs with 1 KB and 248 µs with 10 KB.
Outputs of up to 64 KiB share their calls and fsyncs, about 0.1 of each for a task, and go only to the node's [partners](../docs/sizing.md).

### Images

`dev up --storage-nodes 1` without root, on 4 cores of a machine that ran much other work. Each figure is a median with its range. The image is conda's R over a Debian base, 1.6 GB in 21,490 entries.

| Measurement | In the image | Baseline |
| --- | --- | --- |
| The first job, 3 alternating runs | 7.1 s (5.9 to 7.4) | `tar --zstd -x` of the same files: 7.4 s (6.6 to 9.6) |
| A later job's duration less its one task's, 12 runs of `zcat \| wc -l` | 71 ms (66 to 117) | On `host`: 76 ms (59 to 100) |
| The same for `Rscript -e 1` | 93 ms (69 to 172) | |
| The same for `import pandas`, in a 0.6 GB image | 115 ms (72 to 175) | |
| The cluster's CPU time for 10,000 tasks of `zcat \| grep -c` in the Debian base, 9 alternating runs | 4.4 s (3.5 to 5.2) | On `host`: 4.2 s (3.4 to 4.5) |

**The main job is about 30% slower in the Debian base than on `host`.** On all 32 cores, `bench job --inputs 100000 --write-rate 0` takes 1.75 to 2.03 s against 1.37 to 1.53 s, in four alternating runs. The cause has not been profiled.

## Objects on the Local layout

Times are in ms, over runs of 2 to 8 s.

### Latency

Three runs each, alternating with version 1, p50 / p99. The limit for a PUT of a new key is 20 ms and one fsync.

| `mobula bench` | Version 2 | Version 1 |
| --- | --- | --- |
| `write --size 4096 --rate 1000` | 23.5 / 25.5 | 23.8 / 25.8 |
| `write --size 4096 --rate 15000` | 33.5 / 41 to 42 | 35.3 / 52 to 187 |
| `read --rate 1000` | 1.6 / 2.6 | 1.6 / 2.7 |

Above 800 writes a second, a gateway [batches](../docs/architecture.md#batches-of-small-copies) its copies, which adds up to 9 ms.

### Each operation

`mobula bench operations --keys 50000` sends one request at a time. Except for the GET after a PUT, the figures from here to the end of this section are from version 1.

| Request | p50 | Request | p50 |
| --- | --- | --- | --- |
| HEAD | 0.8 | PUT, 1 MB | 27 |
| GET, 4 KB | 1.2 | PUT, 100 MB | 271 |
| GET, 4 KB of a 100 MB object | 1.7 | Multipart upload, 100 MB | 283 |
| GET directly after the key's PUT, in its site; in the other | 2.0; 13 | GET, 100 MB | 143 |
| DELETE | 22 | LIST, 1,000 keys | 3.9 |
| DeleteObjects, 1,000 keys | 40 | LIST, 1,000 common prefixes | 6.6 |

- With `--shards 16 --keys 1000000` (one run), 1,000 keys take 4.7 ms and 1,000 common prefixes 15.8 ms.
- 128 writers of one key complete 4,600 PUTs a second, at a p50 of 26 ms.
- A gateway's first writes open its connections, and take up to 112 ms.
- `mobula cp -r` of 100,000 files of 4 KB takes 6.7 s up. Down takes 13.3 s with an fsync for each file, and 7.5 s to tmpfs.

### Writes beside other work

`mobula bench write --size 4096`; the range of the p99 is in parentheses.

| PUT/s | Beside | p50 | p99 |
| --- | --- | --- | --- |
| 1,500 | nothing | 25 | 30 (28 to 41) |
| 1,500 | `bench transfer`, which uploads at 790 MB/s | 43 | 59 (52 to 87) |
| 1,500 | `--job-rate 10`: ten snapshots a second of the hot directory | 37 | 77 (74 to 104) |
| 5,000 | nothing | 29 | 44 (44 to 70) |
| 5,000 | `--delete-after 1s`: deletes and garbage collection | 30 | 44 (41 to 63) |

### Past capacity

The whole cluster runs on four cores (`taskset -c 0-3 mobula dev up`), with `bench write --size 4096 --no-retries`.
The excess got 503 `SlowDown` at once; version 3 lets it wait for 1 s first. No run had an election.

| Offered PUT/s | Confirmed PUT/s | p50 / p99 | p50 of a 503 |
| --- | --- | --- | --- |
| 8,000 | 7,500 (6,700 to 8,000) | 233 / 600 | 28 to 121 |
| 16,000 | 6,500 (4,200 to 7,600) | 343 / 1,104 | 71 to 106 |

With version 2, latency was normal 2 s after the end of 7 s at 30,000 PUTs a second, in two runs on a contended host.

## Real machines

These are VMs on shared hosts, 20 ms apart between sites and 2 ms within one, with 16 shards. Their traffic passes through a
tunnel that uses their own cores, and their speed varies by up to a factor of two. Each figure is one short run unless noted.

### Six servers

Three four-core servers with all roles in each data site, a two-core witness, and separate clients. Times are in ms.

| `mobula bench` | Measure | Result | Target |
| --- | --- | --- | --- |
| `write --size 4096` at 15,000/s for 8 s, three runs | p50 / p99 | 47 / 87, 45 / 143, 59 / 158 | |
| Version 1, alternating with those | p50 / p99 | 105 / 710, 1,288 / 6,681, 86 / 280 | |
| At 15,000/s for 5 minutes, `--delete-after 30s` | p50 / p99 of each half minute, for four minutes without an error | from 50 / 119 to 123 / 461 | 35 / 80 |
| | The fifth minute | 5,000/s confirmed; 9,953 PUTs failed with `SlowDown` | no error |
| At 15,000/s, a server with all its roles is killed; paused for 5 s, twice | Longest stall, no failed request | 2,228; 2,734 and 2,199 | 2,000 |
| A process that only stores is killed; paused | Longest stall, no failed request | 210; 309 | 300 |
| `read --operation list` | p50 of 1,000 keys | 13.5 | 13 |
| `busy-node --rate 200`, 300 tasks on one pair of nodes, four runs | p99 of GET, idle; busy | 8 to 12; 14 to 20 | within 1.5 times |
| | p99 of PUT, idle; busy | 31 to 36; 40 to 50 | |
| Version 1, alternating with those | p99 of GET; PUT, busy | 16 to 22; 44 to 57 | |
| One of the two is killed | Until its 152 tasks run again, two runs | 3,160 and about 2,700 | 3,000 |
| `large-job --inputs 24 --max-size 268435456` | The job on 24 cores, with no remote input, three runs | 1,135, 569, 602 | 85% of the next rate for each core; it is 45% |
| | `xargs -P4` over cached files on one four-core machine | 1,610 | |
| Version 1: `read --rate 200`, the other site's servers killed | Longest stall, no failed request | 463 | 5,000 |
| Version 1: `transfer`, 2 GB | MB/s up; down | 134; 215 | 80% of a link that carries 116 to 134 |

**Six such servers miss the write targets, and 15,000 writes a second are at their limit.** Once one of them falls behind, the confirmed rate can drop to a third and stay there while the load lasts. That happened
in the five-minute run, and after one of the two pauses, when the resumed server stalled writes for 9.5 s. No confirmed write was lost. With one input for each core, the largest input sets the large-input job's time.

On 24 such servers and an eight-core witness, with eight clients and `--no-retries`; three alternating runs, p50 / p99:

| Offered PUT/s | Version 2 | Version 1 |
| --- | --- | --- |
| 45,000 | 59 / 139, 60 / 199, 73 / 282 | 108 / 368, 122 / 526, 186 / 1,114 |
| 60,000; the target is a p99 of 100 | 105 / 488, 100 / 318, 103 / 415; up to 873 refused | 336 / 1,966, 264 / 1,228, 225 / 762; 21,000 to 118,000 refused |

### 300 storage nodes

One-core storage nodes; in each data site four metadata hosts, four gateways and a scheduler; two witnesses; all with four cores. Four clients send 15,000 writes
a second beside each job, and the p99 covers all of them for the job's duration. Without a job it was 61 to 82 ms. No write failed. All figures are from one set of machines, whose hypervisor took up to 17%
of a metadata host's time. Noisier sets have had a p99 above 100 ms without a job. [The journal](medium-layout.md) has all runs.

| Workload | Job, s | Write p99, ms | Target |
| --- | --- | --- | --- |
| The main job; the first run is a new cluster's first job | 1.69, 1.67, 1.58 | 69, 77, 79 | 2.7 s and 80 ms |
| Again, ten minutes later | 1.86, 1.47, 1.65 | 82, 73, 70 | |
| Alternating with version 1, both clusters running on these machines | 2.43, 2.21, 2.57 | 113, 113, 160 | |
| Version 1 in those turns; 20,711 writes were not sent | 7.8, 6.5, 8.8 | 3,764, 953, 5,780 | |
| A million inputs | 6.1 | 76 | 100 ms and no election; there was none |
| The same with each metadata process on three cores | 11.1, 8.5 | 92, 76 | |
| `gzip -cdf \| awk` † | 1.74 | 91 | |
| With a reduce † | 2.40 | 75 | |
| Outputs of 1 KB † | 2.92 | 145 | |
| A metadata host with two leaders, the job's scheduler and a storage node killed together † | 3.62 | 763; longest write 986 | |

† An earlier build and cluster on these machines, on which the main job took 1.6 to 2.1 s with a p99 of 87 to 103 ms. **The p99 thus has no margin.**

| Other measures | Result | Target |
| --- | --- | --- |
| CPU for one write, tunnels included: storage; metadata; gateway † | 1.12; 0.81; 0.96 ms | 1.2; **0.6** |
| A storage node with 16,828 copies is lost and removed | Healthy 6 s later; the p99 of each second rose from 62 to at most 87 ms | 1.5 times |
| One site is cut off for 15 s, at 1,000 writes a second | No write is [confirmed during a cut](../docs/guarantees.md#availability): gateways answer 503. The benchmark's client retries for 20 s, so none of its calls fails. Latency is normal 2 s after the end; no repair backlog afterwards | |
| `long-tasks --users 400 --tasks 7 --duration 10s` | 2,573 of 2,800 tasks at once. For half a minute afterwards, every other second had a write p99 of 155 to 274 ms; the cause is unknown | |

### 1,000 machines

Neither this version nor version 2 has run at that size. On 974 storage nodes, version 1 ran 7,990 tasks of 400 users at once, and its main job stalled
the writes for seconds; see [the journal](full-layout.md).

## Scale

Each figure is from one run of version 1 on a 32-vCPU AMD EPYC guest, with data on tmpfs, while other work kept the load average at 80 to 350.
Latencies are therefore pessimistic for CPU and optimistic for disks.

### Node count

One process for each node, with 16 shards. CPU and memory are read from `/proc` over 15 s. The link emulator cannot hold this many
connections, so the sites have no delay between them.

    GOMAXPROCS=4 mobula dev up --dir DIR --storage-nodes 500 --shards 16 --node-arg=--no-tasks --node-arg=--proxy=

| With 1,000 storage nodes | Result |
| --- | --- |
| From the first process until all have joined and are ready | 7.3 s |
| Idle storage node | 0.26% of a core, 42 MB, 54 open files |
| Idle gateway | 1.6%, 130 MB, 1,019 open files |
| Idle metadata node | 14%, 200 MB; 28%, 300 MB if it receives its site's heartbeats |
| `admin status` | 0.12 s |
| A storage node killed at 3,000 writes a second, `--repair-delay 20s` | No failed write. All 16 shards had restored its copies 25 s after the kill. It held only about 200. |

The metadata nodes of that run had not yet opened their 1,000 connections for deletions.
With tasks enabled and 400 nodes, an idle storage node used 0.27% and 41 MB, without its sandbox processes.
A wakeup costs about twice as much on a one-core VM as here.

`go test -run - -bench Join ./internal/cluster` runs one site's 600 members in one process, 20 ms from the other sites. They
joined in 1.6 s. The last of them learned of a killed storage node after 4.3 s, and of a killed control replica after 3.0 s.

### Data size

One shard's share of 300 million objects: 19 million records with 70-byte keys, and their copy index over 1,200 nodes. Five replicas
run in one process, 20 ms apart, each with an eleventh of a 2 GiB cache. The times are those of the metadata client, without
HTTP and object bytes, in an open loop. One PUT in five overwrites a random key. 1,000 a second is the shard's share of the write load.

    CGO_ENABLED=0 go test ./test/scale -run - -bench Shard -benchtime 1x -timeout 1h -records 19000000 -cache-bytes 195000000

| Measure | Result |
| --- | --- |
| Disk | 3.3 GB, or 175 bytes a record; 9.4 GB before compression |
| Write amplification of the load | 4.9 |
| Live heap of a replica, its cache included | 214 MB |
| PUT p50 / p99 at 1,000 a second | 22 / 36 ms |
| PUT at 4,000 a second | 27 / 42 ms |
| GET of a random key at 1,000 a second | 1.0 / 4.1 ms |
| LIST of 1,000 keys | 5.1 / 11 ms |
| Job start: the pin and the first page of inputs | 29 / 36 ms |
| Reading one node's 31,745 copies, as a repair does | 1.2 s |
| Draining the deletion queue | 70,000 copies a second. Scanning it when empty takes 24 to 111 ms after up to 590,000 deletions. |
| Graceful restart of a replica, until it is current | 0.3 s |
| Rebuild of a replica from an empty disk, under 1,000 PUTs a second | 44 s and no election, with a quarter of that cache. PUTs from the other site took 44 / 66 ms meanwhile. |
| The scan of the hourly state hash | 32 s of one core |

`-bench Backup` saves that shard and restores it after the loss of all five disks. One run, on tmpfs and an overloaded machine, so the times are upper bounds:

| Measure | Result |
| --- | --- |
| Backup | 2.2 GB in 6.4 min. PUTs at 1,000 a second took 36 / 799 ms meanwhile, and 31 / 175 ms before. |
| Restore, until reads succeed | 3.7 min |
| Then, until the other site has a replica and writes succeed | 3.6 min |
| Live heap of all nodes together | 233 MB before, and at most 366 MB |

While the leader's site has one working replica, a PUT from the other site takes two round trips. A host rebuilds four replicas
at a time, so its 11 would take about three minutes (extrapolated).

`go test -run - -bench Million ./internal/blob` stores a million small copies in one storage node. It then opens in 0.9 s,
its index takes 35 bytes a copy, and it deletes and compacts 350,000 copies a second.

## Version 4 beside version 3, on one machine

The tables of version 4's performance page, with the targets of that time. The results are version 4's. The first is from `scripts/bench-five-commands`, three alternating runs.

| Command | Inputs | Seconds | Write p99, ms | Version 3: seconds; p99 | Against the baseline | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `filter` | 200,000 | **3.02, 2.10**, 1.83 | **94, 58, 54** | 6.69, 4.37, 5.04; 124 to 443 | | 2.0 s; 50 ms |
| `python` | 200,000 | 20.1, 13.9, 8.9 | 102, 69, 35 | | **63, 81**, 105 times its rate, from 1,000 inputs; **0.18, 0.25**, 0.35 of the rate of 32 looping processes | 100; a third |
| `bash` | 15,000 | 8.16, 5.39, 10.96 | 132, 43, 86 | 20.7, 18.7, 19.3; 80 to 112 | **0.63**, 0.48, **0.86** of its time | 0.6 |
| `files` | 30,000 | 1.37, 1.10, 1.22 | 100, 72, 99 | 24.4, 21.3, 23.8 | 1.30, 1.33, 1.33 times the same bytes on stdout | 1.5 |
| `scan`, right after the upload | 320 | 0.96, 1.46, 1.14 | 44, 69, 47 | 5.18, 6.28, 5.72; 656 to 993 | **2.8, 1.8, 2.0** times its rate | 4 |
| `scan` again | 320 | 0.62, 1.03, 0.67 | 71, 106, 59 | 4.61, 5.60, 5.10; 61 to 78 | 4.3, **2.5, 3.4** | 4 |
| `scan-awk` | 320 | 4.22, 4.51, 4.29 | 75, 69, 94 | 7.40, 7.57, 7.47; 64 to 98 | **0.83, 0.67, 0.81** | 1.5 |

The host was contended: it withheld 694, 330 and 245 CPU seconds in these runs, and 368 to 1,206 in version 3's. Version 3's outputs of `files` were not verified on stdout, where it adds no newlines.
On a quiet host with a fast disk, a slightly earlier build ran `filter` in 1.70 to 1.85 s with a p99 of 42 to 49 ms, five times. [A disk that the upload has saturated](../journal/writes-beside-jobs.md#the-slow-disk) can still stall writes for up to 0.4 s.

| Measure | Method | Result | Version 3 | Target |
| --- | --- | --- | --- | --- |
| PUT of 4 KB, a fifth of them overwrites: p50; p99, ms | `bench write --size 4096 --rate 1000` | 24.2, 24.1, **26.1**; 27, 27, **33** | 25.6 to 53.6; 55 to 129 | 25; 30 |
| GET: p50; p99, ms | `bench read --rate 1000` | 2.0, 1.2, 1.9; 2.5 to 3.6 | 1.7 to 4.8; 3.1 to 26 | p50 of 2 |
| CPU of all nodes for a new key of 4 KB, µs | `bench write --size 4096 --rate 0 --concurrency 2048 --costs` | **502, 472, 447** | 605, 464, 463 | 0.6 times |
| For an overwrite | With `--overwrite-fraction 0.9` | **539, 510, 519** | 725, 686, 708 | 0.4 times |
| For a batched deletion and its collection | The difference with `--delete-after 2s` | 81, 89, 114 | 128, 228, 207 | 0.5 times |
| CPU seconds for a GB of `mobula cp`, up; down | `scripts/bench-transfers`, medians of three | **10.1; 3.8** | 11.5; 4.6 | 0.6; 0.5 times |
| One upload, MB/s | `bench transfer`, median of three | **543** | 521 | 750 |
| `sync` of 100,000 unchanged files, s | Alternating with `rclone sync --checksum`, which took 3.63, 3.51, 3.00 | 0.92, 1.09, **3.06** | | Half |

## Version 4 on many machines

476 one-core storage nodes; in each data site four metadata hosts, four gateways, a scheduler and two clients; two witnesses; all of those with four cores. There are 16 shards.
`scripts/bench-many-nodes` runs the jobs beside 15,000 writes a second. No write failed.

Their traffic passes through tunnels that use their own cores, and the host took up to half of a server's time. The write p99 without a job was 147 ms.
The limit is the storage nodes' CPU time, spread evenly, plus 0.14 s of round trips. [The journal](where-the-time-goes.md) shows where the rest goes, and how to measure that.

| Job | Seconds | Write p99, ms | Limit, s | Target, s |
| --- | --- | --- | --- | --- |
| `filter`, 200,000 inputs | **1.32, 1.09, 1.24** | 130, 137, 167 | 0.26 | 1.0 |
| Version 3, alternating with it | 2.17, 1.67, 2.16 | 401, 153, 153 | | |
| `bash` | 3.29, 2.61, 2.71 | 109, 223, 157 | 2.1 | About 4.5 |
| `python`, after a first job of 4.8 s in a new image | **1.53, 1.65, 2.40** | 187, 94, 103 | 0.94 | About 1.2 |
| `files` | **3.37, 3.42, 3.39** | 107, 141, 114 | 0.46 | About 1 |
| `scan`, 1,864 inputs | 0.58, 0.50, 0.49 | 110, 141, 160 | 0.25 | About 0.8 |
| `filter`, a million inputs | **5.0** | 164 | 0.43 | 4 |
| `filter` while a metadata host, the scheduler and 10 storage nodes are killed | **3.5** | 919; longest **1,327** | | 2.5 |

Short jobs are limited by their share of the busiest metadata host, which `--min-job-cpu-percent` sets, and next by the scheduler's 11 µs for a task. Storage nodes are 84% idle during `filter`.

| Other measures | Result | Target |
| --- | --- | --- |
| The first job in an image of 1.14 GB, over 5,000 inputs, without writes | **24.8 s** | Twice the 7.6 s of one local unpacking |
| Later jobs in it; on `host` | **1.33, 0.94**, 0.72 s; 0.54, 0.61, 0.76 s | 50 ms more |
| `job cat` of 200,000 outputs of 4 KB | **20.8, 8.9, 10.4 s** | About 5.7 s, which is 80% of such a link |
| Write p99 after all storage nodes are killed and started | Up to **824 ms** for 8 s, then 105 to 137; 168 to 272 before | 1.5 times after 5 s |
| The last of 400 small jobs beside `filter`, on [an earlier build](large-layout.md#the-second-run) | 3.1 s | 5 s |

## Version 4's sustained and peak writes

`bench write --size 4096` on four-core servers with all roles, and 16 shards. The runs of ten minutes add `--delete-after 30s`, which deletes 90% of the keys.
The host took 0 to 59% of a real server's time. [The journal](write-limits.md) has the details.

| Servers | Offered PUTs a second | Confirmed | p50 / p99, ms | Version 3 | Target p99, ms |
| --- | --- | --- | --- | --- | --- |
| Six machines and a witness of two cores; three clusters | 15,000 for ten minutes | 14,991 to 14,999; none refused, 4,150 unsent in one run | 60 / **390**, 61 / **626**, 65 / **228** | 13,326 at 269 / 7,545; one run | 80 |
| 24 machines, without retries | 60,000 for 15 s | 96 to 98% | 129 / **564**, 143 / **620**, 187 / **1,533** | 135 to 144 / 581 to 986 | 100 |
| | 90,000 | 65,000 | 321 / 1,696 | | |

The memory of the six machines [levels off](sustained-writes.md#its-memory-is-bounded) below 2 GB. They are three quarters busy, and in [earlier runs](lagging-replicas.md) the rate halved for minutes once the host took 40% of one, or the witness fell behind. Give the witness four cores at this rate.

| Version 4 | Method | Result | Target |
| --- | --- | --- | --- |
| 400 users submit 10 inputs each: the last job's end, at 16 shards | `bench job-burst`, without other load | 3.3, 3.7, 3.5 s | 5 s |
| At 128 shards | | **8.3, 7.4, 5.5 s** | 5 s |
| The p99 of GETs meanwhile, from 3 to 5 ms | At 16 shards; at 128 | **38 to 45; 223 to 342 ms** | Twice |
