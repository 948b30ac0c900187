# N253: samtools exited 0 although its upload had failed

**Found by** a model tester of the clients.

**Symptom.** `samtools view -o s3://...` (1.16.1) got 503 for its last part or its completion, stored nothing, and exited 0.

**Cause.** The fault is htslib's. Its S3 writer aborts the upload and returns -1 without setting `errno`, and `hclose` reports a failure only if `errno` is nonzero.
So the verdict is whatever libcurl's last calls leave there. Against a mock server, a new connection left it nonzero, and a reply with a numeric header cleared it.

| Error replies to htslib's writes | Result |
| --- | --- |
| `Connection: close` | Exit 1 if the abort succeeds, but 0 if that gets 503 too |
| That, without `Content-Length` | The same |
| That, without `Retry-After` | Exit 1, over HTTP and TLS |
| No reply to the abort | Exit 1 on the mock. Not built: a load balancer would count the gateway as failed |

**Fix.** The third row. htslib retries nothing, so it has no use for `Retry-After`.

**Remainder.** A proxy that reframes the reply, or another version of libcurl, can still hide the failure. It is listed under K10.

**Cost.** One connection for each failed upload.

**Test.** `site-loss` in `TestClientsOverHTTP` and `TestClientsOverTLS`.
