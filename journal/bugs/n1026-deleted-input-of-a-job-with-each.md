# N1026: the files of a deleted input outlast a job with `--each`

**Found by** a model tester of the fix of N908.

**Symptom.** A job with `--each` and `--group-by-key` published a file for each group. After one group's input was deleted, a job with `--reuse` and without `--each` succeeded beside that group's file. A map's files stayed too.

**Cause.** A job with a table takes every row that it lacks for stale, so no row's input was ever looked up or recorded. That argument holds for the later job's table, and was applied to the writer's.

**Fix.** A task of `--each` has the URL of its input in its description, which is now looked up, and recorded for its group. A row of `--tasks` has no input.

**Test.** The cases with `--each` in `TestReuseNamesExactlyTheStaleFiles`, which also require that an input that exists and is not selected fails no job.
