# N216: a split job kept version 2's merged records

**Found by** a model tester of the operator's tools.

**Symptom.** A job with `--split` that ran across the upgrade succeeded with the wrong sum of [N32](n32-split-merged-records.md).

**Cause.** Only reuse and retries excluded that version's split results. The job's next scheduler kept them.

**Fix.** A scheduler that finds one fails the job, and `job retry` runs those inputs again. `job cat` of an aborted job now gives the job's error instead of an internal one.

**Cost.** Such a job needs a retry even if no record was merged.

**Test.** `TestSplitResultsOfVersion2FailTheirRunningJob`.
