# N212: a stage that passed hid a library's report of damage

**Found by** a model tester of the fix of N193.

**Symptom.** After `{ zcat || true; } | head` or a tested `$GREP`, a truncated VCF succeeded with 101,653 of 200,000 variants.

**Cause.** Any non-zero tested status counted as a failure.

**Fix.** SIGPIPE does not, nor does the status of a grep, predicate or function in a variable. No cost.

**Test.** `TestDamageThatALibraryReportsFailsTheTask`.
