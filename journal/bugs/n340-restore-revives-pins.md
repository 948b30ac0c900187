# N340: a restore revives a removed job's pins without their bytes

**Found by** a model tester of the operator's fixes.

**Symptom.** The status was `unavailable` although every object was readable. The documented remedy, deleting the keys that fsck shows, deleted their intact current versions and did not help.

**Cause.** A failed job pins its inputs for a retry. Its removal after the backup released their overwritten versions.

**Why it is open.** No fix was tried: no time was left to have one tested. The documents now name the remedy that works, `job rm`.

**Test.** `TestKnownBugRestoreRevivesThePinsOfARemovedJob`.

This describes version 3. [Version 4](../complete-backups.md) fixed it.
