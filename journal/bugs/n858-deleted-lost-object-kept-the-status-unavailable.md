# N858: a deleted, lost object kept the status unavailable

**Found by** a model tester of the operator's tools.

**Symptom.** The operator deleted the unreadable objects, as documented. The status stayed `unavailable`, the backup `complete`, and an added site `joining`.

**Cause.** The backup's retention took over the records, and repair treated them like objects that a user can read.

**Fix.** Such a copy counts as no pending repair, and holds up no site. The backup is `damaged`, and the status `degraded`. Dropping the row was rejected: two unmounted disks look the same, and nothing is deleted because a copy is absent.

**Cost.** `fsck` lists the object until the backup is replaced. Every backup that retains bytes is shown as `damaged`, since a node does not know which one lists its copy.

**Test.** `TestDeletionOfALostObjectLeavesOnlyItsBackupDamaged`.
