# N191: a restore from old replicas dropped confirmed writes

**Found by** a model tester of the operator's tools.

**Symptom.** After a snapshot of the metadata disks under load, a drain and a restore, 3 to 5 keys that were confirmed before the snapshot gave 404.

**Cause.** The fix of [N14](n14-restore-dropped-staged-writes.md) finalized only the staged writes of an installed backup.

**Fix.** The command of [N190](n190-old-replica-revived-an-overwriting-job.md) finalizes those of a promoted replica.

**Cost.** As for N14: a staged write that was never stored is listed without bytes.

**Test.** `TestRestoreFromAnOldReplicaFinalizesAStagedWrite`.
