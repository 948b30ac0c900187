# N843: a waiting reservation left a node idle

**Found by** a model tester of limits.

**Symptom.** A job with `--cpu 8` waited for one long task on each node of 8 cores. A later job of 40 tasks of 0.2 s with `--cpu 1` stopped after a few tasks, with 14 of 16 cores idle.

**Cause.** No job overtook the first in fair order, so that a large reservation could not starve.

**Fix.** A backfill. A node has no estimate of when a task ends, so it takes the task's age for one: a job overtakes if the waiting task does not fit even beside only those tasks that
have run for 1 s, and for the overtaking job's mean duration. The reproduction's job now takes 2 s.

| Rejected by reasoning | Why |
| --- | --- |
| Any task that fits | The reservation starves |
| Any old task counts as a reason | Two backfilled jobs admit each other for as long as one of them has a slow task. So a task that has started as a backfill, or through the headroom, does not count |
| `--timeout` as the estimate, as in Slurm | It is 24 hours by default |

The first fix kept the age and that mark for each job. A model tester found that one backfilled short task then hid the long tasks of its own job, and the node was idle again (N1003). Both are now kept for each task.

**What remains.** A job without a finished task on the node is not backfilled, though its first task usually precedes the reservation. If a backfilled task turns out to be long, the node is idle until it ends.

**Test.** `TestShortTasksUseTheCoresOfAWaitingReservation`, `TestLongerAndUnmeasuredTasksAreNotBackfilled`, `TestLongTaskStillCountsAfterItsOwnJobIsBackfilled`. The first replaces the known bug's test, which expected a backfill behind a task that had only just started.
