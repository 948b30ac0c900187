# K13: a request for a mistyped bucket acted on another bucket

**Found by** a model review of request routing.

**Symptom.** Without `--http-domain`, `DELETE typo.HOST/runs/a` deleted `s3://runs/a`.

**Cause.** A dotted host that named none of the caller's buckets was read as the gateway's own name. The same held for a name outside the configured domains.

**Fix.** Path style needs an IP address, a name without a dot, a `--http-domain`, or the signed addressing header. Any other request is refused, and the
message names the flag. No request can show which style its client meant, so nothing narrower is safe. The check against bucket names that shadow the endpoint became unreachable, and is gone.

**Cost.** Operators must list each dotted name that S3 clients use.

**Test.** `testSharedBucketInUnknownDomain` and `TestMatchDomain`.
