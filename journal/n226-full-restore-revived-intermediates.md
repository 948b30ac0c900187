# N226: a full restore revived a removed job's intermediate outputs

**Found by** a model tester of the fix of [N219](n219-restore-revived-intermediates.md).

**Symptom.** After the restore of a backup from before a `job rm`, the status stayed `unavailable`. The documented remedy, deleting what fsck shows, is refused for hidden objects.

**Cause.** The job's record returned to the backup too, so the sweep keeps its outputs.

**Not fixed.** This is a case of [K7](k7-restore-revived-keys.md): no record of the deletion survives, and deleting whatever has no copy would hide real losses.
The remedy, which the tester verified, is a second `job rm`.

**Test.** `TestKnownBugRestoreRevivesTheIntermediateOutputsOfARemovedJob`.
