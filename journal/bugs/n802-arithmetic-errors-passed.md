# N802, N803, N941: arithmetic errors passed

**Found by** a model tester of single tasks. A model developer found N941 while testing a first fix.

**Symptom.** A `set +e` anywhere in the command turned the check of `((...))` off (N802). An error in `[[ $depth -ge 30 ]] && ...` or `let` counted as the answer no (N803).
An error in `((...))` within a trap, a tested `eval` or subshell, or an exported function skipped the following statements, and the task succeeded with less output than bash (N941).

**Cause.** The check made the error fatal, so it had to be left out by the command's text, and did not cover the predicates.

**Fix.** Errors are counted, and checked afterwards like any stage: see [Arithmetic errors](../arithmetic-errors.md).

**Cost.** A function call after a false `((...))`, and one before a comparison of a variable in `[[ ]]`.
One iteration of a loop took, in µs of CPU time on a shared machine (best of three), 11 instead of 4.8 with `((s+=i))`, 26 instead of 2.9 with `((i<0)) && ...`, and 140 instead of 91 with `[[ $i -lt 0 ]] && ...`.

**Tests.** `TestSetPlusEExcusesOnlyTheArithmeticThatFollowsIt`, `TestArithmeticErrorIsNoAnswerOfAPredicate`, `TestArithmeticErrorSkipsNoStatementOfATaskThatSucceeds`.
