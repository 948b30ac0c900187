# N841: a restart waited for compactions

**Found by** a model tester of the network.

**Symptom.** After a crash, a metadata node waited up to 19 s before it served any shard.

**Cause.** `pebble.Open` starts the compactions that are due and waits for them, and they run paced, in a slot that all databases share.

**Fix.** A compaction scheduler that grants nothing until the database is open. The databases still open one after another. In the rerun no host waited, but on five overloaded cores all shards still took 23 s to serve, probably for the replay of the log.

**Cost.** Pebble's default scheduler is not exported, so its limit is written again, against an experimental interface.

**Test.** `TestDatabaseOpensBeforeItsCompactions`.
