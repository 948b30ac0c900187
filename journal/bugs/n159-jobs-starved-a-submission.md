# N159: running jobs starved the submission of a list of inputs

Found by a model tester of the fix of [K30](k30-floors-of-jobs-added-up.md). With `--min-job-cpu-percent 2`, busy metadata nodes and 40 other jobs,
`job submit --inputs-from` of 20,000 names failed with `SlowDown` after 34 s. It had taken 3 s before that fix.

**Cause.** Every proposal of the class Job could be refused. The chunks of a list have that class too, and their caller has a timeout.

**Fix.** Only a commit of results can be refused. A list's chunks start after at most 2 s again, so each submission keeps its own floor.

**Test.** `TestOnlyACommitOfResultsIsRefusable`.
