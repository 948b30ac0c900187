# N279: ended jobs keep space from a running one

**Found by** a model tester of the third fix of [K29](k29-intermediates-without-quota.md), which caused it.

**Symptom.** With 126 MiB free, a job with 50 MiB of map output succeeded once, and then failed with `OutOfSpace` until `job rm`.

**Cause.** Ended jobs could keep half of the space, and all jobs together three quarters. A refused output starts no deletion.

**Fix.** Ended jobs keep a quarter, which leaves running jobs half. The cost is that `--reuse` loses their outputs sooner.

**Still open.** That quarter does not yield either; the message now names `job rm`. The shards count bytes by user and not by job, and deleting after each refusal would let one oversized job void everybody's reusable results.
The limit stays, because without it such outputs made writes fail.

**Failed attempt.** Ended jobs kept nothing on a site that is over half full. That deleted another user's 2 MiB too, so `--reuse` would never find a map's output there.
The known bug's job still failed, since nothing makes a task wait for the periodic deletion.

**Tests.** `TestEndedJobsYieldTheirSpaceToObjects`; `TestKnownBugEndedJobKeepsSpaceFromARunningOne`.

This describes version 3. [Version 4](../job-space.md) replaces it.
