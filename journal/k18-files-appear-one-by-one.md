# K18: a task's files appear one by one

**Found by** the project's own review.

**Symptom.** Two jobs with `--overwrite` could leave one's BAM beside the other's index, and both succeed. A client's write during a publication leaves the result partly published, and fails the job.

**Cause.** Each file is a write to its own shard, and jobs that overwrite took no claims.

**Fix.** Such a job claims a result's keys before it copies the first, and waits for another holder without holding any. It does so after the commit: before it, two batches could each wait for the other's results.

**Cost.** Two more writes and a read for each file, with `--overwrite` and more than one file in a task.

**Still open.** Clients take no claims, so the race with a client remains, and readers can see some of the files. Closing that needs a transaction across shards, which every PUT and GET would have to check.
Deleting the files that were already copied would not restore what they replaced.

**Tests.** `TestOverwritingJobsNeverInterleaveTheirFiles`; `TestKnownBugRacingWriteLeavesAResultPartlyPublished`.
