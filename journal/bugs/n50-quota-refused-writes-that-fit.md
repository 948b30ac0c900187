# N50: writes that fit got QuotaExceeded

**Found by** a model tester of the clients.

**Symptom.** Concurrent uploads of 2,000,000 bytes under a quota of 2,001,000 got the permanent 403 in up to 9 of 40 rounds.

**Cause.** The gateway refused on the sum of the shards' counters and its own writes in progress, which the counters may already include.

**Fix.** Only the stored bytes refuse a write. One that fits without the writes in progress waits up to 3 s for them, and then gets 503.

**Test.** `TestWriteThatFitsIsNotRefusedPermanently`.
