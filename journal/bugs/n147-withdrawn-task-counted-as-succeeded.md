# N147: a task whose files were withdrawn counted as succeeded

**Found by** a model tester of the fix of [K18](k18-files-appear-one-by-one.md).

**Symptom.** The failed job had no failed input, and its results listed files that it had deleted.

**Cause.** The withdrawal follows the commit of the task's row, which never changes.

**Fix.** The final record lists such tasks, up to 10,000. Its counts and the results show them as failed with `OutputConflict`. Until the job ends they still show as succeeded. Reducers [no longer read them](n327-withdrawn-task-fed-its-reducer.md).

**Test.** `TestTaskWhoseFilesWereWithdrawnCountsAsFailed`.
