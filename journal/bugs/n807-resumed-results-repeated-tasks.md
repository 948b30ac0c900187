# N807: resumed results repeated and omitted tasks of --each

**Found by** a model tester of the clients.

**Symptom.** After a broken connection, `job results` of a running job listed three tasks twice and omitted three.

**Cause.** The Go client detects a shift by the last result's identity, and took that to be its input, which all values of `--each` share.

**Fix.** Both clients compare `task`, `input`, `phase` and `reducer`. `task` is the task's number, so it also separates identical rows.

**Tests.** `TestResultsOfRunningJobAreNotResumedAtShiftedIndex` and `test_results_are_not_resumed_at_a_shifted_index` read the same pairs from `client/testdata`.
