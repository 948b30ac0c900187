# N917: ending an interrupted rollback lost the later buckets

**Found by** a model tester of the fixes to backups.

**Symptom.** After Ctrl-C of a rollback and `admin restore --yes`, a bucket from after the backup was gone. Salvage found none of its 20 objects, and the status was `healthy`.

**Cause.** Since [N912](n912-failed-rollback-applied-later.md) the control group returns first. The shards that had not returned still referenced the bucket's copies, so salvage skipped them.

**Fix.** The ending is refused while a fenced shard has objects of a bucket that the map lacks, unless it has `--accept-data-loss`. A repeated rollback salvages them.
Rejected by reasoning: keeping the later buckets until all shards have returned needs a second replacement of the control group, which no fence covers.

**Test.** `TestInterruptedRollbackIsNotEndedWhileAShardHasObjectsOfAnUndoneBucket`.
