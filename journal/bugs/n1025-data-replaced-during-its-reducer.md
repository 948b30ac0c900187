# N1025: an index outlasts data that was replaced during its reducer

**Found by** two model testers of the fix of N907, independently.

**Symptom.** A map published a BAM, and the job's reducer indexed it. The BAM was replaced before the reducer ended. A later task with the sidecar counted 0 of 50 reads and succeeded.

**Cause.** The scheduler took the data's checksum from the object that the key had when the index was reserved. It recorded nothing for another writer's object, and with `--reuse` the other job's checksum.

**Fix.** The checksum comes from the committed results of the earlier stages, which are what a reducer's files are verified against; see [stale files](../stale-files.md).

**Test.** `TestIndexIsCheckedAgainstDataThatWasReplacedDuringItsReducer`.
