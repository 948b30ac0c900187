# N1207: a restarted scheduler worked by its unchecked clock

**Found by** a model tester of the clocks, on real processes. It is a gap in the fix of [N1055](n1054-wrong-clock-beside-a-fault.md).

**Symptom.** One site's two clocks were 20 days off, the witness was paused, and a server restarted. Jobs that ended in its first 2 s were dated 20 days back, so `job-retention` removed them at once. With fast clocks, a published file's retention of one day lasted 21.

**Cause.** A first reading waits 2 s for a silent replica if the others disagree. Only a gateway's requests waited for it.

**Fix.** A scheduler scans and accepts no job before that reading. That wait has no timeout of its own: a job needs the first shard anyway, and a timeout would also end the gateway's wait.

**Limits.** A gateway in the same process still ends the wait for all, once one of its requests has waited 3 s. By the code, a leader that is elected in those 2 s can resolve a staged write or expire a maintenance by its unchecked clock; that was not run.

**Cost.** A scheduler starts one round trip to most replicas later, or 2 s while clocks disagree beside a silent replica.

**Test.** `TestSchedulerTakesNoWorkBeforeItsClockIsChecked`. The tester's script passes with slow and with fast clocks.
