# N197: the parts of a removed upload exceeded the quota

**Found by** a model tester of the clients.

**Symptom.** For up to 0.7 s after the completion or abort of an upload of over 2,048 parts, a write that fitted got 403 `QuotaExceeded`.

**Cause.** The shard's counters include those parts until its leader has unlinked them, and a gateway took the counters as exact.

**Fix.** The counters say whether such a removal is pending. A write that may fit without those parts then waits up to 3 s, and gets 503 after that.
Subtracting the bytes at once would need a total in each upload, which the uploads of earlier versions lack.

**Cost.** One seek for each bucket with parts in a read of the counters.

**Test.** `TestPartsOfAnAbortedUploadDoNotExceedTheQuota`.
