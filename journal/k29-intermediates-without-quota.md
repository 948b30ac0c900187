# K29: a running job's intermediate outputs had no quota

**Found by** the project's own review.

**Symptom.** A user with a small quota could fill every disk with the outputs of a map before a reduce.

**Cause.** Only the last phase was checked.

**Fix.** A user's intermediate outputs and files may take twice the storage quota, or 16 MiB if that is more. A task beyond that fails with `QuotaExceeded`. Charging them to the quota itself
would have kept a user with a full quota from sorting the stored data.

**Cost.** A job that needs more needs a higher quota. A user without a quota is not limited, as for objects, and a task that finds no space still fails as `Internal`, with that cause.

**Test.** `TestQuotaBoundsTheIntermediatesOfARunningJob`; `TestKnownBugFullClusterFailsATaskAsInternal`.
