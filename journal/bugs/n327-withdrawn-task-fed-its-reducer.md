# N327: a task whose files were withdrawn fed its reducer

**Found by** a model tester, as a lead from reading.

**Symptom.** A client wrote the last of a task's 3,000 keys during their publication. The task failed with `OutputConflict`, yet the reducer ran without `--allow-partial`, read the task's stdout and published its own file. Without a reducer, `job cat` printed that stdout.

**Cause.** The task's row [says that it succeeded](n147-withdrawn-task-counted-as-succeeded.md), and only the counts and the results consulted the list of withdrawn tasks.

**Fix.** After a withdrawal the later reducers fail with `UpstreamFailed`, and `job cat` omits the listed tasks.

**Cost.** `--allow-partial` does not apply to such a task, because reducers read the rows alone. It does in a retry, where the conflict precedes the commit. The task's output object, which was committed with its row, stays.

**Test.** `TestWithdrawnTaskFeedsNoReducerAndNoOutput`.

**A lead that showed no bug.** A checker once counted 48 keys for 36 reported files while nodes were out of descriptors, and its log lacks the details. It also counts the earlier job's files below a prefix that is overwritten, and one failed task of such a job gave just those numbers. In 19 jobs with 48 failed tasks under that fault, no file of a failed task was visible.
