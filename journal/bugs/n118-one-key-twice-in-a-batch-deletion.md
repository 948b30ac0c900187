# N118: DeleteObjects answered one entry with another's outcome

**Found by** a model's review of [K2](k2-retries-applied-twice.md), and reproduced by a model tester of request histories.

**Symptom.** With one key under two ETags, both entries got `PreconditionFailed` and the key stayed, or both were reported as deleted.

**Cause.** The entries of one key and version ID shared a fence, which a first attempt stores since K2.

**Fix.** The fence of a repeated entry also names its ETag. Equal entries still share their outcome. Refusing such a request was built first, but version 2 accepts it.

**Test.** `TestAPI/one_key_twice`.
