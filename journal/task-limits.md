# Limiting a task without work for each task

The limits must hold with and without cgroups, a kill at a limit must fail the task even if the command ignores it, and the
short task must pay almost nothing. The choices below are reasoned and covered by tests; the alternatives were not built.

**The runner shares its tasks' cgroup.** Attaching each task takes a global lock, and so does `CLONE_INTO_CGROUP`. The price is that the OOM killer
may choose the runner, for example when the memory is in `/dev/shm` or in many small processes. The node then reads the cgroup's kill count, reports
`MemoryLimitExceeded`, and starts another runner, repeating `--init`. With cgroup v1 the runner's main thread joins by writing 0 to `tasks`,
which avoids the RCU grace period of moving a process.

**The watchdog kills, not an rlimit.** `RLIMIT_AS` breaks programs that map a large input or reserve address space, and a failed `malloc` or a `SIGXFSZ` in a
subshell is invisible to the runner, so `hog || true` would succeed. When only the watchdog kills, it knows the cause. Kernel limits stay as backstops at twice
the limit or more. A size-limited file system would be exact, but tmpfs is memory, and loop devices and project quotas need root. `fallocate` is refused because it can fill a disk between two checks.

**Memory is measured in three steps:** resident size, then anonymous and shared memory, then proportional set size, each only if the one before exceeds the limit.
The first counts mapped inputs, the second counts forked pages twice, and the third walks page tables. The first version also counted a `vfork` child's view of its
parent's memory. I found that by reading the code, and `kcmp` now excludes it.

**GNU sort** sizes its buffer from the machine's memory, not the cgroup's, but it honours `RLIMIT_RSS`, which Linux ignores. A quarter of the limit lets
`sort | uniq -c | sort -n` fit. The test sorts 49 MB under a 32 MiB limit.

**Init's files are an overlay's lower layer.** Symbolic links would be cheaper, but `stat`, `find` and `grep -r` treat them differently, and a copy for each task costs the
index's size. The overlay is remounted only after a task has changed one of Init's entries. Assets are read-only bind mounts, so a job without `--init` needs no overlay.

**Minimum priority means starvation on a saturated machine.** With an outside load average of about 130 on 32 cores, one run without cgroups took 5.8 ms of wall time
a task, where a quiet run of the same command takes about 0.3 ms. That is the intended trade: storage comes first.
