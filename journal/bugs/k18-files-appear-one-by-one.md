# K18: a task's files appear one by one

**Found by** the project's own review.

**Symptom.** Two jobs with `--overwrite` could leave one's BAM beside the other's index, and both succeed. A client's write during a publication leaves the result partly published, and fails the job.

**Cause.** Each file is a write to its own shard, and jobs that overwrite took no claims.

**Fix.** Such a job claims a result's keys before it copies the first, and waits for another holder without holding any. It does so after the commit: before it, two batches could each wait for the other's results.

**Cost.** Two more writes and a read for each file, with `--overwrite` and more than one file in a task.

**The race with a client.** It fails a job only without `--overwrite`, where the task's files have replaced nothing but its own earlier ones. So the scheduler now deletes them again, each on the condition that its blob is still current.
It first replaces the staged object of the conflicting file. Otherwise a successor could find that key free, publish the one file and let the job succeed. The task then [counts as failed](n147-withdrawn-task-counted-as-succeeded.md).

**Still open.** Readers can see some of the files for a moment, and no server can prevent that. S3 has no request that reads two objects, or one that ties the pages of a listing to an instant.
Whatever instant a publication had, a GET of the index before it must find none, a GET of the BAM after it must find that, and the server cannot tell that they have one reader.

**Failed attempt.** A server can give less: whoever has seen one file sees all in later requests. In a prototype, a GET or a listing that found a file waited until the file's claim was released, which follows the task's last copy, and a listing then started again.
A client listed the prefix during a job of 400 tasks with two files each, in one run of each build on real processes:

| | Without the wait | With it |
| --- | --- | --- |
| Partial listings | 89 of 320 | 0 of 87 |
| Slowest listing | 0.04 s | 0.75 s |
| A listing after the data sites were cut from each other during such a job | 200 | 503 |

A publication needs both sites, so its claims stay as long as the cut, and the reads that must then continue stop. A transaction across shards would wait for its decision in the same way.
A listing could also still be partial, if the claims were released between its read of the shards and its check. The prototype was dropped.

**Tests.** `TestOverwritingJobsNeverInterleaveTheirFiles`, `TestRacingWriteWithdrawsTheOtherFiles`; `TestKnownBugFilesAppearOneByOne`.
