# N94: `fsck` called noncurrent versions "pinned by a job"

**Found by** a model tester of the operator's tools.

**Symptom.** A lost earlier version looked like temporary job data.

**Cause.** Every owner but `object` had that label.

**Fix.** Each owner has its own label. The report still has no version ID. No cost.

**Test.** `TestFsckNamesANoncurrentVersion`.
