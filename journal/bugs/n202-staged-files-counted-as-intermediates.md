# N202: files that waited for publication counted as intermediate outputs

**Found by** a model tester of jobs. The fix of [K29](k29-intermediates-without-quota.md) caused it.

**Symptom.** A user with a quota of 10 MiB published files of 15 MiB to another user's bucket. Maps that printed 5 bytes for a reducer failed at random with `QuotaExceeded`.

**Cause.** Files were staged in the submitter's intermediate bucket, whose whole size is compared with the quota.

**Fix.** A new job stages the files that will become visible in the intermediate bucket of no user. The node's own check also charged such files before a plain reduce, and no longer does.

**Cost.** The files of attempts that did not count are in no user's usage, and stay until the first sweep after the job's end, at most 10 minutes later. [N240](n240-failed-tasks-kept-staged-files.md) deletes most of them at once.

**Test.** `TestFilesThatBecomeVisibleAreNoIntermediates`.
