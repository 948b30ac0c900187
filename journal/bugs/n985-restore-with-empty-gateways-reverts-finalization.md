# N985: a restore with empty gateways reverts the finalization

**Found by** a model tester of the fix of [N918](n918-empty-disks-restore-as-version-4.md).

**Symptom.** After the loss of the disks of all metadata nodes and gateways, the restore of a backup of version 4 leaves that version active, although storage nodes have recorded version 5.

**Cause.** The gateway sends its own active version, and with an empty disk that is the oldest one.

**Not fixed,** and no fix was built. The gateway could take the highest version that a storage node reports.

**Test.** `TestKnownBugRestoreWithEmptyGatewaysRevertsTheFinalization`.
