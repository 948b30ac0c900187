# N14: a restore dropped confirmed writes

**Found by** a model tester of the operator's tools.

**Symptom.** After a backup under load, a drain and a restore, 7 to 15 of about 500 keys that were confirmed before the backup's instant gave 404.

**Cause.** A backup has confirmed writes whose finalization came later. The resolver probed their nodes after the restore, and took the refusal of the drained one as proof that the write was never confirmed.

**Fix.** A restore finalizes the backup's staged writes as unverified before any replica runs, and repair completes their copies. They [replace no version](k4-unverified-write-replaced-confirmed.md).
An overwrite that format version 2 has staged is finalized too if the bucket has versioning, which keeps its predecessor.

**Still open.** In both cases no named node has the bytes, which looks the same whether they were never stored, or stored and then moved or deleted.

- A staged write that was never stored is listed without bytes, like an object that was deleted after the backup. Dropping it was the original bug.
- Version 2's staged overwrite without versioning is left to the resolver, because finalizing one that was never stored would delete a confirmed version.
  The resolver drops it if both copies have moved since, and salvage then recovers its bytes. Version 3 stages no overwrite.

**Test.** `TestRestoreFinalizesAStagedWrite` and `TestRestoreFinalizesAVersionedOverwriteStagedByVersion2`. `TestKnownBugRestoreListsAStagedWriteThatWasNeverStored`
and `TestKnownBugRestoreDropsAnOverwriteStagedByVersion2` show the rest.
