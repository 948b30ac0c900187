# N106: a request for `runs.old` acted on the bucket `runs`

**Found by** a model tester of the fix of K13.

**Symptom.** Without `--http-domain`, `DELETE runs.old.HOST/a` deleted `s3://runs/a` if `runs.old` was missing or another user's.

**Cause.** The gateway took the longest sequence of leading labels that named one of the caller's buckets.

**Fix.** The inference is gone: every S3 request under an unknown dotted name is refused, and the message names `--http-domain`.
Refusing only when a longer name exists would have missed a deleted or mistyped bucket.

**Cost.** Virtual-hosted clients need the flag, as path-style ones do. Two tests that used the inference now use a known domain.

**Test.** `testDottedBucketInUnknownDomain`.
