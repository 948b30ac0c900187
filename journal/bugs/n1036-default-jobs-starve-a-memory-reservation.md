# N1036: two default jobs starve a reservation of memory (open)

**Found by** a model tester of the fix of [N1033](n1033-default-jobs-starve-a-reservation.md).

**Symptom.** Beside two jobs with `--memory 1GiB` and the default CPU limit, a job with `--memory 7500MiB` had not started after 45 s on nodes with 8 GiB.

**Cause.** That of N1033, whose fix discounts only the cores of tasks from the headroom. Memory cannot be overcommitted.

**Not fixed,** and no fix was built. The headroom could be closed to a task that reserves memory or disk for which an earlier job waits. Such a new job would then wait behind long tasks, unless it is backfilled.

**Test.** `TestKnownBugDefaultCPUJobsStarveAMemoryReservation`.
