# K29: a running job's intermediate outputs had no quota

**Found by** the project's own review.

**Symptom.** A user with a small quota could fill every disk with the outputs of a map before a reduce.

**Cause.** Only the last phase was checked.

**Fix.** A user's intermediate outputs and files may take twice the storage quota, or 16 MiB if that is more. A task beyond that fails with `QuotaExceeded`. Charging them to the quota itself
would have kept a user with a full quota from sorting the stored data.

**Cost.** A job that needs more needs a higher quota.

**Second fix.** A task that found no space failed as `Internal`. Its node now reports that cause, and the task fails as `OutOfSpace`.

**Third fix.** Without a quota, ten jobs of 32 MiB filled a site of 256 MiB: the last three failed, and so did a write. Now all users' intermediate outputs may take three quarters of the space that would be free without them,
and those of ended jobs are deleted beyond half of it, which [N279](n279-ended-jobs-keep-space.md) lowered to a quarter. All ten jobs and the write then succeeded. A fixed reserve was rejected, because on a cluster that objects have filled to it no job with a reduce could run.
A node that is down counts with its last report, so an outage fails no job.

**Cost.** While a site is over half full, each scheduler reads the shards' counters every second. One output that is being written counts twice, so it can fail from about 43% of the free space.
Deleted outputs' tasks run again under `--reuse`, as with a quota.

**Still open.** A write fails if it alone exceeds the free part, or comes before the deletion has freed its space. Jobs can exceed their limit by what they write in about 2 s.
Closing that needs writes that wait for a deletion, and for a running job's outputs it would have to fail that job.

**Tests.** `TestQuotaBoundsTheIntermediatesOfARunningJob`, `TestFullClusterFailsATaskAsOutOfSpace`, `TestEndedJobsYieldTheirSpaceToObjects`, `TestRunningJobsLeaveSpaceForWrites`; `TestKnownBugIntermediatesWithoutAQuotaFillTheDisks`.

This describes version 3. [Version 4](../job-space.md) replaces it.
