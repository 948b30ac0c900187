# N75: a deleted bucket's pinned versions left the quota

**Found by** a model tester of the clients.

**Symptom.** A user kept 32 MB readable under a quota of 10 MB, by deleting each bucket while a failed job pinned its object.

**Cause.** Usage was summed over the buckets in the map.

**Fix.** A deletion records the owner in each shard's counters of the bucket, which are charged until the pins end. Buckets that were deleted before the upgrade stay uncharged.

**Test.** `TestPinnedVersionsOfADeletedBucketStayCharged`.
