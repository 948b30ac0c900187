# N190: a restore from old replicas revived a job with `--overwrite`

**Found by** a model tester of the operator's tools.

**Symptom.** A job was cancelled after the snapshot of the metadata disks. After the restore it ran again, and replaced four confirmed objects.

**Cause.** The fix of [N128](n128-restore-revived-an-overwriting-job.md) amended only an installed backup.

**Fix.** The promotion of a shard's replica in a restore carries a command that makes the same changes. All replicas of that log must write the same bytes,
so the cancellation is appended to the encoded record, and the amender is set before any replica starts. A forced site removal loses no confirmed entry, and sends no such command.

**Cost.** As for N128: an overwriting job that was still running needs `job retry`.

**Test.** `TestRestoreFromOldReplicasRevivesNoJobThatOverwrites`.
