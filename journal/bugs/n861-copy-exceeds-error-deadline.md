# N861: a small copy failed later than promised

**Found by** a model tester of the core.

**Symptom.** During a site's removal, copies of 7 bytes failed after up to 13 s, some inside a 200.

**Cause.** Every copy and completion cleared the request's deadline, so the waits for placement and connections added up.

**Fix.** The deadline is cleared only when the copies of a blob above 1 MiB are created, and those are cancelled if a data site is unreachable at that deadline. The same bounds the relocation of a blob after a change of placement. The slowest of 60 copies now fails after 8.0 s, or 8.4 s for 2 MB. A first attempt asked only the liveness table, which a removed site takes from the witness, and left those at 13 s.

**Cost.** None. While both sites are reachable, a larger copy still has no total deadline, since its transfer reports no progress.

**Test.** `TestSmallCopyEndsAtRequestDeadline`, `TestLargeTransferEndsOnlyDuringOutage`.
