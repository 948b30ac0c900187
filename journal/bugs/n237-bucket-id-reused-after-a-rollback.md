# N237: a new bucket got the ID and the objects of a rolled-back one

**Found by** a model developer, by reading. It was reproduced on real processes.

**Symptom.** The control group and every mark were rolled back to before a bucket's creation, and the shards were not. The next bucket listed the lost one's object.

**Cause.** IDs derive from the map's version, which an [unnoticed rollback](k5-rollback-after-every-mark.md) repeats.

**Fix.** Before it creates a bucket, a gateway reads the bucket IDs of every shard, as it did for the first bucket. If one is ahead of the current map, it commits empty commands until the version has passed it.

**Rejected, by reasoning.** Skipping versions at each restart of the group would let a rolled-back map replace the gateways' later `known-map`.
An offset of the IDs would break the comparisons of IDs with versions in a restore and in `gc --delete-kept`.

**Cost.** CreateBucket of a new name gets 503 while a shard does not serve, like a listing. It reads one row for each bucket from each shard, unless its gateway has done so in the last 0.5 s.

**User IDs** repeat too: on real processes, a new user listed a lost user's job and read its logs. A job is now visible only if its owner's name matches as well, at no cost.
Skipping the IDs that jobs record was rejected, by reasoning: `admin user add` would read every job and need every shard, and a removed job's record has no owner ID.

That left the lost user's intermediate outputs, images and running jobs to the new one. So since format version 5, a user's ID is its creation time and 28 bits of its first key's random ID, in a range of its own.
Both were in the command already, and no code compares a user's ID with a map version. Random bits alone would change which administrator is the first. The first version ordered the users of one second at random, which made `TestManagesUsersKeysGroupsAndGrants` fail by chance, so an ID now also exceeds all present ones (`TestUserIDsOfOneSecondIncrease`). The ID takes 9 bytes instead of 1 or 2 in a bucket's or job's record.

A bucket's creation that is in progress during the rollback was not reproduced.

**Tests.** `TestNewBucketDoesNotGetTheIDOfARolledBackOne`, `TestUserWithARepeatedIDSeesNoJobOfItsPredecessor`, `TestNewUserDoesNotGetTheIDOfARolledBackOne`.
