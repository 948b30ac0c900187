# N860: a long repair delay overflowed

**Found by** a model tester of the operator's tools.

**Symptom.** With `repair-delay=36500d`, every node that was down counted as lost at once.

**Cause.** Three times the delay overflowed 64 bits of nanoseconds.

**Fix.** The comparison divides instead. A bound would have refused values that work as "never" for the other settings, whose uses only divide, compare or subtract them from a date.

**Test.** `TestOnlyAFewDownNodesAreLost`.
