# N162: a scheduler reported a success that a restore had undone

**Found by** one failure of `TestResultsThatARestoreHasLostAreProducedAgain` in CI.

**Symptom.** After a restore, a job's status was `succeeded` with 60 results while the shards held 11 and the job was about to run again.

**Cause.** By reading: a scheduler keeps a job's final record until its clean-up ends, which the outage blocked. The gateway found the job running in the shard, asked the scheduler, and returned that record.

**Fix.** An end from the scheduler only makes the gateway read the record again. A wait for a job thus ends one read and one count of its results later.

A model tester of that fix found two more paths: the list of jobs took an end from the scheduler, and a status without a scheduler's answer took a success without counting the results. Both now read the record and count.

**Tests.** `TestStatusTakesNoEndFromTheScheduler` and `TestStatusWithoutASchedulerVerifiesASuccess`.
