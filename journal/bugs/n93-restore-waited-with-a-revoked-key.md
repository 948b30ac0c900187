# N93: a restore waited 10 minutes with a key that the backup lacks

**Found by** a model tester of the operator's tools.

**Symptom.** The first administrator key had been rotated before the backup. The restore, which needs that key, succeeded, and then printed nothing.

**Cause.** The wait before the salvage took a 403 for a cluster that was not ready.

**Fix.** A refusal ends the wait, and the warning says to run the salvage with a key of the backup. Installing the first key was rejected, because it would undo
a revocation that the backup records. No cost.

**Test.** `TestRestoreEndsWhenTheBackupLacksItsKey`.
