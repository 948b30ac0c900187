# N910: a restore reverted the finalization of an upgrade

**Found by** a model's reading of the settings that a restore brings back, after [N788](n788-restore-reverted-the-kind-of-a-removal.md).

**Symptom.** Not seen on a cluster. After the restore of a backup from before `admin upgrade finalize`, the map would admit the earlier release, which cannot read the shards.

**Cause.** The map's active version came from the backup.

**Fix.** The amendment raises it to the version of its own command.

**Test.** `TestAmendedBackupKeepsALaterFinalization`.
