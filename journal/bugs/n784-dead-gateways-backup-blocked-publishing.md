# N784: the backup of a dead gateway blocked publishing

**Found by** a model tester of the operator's tools.

**Symptom.** A gateway died in the first step of a backup. The command succeeded through another, and a job of one task then took 58 s.

**Cause.** The first attempt stayed in the shards without an index, which refuses reservations for a minute and retains every deleted byte. Only a reservation, or a backup 6 hours later, ended it.

**Fix.** A backup's ID starts with a hash of the request's invocation ID and the attempt's number, and each attempt releases the earlier ones. The first idea, one ID for all attempts, is wrong: the shards would keep the
first attempt's index for the second one's snapshots, and a paused first attempt could release the finished backup.

The leader of shard 0 releases a backup that nobody finishes: after 3 minutes without its indexes, after 6 hours with them, or at its limit. That could race with a finish, which releases the earlier backup, and leave neither.
So both go to shard 0 first, where the release applies only to an unfinished backup. The leader also completes a finish that has reached only some shards.

**Cost.** Two more round trips for each backup. A transfer that takes over 6 hours fails. If the command dies with its gateway, publishing still waits for a minute.

**Test.** `TestInterruptedBackupsEndByThemselvesAndSpareTheFinishedOne`, `TestRetentionStepOfAnInterruptedBackup`, `TestExpiryReleasesNoFinishedBackup`.
