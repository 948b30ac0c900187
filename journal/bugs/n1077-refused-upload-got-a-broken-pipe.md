# N1077: a refused upload got a broken pipe instead of its 503

**Found by** a model developer, on the narrow link of [N1076](n1076-late-errors-on-a-narrow-link.md), with Python's `http.client`.

**Symptom.** Two of five uploads of 8 MiB ended with `BrokenPipeError`, so the client saw neither the cause nor `Retry-After`.

**Cause.** `net/http` closes a connection with over 256 KiB of a body unread. The kernel then resets it, and a client that reads only after it has sent its body never reads the reply.

**Fix.** After a 503 of the S3 API, the gateway discards the rest of the body for up to 10 s. A client that reads while it sends closes at once, and so costs nothing.

**Test.** `TestClientThatReadsAfterItsBodyGetsTheRefusal`.
