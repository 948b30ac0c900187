# DeleteObjects answered one entry with another's outcome

**Found by** a model's review of [K2](k2-retries-applied-twice.md).

**Cause.** The entries of one key and version ID share a fence. With different ETags, the one that executed second was reported as deleted or as refused without being checked.

**Fix.** Such a request gets 400 and deletes nothing. Equal entries share their outcome, and in a versioned bucket one delete marker.

**Test.** `TestAPI/one_key_twice`.
