# N196: a resent call hid its refusal

**Found by** a model tester of the clients.

**Symptom.** After a failover, `mb` of an existing bucket, `rb` of an absent one and `job rm` of a mistyped ID exited with 0.

**Cause.** The client took a resend's 409 or 404 for the effect of its own first attempt. Since [N19](n19-map-changes-applied-twice.md), a fence answers that case with success.

**Fix.** The calls on buckets and the abort of an upload report the refusal. A job's removal has no fence, so the client first looks the job up, at the cost of one request.

**Test.** `TestResentCallKeepsItsRefusal`.
