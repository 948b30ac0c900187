# N779: a job deleted files after a revocation or a cancel

**Found by** a model tester of jobs.

**Symptom.** The revocation ended the phase, and the job then deleted 3 of 4 files.

**Cause.** The deletion followed every phase, and checked no right.

**Fix.** It reads the job's record and a fresh map before each 1,000 files. A job that is stopped there after its last task fails, and says so. See [What jobs delete](../deletions-by-jobs.md).

**Test.** `TestJobDeletesNothingAfterItsGrantIsRevoked`, `TestChainsOfReuseJobsMatchAModelOfTheirFiles`.
