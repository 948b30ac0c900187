# N10: a paused copy, completion or large PUT had no deadline

**Found by** a model tester of request histories.

**Symptom.** A CopyObject without an invocation ID, in a gateway that was paused for 60 s, replaced a later confirmed PUT.

**Cause.** Work of unbounded duration switched the 10 s deadline off for the rest of the request.

**Fix.** Such work renews its deadline every second, and a deadline that has passed is never renewed. A gateway that stalls for 10 s now answers its long writes with 503.

**Test.** `TestProlongedAttemptIsVoidAfterAPause`.
