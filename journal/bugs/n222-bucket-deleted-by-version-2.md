# N222: restored shards kept a bucket that version 2 had deleted

**Found by** a model tester of the fix of [N178](n178-rolled-back-map-deleted-a-bucket.md), which caused it.

**Symptom.** Shards were restored from a backup of version 2. The status stayed `unavailable` for records that no name reached, and no command removed them.

**Cause.** Version 2 wrote no tombstones.

**Fix.** `admin gc --delete-kept` also empties a bucket that the map lacks although its epoch has passed that ID. Nothing does so by itself, because a rolled-back map looks the same.

**Cost.** During an unnoticed rollback of the control group, that command deletes the lost buckets' objects, as it deletes the kept copies of a rolled-back shard.

**Test.** The end of `TestShardsKeepTheBucketsOfARolledBackControlGroup`.
