# N262: a copy of a busy key onto itself gets 503 (open)

**Found by** a model tester, as a lead, and repeated on real processes by a model developer.

**Symptom.** With three clients that overwrote the key without a pause, 9 of 20 metadata updates got 503. None did with one such client, or with pauses of 50 ms. Nothing is lost, and the SDKs retry.

**Cause.** Since [N85](n85-self-copy-undid-a-write.md), the commit requires that the source is still current, and the gateway gives up after five attempts.

**Attempt.** With 100 attempts, 1 of 8 copies failed against three writers, instead of 8 of 8. Against 16 writers all 8 still failed, after 6 s instead of 0.3 s. Each attempt copies the whole object, so this was not kept.

| Considered, and not built | Why |
| --- | --- |
| Report success without writing, as if the copy had come just before the other write | That write may be a tagging or another such copy, whose result would then lack this one's change. A versioned bucket would lack a version. |
| Change the attributes in the shard | It is a new operation, which needs the source's conditions and checksums at apply. Two versions cannot share a blob, so it would not serve versioned buckets. |

**Another 503** of such a copy, "a later attempt of the request has been answered", came from a checker that resent a request with the same attempt number. By the code, that is the intended answer
to a duplicate of an attempt that has been refused with a 4xx. It was not reproduced.

**Test.** `TestKnownBugBusyKeyCannotBeCopiedOntoItself`.
