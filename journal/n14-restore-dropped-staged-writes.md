# N14: a restore dropped confirmed writes

**Found by** a model tester of the operator's tools.

**Symptom.** After a backup under load, a drain and a restore, 7 to 15 of about 500 keys that were confirmed before the backup's instant gave 404.

**Cause.** A backup has confirmed writes whose finalization came later. The resolver probed their nodes after the restore, and took the refusal of the drained one as proof that the write was never confirmed.

**Fix.** A restore finalizes the backup's staged writes as unverified before any replica runs, and repair completes their copies. They [replace no version](k4-unverified-write-replaced-confirmed.md).
One that was never stored is listed without bytes, like an object that was deleted after the backup. A staged overwrite in a backup of format version 2 is still left to the resolver, because finalizing it could delete a confirmed version.

**Test.** `TestRestoreFinalizesAStagedWrite`.
