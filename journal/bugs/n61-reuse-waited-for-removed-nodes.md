# N61: a job with `--reuse` waited for removed nodes

**Found by** a model tester of the life of a job.

**Symptom.** A queued task never ended once both nodes of its reused output had been drained and removed.

**Cause.** It read the copies that the scheduler had listed at the job's start, and never looked the output up again.

**Fix.** The task carries the output's key, and reads it as a reducer does.

**Cost.** About 100 bytes for each reusing task.

**Test.** `TestReusedOutputIsReadWhereItsCopiesHaveMoved`.
