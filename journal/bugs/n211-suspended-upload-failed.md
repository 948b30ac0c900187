# N211: an upload failed after a suspend of two minutes

**Found by** a model tester of the clients, as a lead.

**Symptom.** `mobula cp` exited with `RequestTimeout`, although transient failures are retried.

**Cause.** The gateway answers a stalled body with that 400, as S3 does, and the client retried no 400.

**Fix.** The client retries it. No cost.

**Test.** `TestUploadIsResentAfterRequestTimeout`.
