# N843: a waiting reservation left a node idle

**Found by** a model tester of limits.

**Symptom.** A job with `--cpu 8` waited for one long task on each node of 8 cores. A later job of 40 tasks of 0.2 s with `--cpu 1` stopped after a few tasks, with 14 of 16 cores idle.

**Cause.** No job overtook the first in fair order, so that a large reservation could not starve.

**Fix.** A backfill. A node has no estimate of when a task ends, so it takes the task's age for one: a job overtakes if the waiting task does not fit even beside only those jobs that
have started nothing for 1 s, and for the overtaking job's mean duration. The reproduction's job now takes 2 s.

| Rejected by reasoning | Why |
| --- | --- |
| Any task that fits | The reservation starves |
| Any old task counts as a reason | Two backfilled jobs admit each other for as long as one of them has a slow task. So a job whose last start was a backfill does not count |
| `--timeout` as the estimate, as in Slurm | It is 24 hours by default |

**What remains.** A job without a finished task on the node is not backfilled, though its first task usually precedes the reservation. If a backfilled task turns out to be long, the node is idle until it ends.

**Test.** `TestShortTasksUseTheCoresOfAWaitingReservation`, `TestLongerAndUnmeasuredTasksAreNotBackfilled`. The first replaces the known bug's test, which expected a backfill behind a task that had only just started.
