# N88: uploads over a saturated link got 503 at their end

**Found by** a model tester of the core.

**Symptom.** 13 to 20 of 40 concurrent PUTs of 8 MiB failed over 64 Mbit/s.

**Cause.** The last bytes waited in the gateway's socket for over 10 s, which counted as the request's age.

**Fix.** The [renewed deadline](n10-prolonged-write-had-no-deadline.md) begins with the first chunk. A pause of the gateway for 10 s at any point now fails the upload with 503.

**Test.** `TestDeadlineOfAStreamedWriteIsRenewedFromItsFirstChunk`.
