# The CPU weight of tasks

## Problem

Tasks had the minimum weight, so that requests never wait for them. On busy cores they got 0.2%, and jobs nearly stopped (E19). A starved runner that waited for the kernel's mount lock also held up every mount of the machine (E20).

## Measurements

A quiet 32-vCPU guest with cgroup v1, beside 1,500 writes a second. `cpu.shares` of the tasks' cgroups was switched between the jobs of one cluster; a node has 1,024. Cells are the job's seconds and the writes' p99 in ms.
Rows are from different guests, so only the cells of one row compare.

| | 2 | 102 | 256 | 1,024 |
| --- | --- | --- | --- | --- |
| `scan-awk` | 3.65: 44, 4.05: 44 | | 3.71: 43 | 3.16: 51 |
| `scan-awk` without mounts | 2.75: 39, 2.78: 42 | | | 2.59: 50, 2.61: 54 |
| `scan-awk`, unmounts by the node | 3.20: 43, 3.09: 45 | 3.36: 51, 3.21: 46 | 3.25: 51, 3.12: 45 | |
| `bash`, 19,200 inputs | 6.84: 40, 6.69: 37 | 6.26: 34, 7.07: 38 | 6.19: 34, 7.06: 37 | |
| `python`, 19,200 inputs | 1.57: 39, 1.65: 39 | | 1.47: 39, 1.46: 38 | |
| `python`, 45,000 inputs | 3.12: 42, 2.73: 38, 2.77: 38 | 2.68: 37, 2.71: 37, 2.67: 39 | | |
| `busy-node`, 300 tasks: p99 of GET; PUT. Idle, 2.7 to 3.4; 26 to 30 | 6.8; 34, 5.9; 33, 5.4; 31 | 7.0; 34, 5.5; 32, 5.5; 30 | | |
| `busy-node --cpu 0.1`, which fills the machine: p99 of GET; PUT | 13.9; 52, 11.7; 55 | | 17.3; 56, 15.2; 58 | |

On two cores with four busy loops, 100 `md5sum` tasks over 1.1 MB had 0, 0 and 0 results after 8 s with a weight of 2, and 50 to 86 in seven runs with 102.
In four of those, which ran alone, the longest read of `mountinfo` by another process took 5 to 14 ms. Beside the old build, whose tasks share that lock, it took 9, 43 and 1,468 ms.
The medians of `busy-node` stay within 1.2 times of idle with either weight, and the p99 of its reads at about twice.

## Choice

102, which is `CPUWeight=10`. The full weight costs the writes a quarter of their p99, and 256 shows in the reads of a saturated machine. A tenth is fifty times the old share, and shortens a lock holder's wait for a core as much.
It is a bound on starvation, and gains at most a few percent on a quiet machine. Without cgroups, the launcher's automatic scheduler group has nice 10, which is the same weight.

| Rejected | Why |
| --- | --- |
| Weight 1,024 with `SCHED_IDLE` inside the cgroup, so that a waking thread takes a task's core for idle | The p99 stays at 43 to 48, but awk took 3.17 and 3.25 s against 2.59 and 2.61, with 6 to 11% of the cores idle. Tasks also take one another's cores for idle (reasoned) |
| Raising the weight only when a node sees starvation | Not built. It would not shorten the first wait for a lock |

## What remains

The weight was measured with cgroup v1 only. For v2 it was checked by reading: a weight counts among siblings, from 1 to 10,000 with a default of 100, and the tasks' cgroup, or `mobula-tasks.service`, has 10 beside each node's.
A runner still mounts and unmounts an input at that weight: [input-mounts.md](input-mounts.md) has the design that avoided it.
Without cgroups and without automatic groups, only a thread's own policy counts. Nice 19 in place of `SCHED_IDLE` would give 300 tasks four times the weight of a node's thread, so they keep `SCHED_IDLE`.
The child process that checks a compressed input has it too, inside its node's own cgroup. It yields to that node alone.
