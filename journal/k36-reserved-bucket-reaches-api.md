# K36: an S3 request for the bucket `_mobula` can run as an API call (partly fixed)

**Found by** a model review of request routing.

**Symptom.** A header-signed request from a client that is no AWS SDK runs as a call, with the signer's own rights.

**Cause.** Calls may omit the addressing header on an endpoint name, so both requests have the same bytes.

**Partial fix.** The user agents of rclone, s5cmd, htslib, MinIO and s3fs now count as S3 clients too (`testS3RequestsNeverCallTheAPI`). No cost.
Requiring the header would close the rest, but breaks every program that omits it as the API's page allows.

**Test.** `TestKnownBugK36ReservedBucketReachesTheAPI`.
