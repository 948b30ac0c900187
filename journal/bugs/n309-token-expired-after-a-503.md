# N309: a submission's token expired 10 minutes after its 503

**Found by** a model's review of the code, and repeated on real processes by a model developer.

**Symptom.** 17 submissions got 503 or no reply when their site was cut off or their gateway was killed. Repeated 12 minutes later, 7 got `Conflict`, although no job had started.
With the fix, none of 15 did. A single submission during an existing cut did not show it.

**Cause.** The first request had pinned a snapshot. Before a scheduler releases that, it must keep a slow request from starting a job over it, and it did so by rejecting the token.

**Fix.** The rejected record lists the released snapshots among its rejected attempts, and a submission with another snapshot replaces it. A request whose own snapshot is listed gets 503.

**Second fix.** A `job retry`, or a submission with `--after`, that had written its record and not started still expired, because the cleanup closed the job's ID in the shards.
Once format 5 is active, such a record becomes a replaceable one too, and the ID stays open. Its cleanup may then run beside the next submission, so it deletes only the specification, whose key is now random.

**Tests.** `TestReleaseOfAnAbandonedSnapshotLeavesTheTokenUsable`, `TestInterruptedRetryKeepsItsToken` and `TestInterruptedQueuedSubmissionKeepsItsToken`.
