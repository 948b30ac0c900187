# N949: `let` with parentheses is no predicate

**Found by** a model tester of the fix of N803, which caused it.

**Symptom.** `let rest=(n%4) && echo incomplete` fails its task at the value 0.

**Cause.** Bash parses `NAME=(...)` only after the word `let`, so the function that tells an arithmetic error from the value 0 cannot replace it. `builtin let` is not replaced either.

**Not fixed.** As a predicate, its arithmetic errors would pass for the answer no again, which is worse than the failure.

**Test.** `TestKnownBugLetWithParenthesesIsNoPredicate`.
