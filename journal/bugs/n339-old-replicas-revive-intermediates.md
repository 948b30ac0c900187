# N339: a restore from old replicas revives a removed job's intermediate outputs

**Found by** a model tester of the operator's fixes.

**Symptom.** After `admin restore --yes`, the status stayed `unavailable`.

**Cause.** Only the restore of a backup runs the eviction of [N226](n226-full-restore-revived-intermediates.md).

**Why it is open.** No fix was tried: no time was left to have one tested. That route could call `EvictLostIntermediates` too.

**Test.** `TestKnownBugRestoreFromOldReplicasRevivesIntermediateOutputs`.

This describes version 3. [Version 4](../complete-backups.md) fixed it.
