# N1220: a failed redirection of `let` or `[[ ]]` passed for the answer no

**Found by** a model tester, as a lead. A model developer reproduced it.

**Symptom.** `let x=n </missing && echo a` printed an error, and the task succeeded. So did the same with `[[ ]]` and `declare -p`, also as a pipeline's last stage.

**Cause.** Status 1 of a predicate is its answer only if it has run. The marker that proves this was added only to what the parser calls a call, and these three are clauses. Within `let`, the parser also takes `<` for a comparison.

**Fix.** Every predicate with a redirection that may fail gets the marker. In a pipeline such a clause is checked in its own subshell. Commands without a redirection are unchanged.

**Test.** `TestFailedRedirectionOfAKeywordIsNoAnswer`.
