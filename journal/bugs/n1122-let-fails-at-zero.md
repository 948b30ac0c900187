# N1122: `let n++` failed its task at 0

**Found by** a model developer, in the comparison of [N1121](n1121-python-fails-before-head.md).

**Symptom.** `n=0; let n++` failed with `let exited with status 1`, where `((n++))` passed.

**Cause.** `let` has status 1 for the value 0 and for an error, and was checked by that status. Since N803 its errors have a check of their own.

**Fix.** It passes with any value, unless it may have a redirection that can fail. Under `set -e` bash stops there, and the task fails.

**Test.** `TestLetPassesWithAnyValue`.
