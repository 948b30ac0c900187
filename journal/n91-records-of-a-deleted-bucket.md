# N91: a restored shard kept the records of a deleted bucket

**Found by** a model tester of the operator's tools.

**Symptom.** No name reached those records. They had no bytes, so fsck failed, the status was `unavailable` and no drain ended.

**Cause.** The cleanup of deleted buckets required the shard's fence, which the backup predated.

**Fix.** A fresh map suffices. IDs are never reused, so a map of the bucket's epoch that has passed its ID and lacks it has deleted it. A bucket from before a
recovery of the control group is still kept; see K7. No cost.

**Test.** `TestShardWithoutTheFenceEmptiesADeletedBucket`.
