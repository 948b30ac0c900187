# N1036, N1090: reservations of memory, disk or cores starved

**Found by** a model tester of the fix of [N1033](n1033-default-jobs-starve-a-reservation.md); N1090 by a test of random mixes of jobs, written for this fix.

**Symptom.** Beside two jobs with `--memory 1GiB` and the default CPU limit, a job with `--memory 7500MiB` had not started after 45 s on nodes with 8 GiB. It now starts within 2 s. `--disk` had the same fault.

**Cause.** A job without a running task starts one through the headroom, also past a waiting reservation. N1033 discounted the cores of such tasks, but memory and disk cannot be overcommitted.

N1090: only the first job in fair order holds others back. A user with a shell, or with a default job that always has one task in the headroom, never has the smallest share. That user's reservation starved behind other users' tasks.

**Fix.** A task passes through the headroom only if the waiting task's memory and disk still fit beside all tasks that have overtaken, or if long tasks block it anyway, as for a [backfill](n843-waiting-reservation-idles-nodes.md).
One job of each node is *blocked*: the one that has waited longest without a running task, among the first in fair order and those whose users hold only shells and tasks that have overtaken. After 5 s it is first, until it starts.

| Option | Objection |
| --- | --- |
| Close the headroom while a reservation waits | A new job with `--memory` would wait behind long tasks |
| Block only a job that has once been first | Tried. Seed 30 of the random mixes starved a job whose user always had a task in the headroom |
| Leave the headroom's tasks out of the shares | A user with many small jobs would have no share, and take the node |
| Age every job | With long tasks, a user with a thousand jobs would get each free slot |

**N1092, caused by this fix** and found by a model tester. If the reservation waited for a long task that had itself started through the headroom, no new job with `--memory` or `--cpu` started until that ended, because only regular tasks counted as long.
Now every task counts that started before the wait. A later one counts for a job without a finished task, once it has run for half of the wait. So such tasks stop admitting one another after twice their duration.
A new job with `--cpu` still waited when it tied with the reservation in the fair order, so a tie now lets it pass.
The tester then showed that such a job stopped after its first task. So a later task also counts if its own job has no finished task. Counting it for every job without a running task failed: backfilled tasks then admitted one another.

**Cost.** A job can wait for one more task of another user. While long tasks keep the blocked job waiting, users with smaller shares still start theirs, as a backfill.

**Tests.** `TestDefaultCPUJobsDoNotStarveMemoryOrDisk`, `TestNewJobsOvertakeAReservationBehindLongTasks`, `TestNewJobsOvertakeAReservationBehindALongTaskThatHasOvertaken` and `TestNoMixOfReservationsStarvesAJob`, which has passed 5,000 seeds.
