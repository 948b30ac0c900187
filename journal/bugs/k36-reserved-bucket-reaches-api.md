# K36: an S3 request for the bucket `_mobula` can run as an API call (partly fixed)

**Found by** a model review of request routing.

**Symptom.** A header-signed request from a client that is no AWS SDK runs as a call, with the signer's own rights.

**Cause.** Calls may omit the addressing header on an endpoint name, so both requests have the same bytes.

**Partial fix.** The user agents of rclone, s5cmd, htslib, MinIO and s3fs now count as S3 clients too (`testS3RequestsNeverCallTheAPI`). No cost.

**Why the rest stays.** A GET, PUT or DELETE of such a key has exactly the bytes of a call, so no rule can refuse one and serve the other.
Requiring the header would close it, and was rejected: version 2's page on the API allows a program to omit it, and those programs must keep working.

**Test.** `TestKnownBugK36ReservedBucketReachesTheAPI`.

This describes version 3. [Version 4](../client-data-loss.md) replaces it.
