# N237: a new bucket got the ID and the objects of a rolled-back one

**Found by** a model developer, by reading. It was reproduced on real processes.

**Symptom.** The control group and every mark were rolled back to before a bucket's creation, and the shards were not. The next bucket listed the lost one's object.

**Cause.** IDs derive from the map's version, which an [unnoticed rollback](k5-rollback-after-every-mark.md) repeats.

**Fix.** Before it creates a bucket, a gateway reads the bucket IDs of every shard, as it did for the first bucket. If one is ahead of the current map, it commits empty commands until the version has passed it.

**Rejected, by reasoning.** Skipping versions at each restart of the group would let a rolled-back map replace the gateways' later `known-map`.
An offset of the IDs would break the comparisons of IDs with versions in a restore and in `gc --delete-kept`.

**Cost.** CreateBucket of a new name gets 503 while a shard does not serve, like a listing. It reads one row for each bucket from each shard, unless its gateway has done so in the last 0.5 s.

**Not covered,** as part of K5, and not reproduced: a creation that is in progress during the rollback, and the IDs of users, which their jobs record.

**Test.** `TestNewBucketDoesNotGetTheIDOfARolledBackOne`.
