# N908: some earlier files of reducers are not named (open)

**Found by** the model that fixed [N901](n901-other-reducers-mixed-two-runs.md) and [N902](n902-removed-jobs-group-file.md).

**Symptom.** A job with `--reuse` succeeds beside a reducer's earlier files after a reduce phase is inserted, or beside a removed job's file of a deleted input's group.

**Cause.** Stages are matched by index, and a removed job's phases too. Its tombstone does not list its inputs.

**Not fixed.** Naming every absent group of a removed job would advise to delete the files of samples that are only unselected.

**Test.** `TestKnownBugReducersFilesOutlastTheirRun`.
