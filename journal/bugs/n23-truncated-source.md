# N23: a truncated copy was no source for repair

**Found by** a model tester of the stored bytes.

**Symptom.** One copy lacked its last 4 KiB and the other had a flipped bit in its first megabyte. Neither was repaired.

**Cause.** A copy whose data file had another size could not be opened at all.

**Fix.** It is flagged as corrupt, and still serves the blocks that pass their CRCs. Tasks and compositions, which use the whole file, still refuse it.

**Cost.** None.

**Test.** `TestTruncatedCopyIsASourceOfRepair`.
