# What a scan and a worker cost on the storage nodes

## Problem

On 32 cores beside 1,500 writes a second, `scan` with grep had 1.7 to 2.4 times the rate of `xargs` (target 4), with awk 0.8 (target 1.5), and `python` 80 to 92 (target 100).

## Method

`bench job --costs` on a quiet 32-vCPU AMD EPYC guest, with 320 inputs for the scans. A temporary build logged when each attempt was admitted, had its input and its sandbox, and ended, and `/proc/stat` was sampled every 20 ms.
Variants were switched between the jobs of one cluster. Profiles, also of uninterruptible waits, are from five cores of a loaded machine.

## Limits, and where the time went

The writes take about 8 cores. A job needs 50 ms until its first task and 55 ms after its last. The limit is that plus the necessary CPU time on 24 cores.
Times are from the third of the runs below, before and after the changes.

| | Necessary CPU, s | Limit, s | Job, s | Half; 90%; all tasks ended, s | CPU of programs; runners, s | Idle in the middle half of the job |
| --- | --- | --- | --- | --- | --- | --- |
| grep, cached: before | 8.5 to decode, search and verify | 0.46 | 1.03 | 0.72; 0.92; 1.03 | 0; 10.8 | 23% |
| After | | | 0.63 | 0.43; 0.54; 0.60 | 0; 9.0 | 4% |
| awk: before | 41 in gawk, 8 to decode and verify | 2.15 | 3.36 | 2.28; 2.86; 3.30 | 41.0; 15.0 | 6% |
| After | | | 3.53 | 2.26; 3.03; 3.48 | 40.3; 14.5 | 11% |
| `python`, 60,000 inputs: before | At most 42, which 32 looping processes occupy | 1.9 | 4.31 | 2.63; 3.96; 4.28 | 48.0; 20.7 | 6% |
| After | | | 4.01 | 2.41; 3.65; 4.00 | 43.6; 19.0 | 8% |

## Changes

| Finding | Change | By itself |
| --- | --- | --- |
| A task with an input on disk removed two directories, and ext4 with `discard` and no journal waits for the disk each time. It also unmounted an overlay, which waits for two RCU grace periods | The directories stay. A stream without processes opens its input without a mount | Cached grep 0.91 to 1.47 s became 0.72 to 0.85, from the disk 1.50 became 1.00 and 1.17; two clusters each. The two halves were not timed apart |
| The largest inputs come first. One of over 50 ms ended the pacing, so 108 to 150 sandboxes were built, and a task waited up to 130 ms for one on average | A job counts as short for its first second on a node | 66 to 69 sandboxes. With the next row, 0.72 to 0.85 s became 0.57 to 0.69, on another guest |
| The benchmark's compressor ends each BGZF block with an empty block of fixed codes, whose tables were built | Such a block is skipped | A tenth of the decoder's profile for those files. Files from `bgzip` have only one |
| The runner called `wait4`, which takes a lock of the whole kernel, for each chunk of a stream | Only after SIGCHLD | A third of the runner's profile on the loaded machine. On the quiet one, awk's runners took 14.5 to 14.7 s in the three pairs below, and 15.0 to 18.0 before. Other runs with the change had 15.0 to 16.9, so that gain is uncertain |
| 66 workers evicted one another from the caches | Five for four cores, not eight | On one cluster 4.63 became 4.27 s, and on another 4.32 became 4.01. Without writes 2.70 and 2.68 s. The workers' CPU time fell by 9 to 17% |

Three alternating runs on new clusters, of 3942072b and of main with these changes. Main also had that hour's other changes, among them some to commits. Every answer was verified.
The vCPUs waited 169, 40 and 7 s for the host in the first column's runs, and 100, 42 and 22 s in the second's, which were longer.

| Seconds | Before | After | Write p99 before; after, ms | `xargs -P32`, one run |
| --- | --- | --- | --- | --- |
| grep, from the disk | 2.00, 1.51, 1.47 | 1.38, 1.15, 1.12 | 52 to 60; 47 to 59 | 2.36 |
| grep, cached, twice each | 1.42, 1.07; 1.16, 1.11; 1.02, 1.03 | 0.66, 0.69; 0.62, 0.57; 0.63, 0.63. Later once 0.80 | 40 to 64; 45 to 59 | 2.22 |
| awk | 3.89, 3.33, 3.36 | **4.49, 3.93, 3.53**. Later once 3.76 | 39 to 69; 40 to 53 | 3.07 |
| `python`, 60,000 inputs | 5.54, 4.28, 4.31 | 4.27, 3.88, 4.01 | 40 to 56; 42 to 47 | 5.11 for 1,000; the loops 1.32 |

**awk was 5 to 18% slower in all three pairs, with less CPU time in the tasks, and the cause is not established.** Half of its tasks end at the same time as before, and then more cores are idle.
With only the first and the fourth change it was 2% slower in two pairs. On five cores without writes the builds did not differ beyond the noise.

## What failed

| Variant | Result |
| --- | --- |
| `vmsplice` from a ring of pages, in place of `write` | gawk saves 2.4 s and the runner nothing, since the cost is the transfer of cache lines between cores. 3.99 and 3.45 s against 4.03 and 3.33. It would also need a stop at each `splice` and `tee`, which keep the pages |
| The runner and its programs on one core, with `POLLOUT` in place of the sleeps | On one core by itself it saves 5% with awk, and 30% with `sed \| tr \| wc`. In the job, 7.7 and 5.5 s: tasks of minimum weight starve where they cannot move |
| A pipe of 1 MiB | 3.85 s against 3.93, one run |
| 6 launch slots for each node, not 11 | awk 4.43 and 3.50 s against 4.03 and 3.33 |
| 30 workers; batches of 50 ms | 4.09 and 4.04 s against 4.27, one run each, with less time withheld by the host |
| A weight of 64 for the tasks' cgroup, not 2 | awk 3.70 s against 3.93, `python` 3.96 against 3.88 |
| A weight of 1,024 | awk 3.36 s against 3.95, and `python` with 100,000 inputs 5.7 against 6.8, one run each. The writes' p99 beside the latter rose from 40 to 51 ms, so it was not adopted |

The locale is not the cause of awk's time, and neither is the tracing: tasks have `LC_ALL=C`, and gawk alone takes as long over a local file, about 100 ms for 20 MB.

## What stands in the way

- **grep, cached,** is at 1.2 to 1.5 times its limit, and 3.2 to 3.9 times the rate of `xargs`. A sixth of the job is its fixed delays, and two thirds of the runner is the decoder's inner loop.
- **grep from the disk** leaves a third of the cores idle. A task waits 140 to 180 ms for its input and runs for 35. The [small steps](writes-beside-jobs.md) that protect the writes' syncs read about 1.5 GB/s.
- **awk** cannot reach its target beside the writes: the limit of 2.15 s is 1.43 times the rate of `xargs`, which has all 32 cores. The pipe and its wake-ups cost the runners 6 s more.
  In the job's last third, 20 to 50% of the cores are idle while tasks remain. The suspect is the kernel's lock of all mounts, for which runners of minimum weight queue twice a task: grep lost the same idle time with its mount, and a weight of 1,024 removes it.
  That is untested. The test would be a build that mounts no input; the fix, a mount that outlasts the task.
- **`python`** had 77 times the rate of `xargs` and 0.33 of the loops' in this short job, and was not run with 200,000 inputs. The runner's 290 µs a task are spread out: the input's file 20%, its decoding for the check 16%, the exchange with the worker 16%,
  the output's file and directory and the input's link about 20%, and the limits 10%. Each is a promise of [workers](workers.md), and none is over 5% of the job.

## Later findings

**awk's idle cores** were the unmount, but not the lock of all mounts: see [input-mounts.md](input-mounts.md).

**`bash`.** The scratch probe after each task was 6% of the machine ([node-health.md](node-health.md)). On a quiet 32-vCPU guest beside the writes, 9,600 inputs in four rounds on one cluster took 3.26, 3.51, 3.99 and 3.93 s with it, and 3.13, 3.34, 3.15 and 3.36 s without.
With the probe, later rounds were slower. The writes' p99 was 34 to 38 ms in both. `xargs` took 7.03 s, so the share is 0.45 to 0.48, where it was 0.46 to 0.57, and the target of 0.3 is missed.
No core is idle. Before the change bash's forks and exits in the kernel had 26% of the machine, the nodes and the load generator 30%, and the runner 24%, in which no other item exceeds a quarter. [real-bash.md](real-bash.md) has the one idea that is left.

**The first scan after an upload** reads the disk, since an upload bypasses the page cache. Inputs that were evicted on purpose, in one or two jobs each on two guests:

| Reads of a node | Job, s | Wait for the input; run, ms a task | Write p99, ms |
| --- | --- | --- | --- |
| Cached | 0.58, 0.62 | 1; 74 | 52, 66 |
| **Two readers, steps of 128 KiB** | 1.10, 1.10 | 160; 25 | 46, 53 |
| Steps of 512 KiB | 0.97 | 123; 30 | 104 |
| Six readers | 0.95 | 101; 52 | 88 |
| Readahead | 0.72 | 65; 41 | 242 |

Verification is 2 ms of a task in all of them. The disk is the limit: four times the rate of `xargs` would need about 4.5 GB/s, and with full queues it gives about 3.5, at five times the writes' p99. So the steps stay.
On a new guest the very first job took 3.5 and 4.0 s, with four times the kernel time and the cores half idle. The suspects are memory that the guest has never touched, and the [slow disk](writes-beside-jobs.md#the-slow-disk) after the upload; they were not told apart.
Keeping uploads in the page cache was not built. Each copy would pay for it, and it helps only while the data is new and fits in memory.

**Other programs,** 48 inputs of 5 to 6 MB through the CLI on eight cores of a loaded machine, without writes. Cells are three jobs in order, in ms, and differences of a tenth are noise. The build had the node's unmount.

| | Version 4 | Now | `xargs -P8` |
| --- | --- | --- | --- |
| `samtools view -c` | 847, 694, 537 | 950, 751, 540 | 375 |
| `bcftools view -i \| wc -l` | 2,826, 3,030, 2,399 | 3,220, 3,168, 2,761 | 2,192 |
| `zcat \| cut \| sort \| uniq -c` | 784, 795, 746 | 886, 880, 782 | 2,051 |
| Python's `gzip` | 1,896, 1,737, 1,750 | 2,102, 1,952, 1,873 | 1,371 |

The new build is up to 15% slower in this pair, and was slower in most cells of three more under a rising load. Run at the same time on four cores each, with the cores then swapped, the builds did not differ for samtools or `cut`. No quiet machine was tried. The first read of a copy by such a program pays for its check: 24 to 30 ms of CPU time, of which 7 start the child process.
The 4 ms that [the linker's stops](bugs/n804-unobserved-reads.md) add to a start of samtools fall only on that read too. They stay, since a filter cannot tell the linker's mappings from those of an input.
