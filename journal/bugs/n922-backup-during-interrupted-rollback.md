# N922: a backup during an interrupted rollback released that rollback's bytes

**Found by** a model tester of the fixes to backups.

**Symptom.** After Ctrl-C of a rollback, a regular backup succeeded. The repeated rollback then had 40 of 40 objects unreadable.

**Cause.** A finished backup releases the earlier ones, and ignored the rollback's fences.

**Fix.** A backup neither begins nor finishes while a shard has a fence.

**Test.** `TestInterruptedRollbackConfirmsNoWriteUntilEveryNodeHasAnswered`.
