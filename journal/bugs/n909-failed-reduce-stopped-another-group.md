# N909: a failed reduce task stopped another group

**Found by** a model tester of the fixes to publication and reuse.

**Symptom.** With `--allow-partial`, a failed reduce task in one family stopped another that only lacked a failed input.

**Cause.** The fix of [N897](n897-group-ran-after-a-failed-reduce.md) had one flag for the whole stage.

**Fix.** Each member is excused or not: a failed input is, and so is a group of only such members. It costs a set of those groups' values.

**Test.** `TestFailedReduceTaskStopsOnlyItsOwnGroup`.
