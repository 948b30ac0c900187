# N1186: a paused rollback halted the shards after it was repeated or ended

**Found by** a model tester of the fix of [N1182](n1182-paused-restore.md), on real processes.

**Symptom.** Most replicas ran version 4. A rollback's gateway paused after the control group's installation, and the operator repeated or ended the rollback through another one.
When the first resumed, every shard stopped until a further restore. No write was lost, but the command advised repeating the rollback.

**Cause.** The halt of such shards, and their suspension, follow the control group's installation. Neither was compared with the plan.

**Fix.** A shard is halted only while it has this attempt's fence, and the generations are compared again after that suspension.

**Limit.** A pause between the read of the fence and the halt still stops that shard if the rollback was ended meanwhile. `admin restore --yes` continues it with every write.

**Tests.** `TestPausedRollbackHaltsNoShardAfterItsEnd` and `TestPausedRollbackReplacesNoShardAfterItsRepetition` each fail without their half of the fix, and `TestKnownBugRollbackHaltsAShardAfterItsEnd` shows the limit.
Their context pauses the gateway inside a named call. For the halt, replicas of version 5 stand for those of version 4, and the process returns to that version.
The tester's script ends with all objects readable, after a repetition and after an end.
