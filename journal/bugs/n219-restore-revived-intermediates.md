# N219: a restore revived the intermediate outputs of removed jobs

**Found by** a model tester, as a lead without a script.

**Symptom.** After the restore of one shard, `admin status` said `unavailable` for up to 10 minutes.

**Cause.** By reading: the restored shard listed hidden objects whose copies had been collected, until the schedulers' next sweep.

**Fix.** The check of jobs that follows a restore also runs that sweep. It was tested with a staged object, not with a real restore.

**Cost.** One listing of each intermediate bucket for each restore.

**Test.** `TestRestoreIsFollowedByASweepOfIntermediates`.
