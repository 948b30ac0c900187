# N1050: a restore undid a finished rollback

**Found by** a model tester of the fix of [N1029](n1029-promotion-empties-the-partner.md), which caused it. No release has it.

**Symptom.** A rollback exited with 0. The node that had installed one shard then lost its disk, before that shard had been copied. `admin restore DIRECTORY` continued the shard from its state before the rollback,
and exited with 0: the undone writes were back, and the recovered objects gone.

**Cause.** Every superseded replica kept its log as a candidate for the next recovery. After a promotion that state is the best one left. After a rollback it is what the operator has discarded, and by its index it is newer than the backup.

| Option | Verdict |
| --- | --- |
| Let a given backup outrank any kept state | After a lost promotion an old backup would win, and a restore without a backup would still revive the discarded writes |
| Keep a log only after an announcement, which a rollback does not make (built first) | It left N1029 open for a replica that missed the announcement, and before the finalization. A replica that had missed a rollback would still keep its state at the next announced promotion |
| One bit in the nonce for an epoch that began with a backup | The same gap: the next promotion clears the bit |
| **The nonce starts with the last generation that began with a backup** | Chosen |

**Fix.** An installation sets that base generation to its own, and a promotion inherits it from the promoted log. A kept state of an earlier generation is not reported. Envelopes and log records already had the nonce, so no message changes.
The rule is applied when the state is read, so a reset no longer tests for an announcement or the format version, and deletes no earlier logs. An epoch without a nonce counts as its own base.

**Cost.** The nonce has 39 random bits instead of 63. It matters only for two promotions that have drawn the same lineage.

**Test.** `TestStateBeforeARollbackIsNotReported` installs a backup with an announcement, without one, and while the replica is down. [N1051](n1051-rollback-leaves-a-group-without-a-leader.md) has the runs on real processes.
