# N153: a second retry of one job kept the first retry's files

**Found by** a model tester of the fix of [N127](n127-retry-kept-replaced-files.md).

**Symptom.** After `job retry A` was cancelled and repeated, the `--publish` prefix held every record twice.

**Cause.** The deletion followed only the chain of retried jobs, which has no sibling.

**Fix.** It visits every failed or cancelled job over the snapshot, at the cost of one scan of each.

**Test.** `TestRetryDeletesTheFilesThatItsTasksNoLongerHave`.
