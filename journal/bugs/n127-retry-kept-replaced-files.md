# N127: a retry kept the files of a task's earlier run

**Found by** a model tester of jobs.

**Symptom.** After `job cancel` and `job retry` of a map that names its files with `mktemp`, the `--publish` prefix held every record twice.

**Cause.** A task that ran again replaced only the files of the same names.

**Fix.** After each stage, a retry deletes the other files of the tasks that have now succeeded, in every failed or cancelled job over its snapshot. It deletes only versions that those jobs wrote.

**Cost.** A retry with `--publish` scans its own results and its predecessors'. Both sets of files exist until the stage ends. `job rm` of a predecessor removes the list of its files, which then stay.

**Test.** `TestRetryDeletesTheFilesThatItsTasksNoLongerHave`.
