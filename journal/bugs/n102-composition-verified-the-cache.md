# N102: a copy or completion verified the page cache

**Found by** a model tester of the fix of N4.

**Symptom.** CopyObject confirmed a source that was damaged on one site's disk while its intact pages were cached.

**Cause.** `verifySources` used the read path, which may use the cache.

**Fix.** It uses the scrub's verification, which also reads the header and the CRCs from the disk. A copy of a cached object now costs one read from each node's disk.

**Test.** `TestComposeVerifiesSourcesPastThePageCache`.
