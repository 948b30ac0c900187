# N91: a restored shard kept the records of a deleted bucket

**Found by** a model tester of the operator's tools.

**Symptom.** No name reached those records. They had no bytes, so fsck failed, the status was `unavailable` and no drain ended.

**Cause.** The cleanup of deleted buckets required the shard's fence, which the backup predated.

**Fix.** The cleanup needs no fence. At first it took a bucket's absence from a fresh map as proof, which [lost data](n178-rolled-back-map-deleted-a-bucket.md); it now needs the bucket's tombstone.

**Test.** `TestShardWithoutTheFenceEmptiesADeletedBucket`.
