# The core count that a task sees

**Problem.** With `--cpu 2` on 32 cores, `os.cpu_count()`, `detectCores()` and `sched_getaffinity` said 32. Programs then start 32 workers that share two cores' quota and one memory limit.
`OMP_NUM_THREADS` covered only `nproc` and OpenMP.

Files are easy: `/proc/cpuinfo` and `/sys/devices/system/cpu/online` are generated. For `sched_getaffinity`, which musl, Go, Rust and the JVM use:

| Option | Verdict |
| --- | --- |
| Pin each sandbox to that many cores | Two tasks share a core while others idle, unless a balancer moves them, and the nodes of one machine would not know of each other. Not built |
| Fail the call | Python raises an exception |
| A preloaded library | Static programs miss it, and it would have to link against each image's C library |
| Answer it in the runner | The runner has one thread, which blocks in several places |
| A seccomp listener that the node serves | Chosen. Tasks that never ask pay nothing |

`sched_setaffinity` then has to succeed without effect: a library that saves and restores its mask would pin every task to core 0.

The node writes the mask into the caller's memory. Without `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` (Linux 5.19), a signal could end the call first and the write
would hit a reused stack, so older kernels answer the call themselves. A signal whose handler lacks `SA_RESTART` can still end the call with EINTR before the node has received it.

`/sys/devices/system/cpu/possible` keeps the machine's value. `getcpu` and rseq report real core IDs, and allocators index arrays of that length by them.

**Wrong guess.** A mask that is too short was first passed to the kernel, on the assumption that it would refuse it. Python starts with 64 bits, which suffice for the machine, so `--cpu 70` reported the machine's cores.
