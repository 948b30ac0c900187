# N1247: a job stayed succeeded without the file that it had reused

**Found by** a model tester of the operator's tools.

**Symptom.** After a backup, one job published a file and a second reused it. The restore of one shard brought the key's old bytes back. The first job became `failed`, but the second did not, and a job with `--after` it read the old bytes.

**Cause.** A job's sum of publications has only the files that it has linked. One that `--reuse` or `job retry` finds in place leaves no trace in its shard.

**Fix.** Such a file is older than the job, and every shard opens a job at its start. So only a shard that no longer knows the job can have lost the file. The job fails if one of its reused files lies in such a shard.

| Rejected | Why |
| --- | --- |
| Fail a job whose ancestor has lost files | That fails the repetition that repairs them, and a removed ancestor has no sum |
| Compare the keys with the results | A client may have replaced a file since, rightly. Thousands of lookups could also exceed the timeout of a status |

**Second fix.** The next model tester let such a job end just after the restore, and resent its token before any status request. That opened the ID in the restored shard, which hid the loss for good. The scheduler now makes the same check before it ends the job.
A resend in the moment between the restore and that check can still hide it. Comparing which shards have opened the ID since their last restore would close that, but would fail old jobs while a restore has reached only some shards.

**Cost.** One more query of all shards at the end, and in the status, of a job that publishes and reuses. After a restore, such a job also fails if the backup has its file; the advised repetition then reuses it.

**Tests.** `TestReusedFileIsFoundInAShardThatLacksItsJob` covers the query and the search. `TestStatusFailsAJobWhoseReusedFileWasUndone` and `TestJobFailsAtItsEndIfAReusedFileWasUndone` install a backup in one shard, and `TestKnownBugResentTokenHidesAnUndoneReusedFile` then resends the token.
They end no job in the other shards, as a whole restore would, so that a waiting task holds the short window open.
On real processes, 2 of 19 jobs with an undone file stayed succeeded before, and none of 21 afterwards.
