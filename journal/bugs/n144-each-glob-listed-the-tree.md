# N144: a job with 500 globs could not be submitted

**Found by** a model tester of the fix of N130, which caused it.

**Symptom.** 500 globs such as `lane[12]/s17_R[12].fq` over 20,000 keys got 503 after 36 s.

**Cause.** Each glob's check for ambiguity listed the same prefix.

**Fix.** A submission lists each prefix once, and retains only the keys with a bracket, at most 100,000 for each bucket.

**Test.** `TestPatternsShareTheListingOfAPrefix`.
