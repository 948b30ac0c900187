# N139: an API call from `MinION-uploader` was refused

**Found by** a model tester of the fix of K36, which caused it.

**Symptom.** A call without the addressing header got 400 if its user agent contained `minion`.

**Cause.** S3 clients were recognized by substrings, one of them `minio`.

**Fix.** The added names must be whole product tokens. No cost.

**Test.** `testS3RequestsNeverCallTheAPI`.
