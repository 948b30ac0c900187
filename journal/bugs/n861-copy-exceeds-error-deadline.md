# N861: a small copy failed later than promised

**Found by** a model tester of the core.

**Symptom.** During a site's removal, copies of 7 bytes failed after up to 13 s, some inside a 200.

**Cause.** Every copy and completion cleared the request's deadline, so the waits for placement and connections added up.

**Fix.** The deadline is cleared only when the copies of a blob above 1 MiB are created. It also bounds the relocation of a small blob after a change of placement. The slowest of 60 copies now fails after 8.0 s.

**Cost.** None. A larger copy still has no total deadline, since its transfer reports no progress.

**Test.** `TestSmallCopyEndsAtRequestDeadline`.
