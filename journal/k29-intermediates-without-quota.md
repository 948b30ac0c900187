# K29: a running job's intermediate outputs had no quota

**Found by** the project's own review.

**Symptom.** A user with a small quota could fill every disk with the outputs of a map before a reduce.

**Cause.** Only the last phase was checked.

**Fix.** A user's intermediate outputs and files may take twice the storage quota, or 16 MiB if that is more. A task beyond that fails with `QuotaExceeded`. Charging them to the quota itself
would have kept a user with a full quota from sorting the stored data.

**Cost.** A job that needs more needs a higher quota.

**Second fix.** A task that found no space failed as `Internal`. Its node now reports that cause, and the task fails as `OutOfSpace`.

**Still open.** A user without a quota is not limited, as for objects. Two fixes were considered and not built. A limit derived from the free space fails jobs that fit, above all while a node is down.
Deleting ended jobs' outputs when space is low does nothing about a running job, and makes the tasks of a later `--reuse --publish` run again and conflict with their files.

**Tests.** `TestQuotaBoundsTheIntermediatesOfARunningJob` and `TestFullClusterFailsATaskAsOutOfSpace`; `TestKnownBugIntermediatesWithoutAQuotaFillTheDisks`.
