# N351: the files of a renamed input stayed

**Found by** a model tester; [the first fix](n354-output-links-and-stale-files.md) covered sheets only.

**Symptom.** After an input was renamed, a job with `--reuse` succeeded beside its old file, and the next step counted the sample twice.

**Cause.** A run over a subset is usual, so the files of all omitted inputs were ignored.

**Fix.** They fail the job if the input no longer exists. So does a task's earlier file under another name, also without `--overwrite`. The cost is a lookup for each such file, and a failure for users who delete inputs on purpose: they omit `--reuse`.

**Test.** `TestReuseNamesTheFilesOfARenamedInput`.
