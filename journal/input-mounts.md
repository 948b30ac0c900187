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
