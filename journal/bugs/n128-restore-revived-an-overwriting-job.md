# N128: a restore revived a job with `--overwrite`

**Found by** a model tester of the operator's tools, by reading.

**Symptom.** A job was running at the backup, and was then cancelled or ended. After the restore it ran again, and would have replaced the objects that the cancellation had saved, or later ones.

**Cause.** The restored record was that of a running job.

**Fix.** A restore from a backup requests the cancellation of such jobs before the database is installed. Other jobs replace no object, and continue.

**Cost.** An overwriting job that was still running at the loss needs `job retry`. For a shard that continues from an old replica, see [N190](n190-old-replica-revived-an-overwriting-job.md).

**Test.** `TestRestoreRevivesNoJobThatOverwrites`.
