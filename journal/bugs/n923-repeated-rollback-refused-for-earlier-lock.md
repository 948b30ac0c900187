# N923: a rollback could not be repeated if the backup had a lock

**Found by** a model tester of the fixes to backups.

**Symptom.** The repetition of an interrupted rollback was refused with "the backup may lack the lock", for a lock from before the backup.

**Cause.** A shard that had returned has another epoch than the backup, so every lock counted as later.

**Fix.** The indexes are compared if the shard's last restore was to this backup. That index is stored only since format version 5.

**Test.** `TestRollbackIsRefusedWhileItWouldShortenARetention`.
