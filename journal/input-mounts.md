# The mount of a task's input

## Problem

`zcat | awk` over 320 inputs of 6.7 MB left a fifth to a half of 32 cores idle in its last third, while tasks remained. [task-costs.md](task-costs.md) suspected the lock of all mounts.

## Method

Quiet 32-vCPU AMD EPYC guests, beside 1,500 writes a second. A temporary build switched variants between the jobs of one cluster, and logged each attempt's steps. `/proc/stat` was sampled every 20 ms, and in one job the runners' kernel stacks every 10 ms.
Every answer was verified. Guests differ by a tenth and more, so only figures of one guest compare.

## What idles the cores

| Variant | First guest, s | Second guest, s | Idle in the fourth and fifth sixth, % |
| --- | --- | --- | --- |
| As it was | 3.65, 4.05 | 3.41, 3.01, 3.35 | 6 to 37 |
| No mount, which only this command survives | 3.12 | 2.75, 2.78 | 2 to 5 |
| The tasks' weight 1,024 | 3.16 | | 6, 11 |
| Five tasks for each node, not 11 to 17 | 3.87 | | 26, 22 |
| No writes; and no mount either | | 1.90, 2.12; 1.84, 1.90 | 1 to 6 |

So the mount is the cause, and only beside other load. But it is not the lock of all mounts: on average 0.15 runners waited for that, and 1.24 in `umount` for `synchronize_rcu_expedited`, nine tenths of those for its mutex.
An overlay's unmount takes two such grace periods. Whoever starts one holds that mutex until it runs again, and a runner of a low weight does so late. The rate of unmounts is highest at the end, where the inputs are smallest.

| Other suspects | Finding |
| --- | --- |
| Uneven assignment | The six nodes end within 0.3 s, mostly within 0.1 |
| The order of inputs, and the slots | The largest start first. 66 to 105 tasks run in each of the first five sixths |
| The CPU quota of one core | Without it and without the mount: 2.89, 2.71 |
| awk's reads of 4 KiB | With `AWKBUFSIZE=65536` and without the mount: 2.80, 2.65 |
| The pipe's size | With 1 MiB and without the mount: 2.68, 2.64. Not adopted, because pipes have a [budget](bugs/n844-other-tasks-shrink-pipes.md) |

## Designs

A third guest, four rounds, with the tasks' [new weight](task-weight.md) in all rows but the first. `xargs -P32` took 3.09 s, with all 32 cores.

| Variant | Job, s | Write p99, ms | Idle in the fourth and fifth sixth, % |
| --- | --- | --- | --- |
| As it was: the runner replies, and then unmounts | 3.19, 3.55, 4.30, 3.42 | 38 to 43 | 8 to 22 |
| The same with the new weight | 3.25, 3.46, 3.76, 3.84 | 41 to 45 | 10 to 22 |
| **It unmounts, and then replies** | 3.17, 3.30, 3.11, 3.22 | 40 to 49 | 2 to 7 |
| It moves the mount aside, and the node removes the mount point (commit d3f11fd1) | 3.02, 3.18, 3.35, 3.22 | 41 to 50 | 2 to 7 |
| It copies the input to its tmpfs, as for small ones (a prototype) | 2.95, 3.17, 3.43, 3.20 | 42 to 75 | 2 to 3 |
| No mount and no copy, as a bound | 2.90, 3.19, 2.90, 2.74 | 41 to 46 | 1 to 3 |

The order was a side effect of the second design, which needs it for its count, and a control showed that it is the whole gain: 11% of the mean. A fourth guest agreed, with 2.97 and 3.08 s against 3.20 and 3.09 for the node's unmount.
The pool hands out the sandbox that was released last, so the next task, which had its slot, waited for a runner that was still unmounting. Why the same wait costs less inside the earlier task is not established.

- **The node's unmount** uses the rule that removing a directory detaches the mounts on it in all other namespaces, which needs no capability. It took the runners out of the grace periods, and they then waited for the lock of all mounts instead, 0.35 of them on average.
  It gained nothing more, and was removed with its 100 lines.
- **The copy** costs about as much kernel time as the mount, and would take up to 16 MB of each task's memory limit.
- **An overlay that outlasts the task** was not built. A lower layer must not change under it, and its cached entries would give a task an earlier input of the same name.
- **A mount only at the first access** was not built. `stat` and a failed lookup raise no event, so a placeholder could give a wrong answer, and only a command that starts with a stream would gain.

## What stands in the way

The job now has about the rate of `xargs` (0.94 to 0.99, from 0.72 to 0.97), and the machine is busy. Without the writes it takes 1.9 to 2.1 s, which is 1.5 to 1.7 times that rate, and 54 CPU seconds.
Beside 1,500 writes a second the machine spends 88 s: the rest is the writes, and the context switches and cache misses that they cause. In a profile gawk itself has 39% of the machine, the decoder's process 8%, the kernel's side of both 15%, and the nodes and the load generator 27%.
So the target of 1.5 needs cheaper writes. The mount's remaining cost is 8%.
