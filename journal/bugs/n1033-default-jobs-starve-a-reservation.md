# N1033: two default jobs starve a reservation

**Found by** a model tester of the fix of [N843](n843-waiting-reservation-idles-nodes.md).

**Symptom.** Beside two jobs with the default CPU limit, a job with `--cpu 4` had not started after 45 s on nodes of 4 slots. The two ran one task each on a node meanwhile.

**Cause.** A default job without a running task starts one through the headroom, also past a waiting reservation. So the two were never idle together.

**Fix.** A reservation's first task does not wait for the cores of tasks that have started through the headroom. The load is that of the opposite order of starts, which was always possible. Memory and disk are not overcommitted.
Closing the headroom while a reservation waits was rejected by reasoning: a new job would then wait behind long tasks.

**Test.** `TestDefaultJobsDoNotStarveAReservation`.
