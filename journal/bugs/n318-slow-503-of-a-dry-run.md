# N318: the 503 of a dry run took 13 s

**Found by** a model tester of the fix of N259.

**Symptom.** A gateway regained its majority during a dry run, while the other site stayed unreachable.

**Cause.** The timeout of the pin began after the wait for the cluster map.

**Fix.** It counts from the request's start, as a submission's does. The 503 then took 9 s.

**Test.** `TestDryRunFollowsTheDeadlineOfItsRequest`.
