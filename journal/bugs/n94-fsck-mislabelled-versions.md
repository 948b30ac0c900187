# N94: `fsck` called noncurrent versions "pinned by a job"

**Found by** a model tester of the operator's tools.

**Symptom.** A lost earlier version looked like temporary job data.

**Cause.** Every owner but `object` had that label.

**Fix.** Each owner has its own label, and the report has the version ID. Scans of versioned buckets carry 34 more bytes for each record.

**Test.** `TestFsckNamesANoncurrentVersion` and `TestFsckReportsVersionIDs`.
