# N178: shards deleted the objects of a bucket that a rolled-back map lacked

**Found by** a model's review of the fix of [N91](n91-records-of-a-deleted-bucket.md), and reproduced on real processes.

**Symptom.** The control group's five nodes ran on old disks for under a minute, with a new storage node as the only holder of marks. A shard with replicas on other nodes had lost nothing.
After the current disks had returned, all 20 objects of a later bucket gave 404, their bytes were gone, and the status was `healthy`.

**Cause.** A map that lacked a bucket and whose version had passed its ID counted as proof of its deletion. The rolled-back map passed that ID as the nodes registered.
`admin restore` alone was safe, because it starts a new epoch.

**Fix.** The deletion of a bucket writes a tombstone in the control database, and only that lets a shard drop the records. This also covers a bucket from before a recovery, which was never emptied.

Requiring the shard's fence again was rejected: a change of versioning leaves one too.

**Cost.** A key of 9 bytes for each deleted bucket, for ever. A shard makes one read of the control group in each pass for each lost bucket.
A bucket that version 2 deleted has no tombstone, so uploads that its deletion left stay for `--upload-lifetime`.

**Still open.** A bucket that is created during such an unnoticed rollback can get the ID of a lost one. By reasoning, that needs a gateway without a newer mark; see [K5](k5-rollback-after-every-mark.md).

**Test.** `TestShardsKeepTheBucketsOfARolledBackControlGroup`.
