# Spare sandboxes, and many jobs at once

## A job's first task

A node kept one runner started, but that runner built its root file system only when it had a job. In a profile of `BenchmarkNewSandbox` the root
was two fifths of the CPU time of a sandbox's creation, and the Go runtime's start and the namespaces most of the rest. The setup is now two messages, and a spare has
done the first: root, cgroup and joining it. Limits, assets and the seccomp filter remain.

| One loaded core, three rounds of 40 | ms |
| --- | --- |
| No spare | 14.7, 11.8, 12.6 |
| A spare with its root and cgroup | 2.8, 2.1, 2.8 |

The earlier kind of spare was not timed by itself. A job of short tasks uses two sandboxes for each core, so a node keeps two spares. Four, on larger nodes, only added to the
contention for the kernel's mount lock when many local clusters started at once, and were not seen to gain anything.

## Many jobs

Jobs with equal shares took turns task by task, and a node keeps 16 idle sandboxes and 4 for each core, least recently used first. With more jobs than that,
nearly every task built a sandbox.

| Option | |
| --- | --- |
| A larger pool | Moves the limit, at several MB for each sandbox, and there are 400 users (reasoned) |
| Prefer any job that has a warm sandbox | Starves the others until those jobs end (reasoned) |
| A fixed time slice | Too short for a slow `--init`, and needless while all jobs are warm (reasoned) |
| **A job that has built a sandbox keeps its precedence for ten times as long as that took, up to 10 s** | Bounds creation at about a tenth of the node, and changes nothing while the pool suffices |

The turn only breaks ties: users' shares and jobs' running tasks come first, so a small job of another user does not wait for it.

100 jobs of 100 inputs with `--init`, on two nodes of two slots and four loaded cores, one run each. Persistent processes came with the same commit.

| | 4 at a time | All at once | Sandboxes built for 10,000 tasks, all at once |
| --- | --- | --- | --- |
| Version 1 | 19 s | 165 s | 6,167 |
| With turns | 16 s | 13 s | 144 |

A job of 10 inputs behind another user's 100 ms tasks did not suffer: on an idle 32-vCPU guest, alternately, its p50 was 236, 192 and 189 ms with version 1
and 134, 124 and 126 ms at commit 0e51a01, which has many other changes too.
