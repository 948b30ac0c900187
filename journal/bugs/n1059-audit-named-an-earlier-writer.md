# N1059: the audit log named an earlier writer as the last

**Found by** a model tester of the fix of [K37](k37-audit-records-lost.md), which caused it. No release has it.

**Symptom.** Bob wrote a key and Alice replaced it. After Alice's other writes had filled the log, `admin audit s3://KEY` showed only Bob's record, and exited with 0.

**Cause.** A query without `--since` relied on the log being a suffix of the history. Eviction by user keeps a light user's older records.

**Fix.** A gateway also reports its evictions if they are later than its first match.

**Cost.** On a full log, a query that finds such an old record exits with 1. It still prints the record.

**Test.** `TestUserEvictsNoRecordOfAUserWithFewer`, which had required that there is no warning.
