# E19, E20: tasks starved on busy cores, and held up all mounts

**Found by** model developers, in fault tests and benchmarks on loaded machines.

**Symptom.** Beside two busy loops for each core, a job of 100 `md5sum` tasks had no result after 8 s. Other processes waited seconds for a mount or for `/proc/self/mountinfo`.

**Cause.** Tasks had the kernel's minimum weight, 2 against 1,024. The lock of all mounts goes to its first waiter, which then needed seconds to get a core.

**Fix.** A tenth of the normal weight: see [task-weight.md](../task-weight.md), which also has what remains.

**Test.** `TestTaskGetsAShareOfABusyCore` compares two CPU times on one core. `TestTasksSessionKeepsItsShareWithoutCgroups`. `TestKnownBugTaskWithoutCgroupsHasIdlePriority` shows the policy that remains.
