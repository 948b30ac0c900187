# N908: some earlier files of reducers are not named

**Found by** the model that fixed [N901](n901-other-reducers-mixed-two-runs.md) and [N902](n902-removed-jobs-group-file.md).

**Symptom.** A job with `--reuse` succeeds beside a reducer's earlier files after a reduce phase is inserted, or beside a removed job's file of a deleted input's group.

**Cause.** Stages are matched by index, and a removed job's phases too. Its tombstone does not list its inputs.

**Fix.** Reduce stages are matched by their commands, and a group's file names one of its inputs; see [stale files](../stale-files.md).

**Tests.** `TestReuseNamesTheFilesOfAMovedReducer`, `TestReuseNamesExactlyTheStaleFiles`.
