# K36: an S3 request for the bucket `_mobula` can run as an API call (open)

**Found by** a model review of request routing.

**Symptom.** A header-signed request from a client that is no AWS SDK runs as a call, with the signer's own rights.

**Cause.** Calls may omit the addressing header on an endpoint name, so both requests have the same bytes.

**Not fixed.** Requiring the header would close it, but breaks every program that omits it as the API's page allows.

**Test.** `TestKnownBugK36ReservedBucketReachesTheAPI`.
