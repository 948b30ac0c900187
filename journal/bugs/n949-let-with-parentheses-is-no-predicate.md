# N949: `let` with parentheses is no predicate

**Found by** a model tester of the fix of N803, which caused it.

**Symptom.** `let rest=(n%4) && echo incomplete` fails its task at the value 0.

**Cause.** Bash parses `NAME=(...)` only after the word `let`, so the function that tells an arithmetic error from the value 0 cannot replace it. `builtin let` is not replaced either.

**Fix.** Each operator and space between the parentheses gets a backslash, so the function receives the same word. In `builtin let`, `command let` and `NAME=VALUE let`, an expansion that yields nothing hides the names.
Writing the tests showed two more faults: `let x=( 1 + 2 )` was refused as a syntax error, and in an exported function `let` evaluated the caller's arguments too.

**Test.** `TestEveryFormOfLetIsAPredicate`.
