# E3: a restore loses the locks that were set after the backup

**Found by** a model's review of the documents.

**Symptom.** After the loss of every replica of a shard, a version that was locked after the backup is restored without its lock.

**Cause.** A lock is a change of a record, and writes nothing to a storage node. The disks that remain equal those of a run without that request, so no restore can know of it.

**Not fixed.** The lock of a write could lie in its label, as [headers do](e2-salvage-lost-headers.md). But such a write is undone by the restore, and salvage stores it under another key in an administrator's bucket,
where a compliance lock would also keep failed writes for years. A second store of locks, outside the shards, is the only remedy, and a more recent backup is one.

**Test.** `TestKnownBugRestoreLosesALaterLock`.
