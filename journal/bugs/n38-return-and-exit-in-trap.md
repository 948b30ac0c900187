# N38: `return N` and `exit N` lost N in a trap

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** A function that an EXIT trap called took the wrong branch, and its `exit 1` did not fail the task.

**Cause.** Both were rewritten to a check and a bare `return` or `exit`, which in a trap has the status from before the trap.

**Fix.** They now end in `"$?"`. A failing `exit` also withdraws the record of a regular end, which could have the same status after a grep without a match. No
cost.

**Test.** `TestTrapsKeepStatusesAndChecks`.
