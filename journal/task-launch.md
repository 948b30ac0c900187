# Launching a task

## Problem

The main job is 200,000 pipelines of a few milliseconds each, so launch cost is the job's cost. Earlier measurements put
fresh namespaces at 15 to 20 ms of CPU a task with 16 workers, a clone with a new user namespace from a 1 GiB Go heap at 63 ms,
and a cgroup attach at up to 17 ms. None of those can happen for each task, or in the node's process.

## Design

A small launcher clones one runner for each sandbox. The runner is PID 1, and applies the cgroup, seccomp filter, priorities and
resource limits to its own main thread once. Tasks inherit them. A task then costs one message each way, one tmpfs file,
three pipes, a clone for each stage, and a check that nothing was left behind. `wait4` returning `ECHILD` proves that no process is left.

## What each choice gains

`BenchmarkTasks/zcat_grep/cgroups`, 6,000 tasks, 32 workers on 32 vCPUs, three interleaved rounds on an otherwise quiet machine. Each row
changes one thing from the first. Cells are median microseconds a task. The variants were temporary edits of a few lines, and are not kept.

| Variant | Wall | Node CPU | Runner CPU | Programs' CPU |
| --- | --- | --- | --- | --- |
| As shipped | 141 | 133 | 410 | 3,182 |
| Always bash | 314 | 158 | 372 | 7,957 |
| Direct, but run the `zcat` wrapper script | 186 | 142 | 390 | 4,545 |
| Small inputs as files on ext4, written by the node | 155 | 295 | 358 | 3,220 |
| `syscall.ForkExec` in place of the assembly `clone` | 150 | 135 | 525 | 3,193 |
| Assembly `clone` with `CLONE_VFORK` | 136 | 124 | 425 | 3,018 |
| Go's monitor thread at its usual rate, first watchdog check at 25 ms (commit 51bd6c5) | 148 | 131 | 467 | 3,228 |

- Not starting shells is nearly all of the gain: 3.4 ms for bash and 1.4 ms for the wrapper, of 8.5 ms.
- tmpfs inputs save about 110 µs.
- The assembly saves about 115 µs of the runner's time, 3% of a task. I expected more. It omits `ForkExec`'s error pipe and its reset of each signal handler.
- I expected that not waiting for the `execve` would be faster than `CLONE_VFORK`. The difference is within the noise, and if anything
  favours `CLONE_VFORK`. It stays off because a stage could stop a sibling before its `execve`, which would block the runner and its watchdog (reasoned).
- The last row is two changes, measured together. A profile had shown the monitor thread at 1.5% of all CPU, and so was the watchdog when other load starved the tasks.

## What did not help

- **Pinning each sandbox to a core** (two rounds, without cgroups): the runner fell from 342 to 281 µs, and wall time did not change (129 and 130).
  It would also tie a low-priority task to a core that storage may be using.
- **Private copies of libc, the loader and the programs** in each sandbox. The profile showed `mapping_rmap_tree_insert` and `filemap_map_pages`, so I
  guessed at contention on the shared files. The programs took 3,481 to 4,200 µs with copies and 3,266 to 3,856 without (four rounds, busy machine).
  One worker alone took 3,820 µs, so contention is not what makes them slow.

## What was left

`persistent-processes.md` goes on from here. The goal was 150 µs of Mobula's own CPU. It is about 500 µs, or 14% of a task. The profile of runner and node is flat: `clone` and `wait4` are 23%, and
any launcher pays those; sleeping and waking about 30%; the input file 11%; pipes 5%; the checks for leftovers 5%. No remaining item that can be removed
is worth more than about 1% of a task. Candidates are reusing the input's inode, and sending the next task while one runs.

The programs' own 3 ms is mostly process start: page faults, dynamic linking, and `cpuid` in the loader, which traps in a virtual machine (about 7% of all CPU).
