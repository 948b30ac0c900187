# N778: one row deleted the files of identical rows

**Found by** a model tester of jobs.

**Symptom.** A sheet of five replicates was cut to one, and four files were deleted.

**Cause.** The deletion identified a row without its occurrence.

**Fix.** It uses `GetReuseKey`, as reuse does. See [What jobs delete](../deletions-by-jobs.md).

**Test.** `TestChainsOfReuseJobsMatchAModelOfTheirFiles`.
