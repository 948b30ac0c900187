# N1222: a worker's large output failed its task after short ones

**Found by** a model developer, who checked whether `TestWorkerOutputsOfAnySize` can fail by chance.

**Symptom.** With cgroups, a task that wrote 100 MB under `--memory 64M` failed with `MemoryLimitExceeded` if the worker's previous task had taken under 20 ms, and otherwise succeeded.

**Cause.** After a short task the output lies in a tmpfs, and at the limit the runner repeats the task on disk. But tmpfs pages count for no process, so the kernel killed the largest one.
That was the runner, with 13 MB, unless the worker was larger. The node then reported the limit without a repetition.

**Fix.** If the memory limit kills a runner whose worker has served earlier tasks, the task runs once more, with its outputs on disk in whichever worker gets it. The attempt's replacement for a declined stream already does that.

**Cost.** A task that really exceeds the limit in that way runs twice, as it does when the worker is the victim.

**Test.** `TestWorkerOutputAboveTheMemoryLimitFollowsShortTasks`.
