# N1050: a restore undid a finished rollback

**Found by** a model tester of the fix of [N1029](n1029-promotion-empties-the-partner.md), which caused it. No release has it.

**Symptom.** A rollback exited with 0. The node that had installed one shard then lost its disk, before that shard had been copied. `admin restore DIRECTORY` continued the shard from its state before the rollback,
and exited with 0: the undone writes were back, and the recovered objects gone.

**Cause.** Every superseded replica kept its log as a candidate for the next recovery. After a promotion that state is the best one left. After a rollback it is what the operator has discarded, and by its index it is newer than the backup.

| Option (reasoned) | Verdict |
| --- | --- |
| Let a given backup outrank any kept state | After a lost promotion an old backup would win, and a restore without a backup would still revive the discarded writes |
| Say in each envelope how its epoch began | Exact, but it changes a message and the log record, and was not built |
| **Keep a log only after an announcement** | A rollback in format version 5 announces nothing, since its fences stop the writes |

**Fix.** The last option. Any other reset also deletes the logs of earlier resets, which an older backup would not outrank. Before the finalization a rollback is announced too, so no log is kept then.

**Cost.** N1029 stays open for a replica that has missed the announcement.

**Test.** `TestStateBeforeARollbackIsNotReported`, which begins an epoch without an announcement. A real rollback was run only by the tester's script: after the fix it passed twice, missed its window once, and twice met its time limit while the control group had no leader, as in [N1051](n1051-rollback-leaves-a-group-without-a-leader.md).
