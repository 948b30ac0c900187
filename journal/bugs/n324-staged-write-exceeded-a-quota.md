# N324: an undecided write made a PUT that fits get QuotaExceeded

**Found by** a model tester.

**Symptom.** A gateway died while a PUT was staged, and that write was later aborted. Meanwhile a PUT of 6,000 bytes got the permanent 403, with 2 of 10,000 bytes stored.

**Cause.** The shards count staged writes, because they may have been confirmed, and the gateway took those bytes as stored.

**Fix.** The shards also report that share. As in [N50](n50-quota-refused-writes-that-fit.md), a write that fits only without it waits for up to 3 s, and then gets 503.

**Limit.** A task's output is still checked against an estimate that includes the writes in progress.

**Test.** `TestUndecidedWriteCausesNoPermanentRefusal`; `TestKnownBugUndecidedWriteCountsAgainstTaskOutputs`.

This describes version 3. [Version 4](../job-space.md) replaces it.
