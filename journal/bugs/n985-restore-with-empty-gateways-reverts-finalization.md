# N985: a restore with empty gateways reverts the finalization

**Found by** a model tester of the fix of [N918](n918-empty-disks-restore-as-version-4.md).

**Symptom.** After the loss of the disks of all metadata nodes and gateways, the restore of a backup of version 4 leaves that version active, although storage nodes have recorded version 5.

**Cause.** The gateway sends its own active version, and with an empty disk that is the oldest one.

**Fix.** Each connection's greeting already has the peer's active version, and storage nodes connect to the metadata nodes to report their marks. A metadata node now reports the highest that it has met, and the restore takes the highest of those.
The gateway cannot ask the storage nodes itself: without a map it does not know them. A storage node that lies can thus finalize an upgrade during a restore, which loses nothing.

**Test.** `TestRestoreWithEmptyGatewaysKeepsTheFinalization`.
