# N28: `A && B` succeeded when A failed

**Found by** a model tester of single tasks, who compared jobs with plain bash.

**Symptom.** `zcat > f && wc -l < f` succeeded with no output on a truncated file, and when a program was missing.

**Cause.** The success rule counted every left side of `&&` as tested.

**Fix.** The left side is tested only if the list is, or if it is a predicate that answers no (`predicates.go`). That is a second bit of the value that
functions and subshells inherit, so `is_empty && ...` passes and `unpack && ...` fails. The interpreter leaves every other failed left side to bash. Failing
only when A's status becomes the final one was rejected: a later `echo` would hide it again.

Cost: `rm f && echo removed` now fails if `rm` does, and needs `|| true`.

**Test.** `TestAndListTestsOnlyPredicates`, `TestInterpreterAppliesTheSuccessRule`, and `TestGeneratedCommandsMatchBash`, whose oracle now has the new rule.
