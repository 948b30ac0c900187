# N776: overlapping jobs deleted each other's files

**Found by** a model tester of jobs.

**Symptom.** Two jobs with `--reuse --overwrite` succeeded, and 5 of 6 inputs had no file.

**Cause.** Any writer of the prefix with the same maps counted as earlier.

**Fix.** Only an ancestor in the chain of `--reuse` does. [What jobs delete](../deletions-by-jobs.md) has the rule, the options and the cost.

**Test.** `TestChainsOfReuseJobsMatchAModelOfTheirFiles`.
