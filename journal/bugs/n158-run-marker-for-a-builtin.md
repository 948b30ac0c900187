# N158: a loop of builtins forked twice in each iteration

**Found by** a model tester of the fix of N135.

**Symptom.** 1,000 calls of `read a <<<"${rows[i]}" && ...` started 2,001 processes, and could reach the timeout.

**Cause.** Builtins got a run marker, although bash expands their redirections in the shell, as for a function.

**Fix.** They get none. A grep, or a name in a variable, still pays for it.

**Test.** `TestBuiltinNeedsNoRunMarker`.
