# N195: a 503 took up to 16 s

**Found by** a model tester of request histories.

**Symptom.** A gateway regained its majority during a request, while the other site stayed unreachable. A DELETE got its 503 after 15 s instead of at most 10.

**Cause.** The refresh of the map, the commit and every other step each had a timeout of 8 s.

**Fix.** The steps of an S3 request share 9 s, which leave out the wait for its body. A step still gets 0.5 s after that, so a request that makes progress ends.
Streamed uploads, copies and completions, which the promise exempts, drop the shared deadline when their transfer begins. Calls of the JSON API keep a timeout for each step, since many are long by design.

**Cost.** Such a request gets 503 where it might have succeeded after 10 to 16 s. Two allocations for each request.

**Test.** `TestStepsOfARequestShareItsDeadline`.
