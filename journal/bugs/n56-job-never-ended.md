# N56: one key's name made a job run for ever

**Found by** a model tester of the life of a job.

**Symptom.** With `--sidecar .bai=` and a key `in/.bai`, the job could not end, be cancelled or be removed.

**Cause.** The sidecar's key `in/` is in no snapshot, so the listing failed. The scheduler resumed a job after any error, without a limit.

**Fix.** An input whose sidecar would have no file name fails with `InputNotFound`. A job that permanent errors interrupt three times in a row ends as `failed`, with the last error.

**Cost.** None.

**Tests.** `TestSidecarWithAnEmptyNameFailsItsInput`, `TestPermanentErrorEndsTheJob`.
