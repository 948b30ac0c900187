# N841: a restart waited for compactions

**Found by** a model tester of the network.

**Symptom.** After a crash, a metadata node waited up to 19 s before it served any shard.

**Cause.** `pebble.Open` starts the compactions that are due and waits for them, and they run paced, in a slot that all databases share.

**Fix.** A compaction scheduler that grants nothing until the database is open. The databases still open one after another. In the rerun no host waited, but on five overloaded cores all shards still took 23 s to serve, probably for the replay of the log.

**Cost.** Pebble's default scheduler is not exported, so its limit is written again, against an experimental interface.

**Test.** `TestDatabaseOpensBeforeItsCompactions`.

**On 500 machines,** at 1e6385e3 with 24 million records, every node was killed during 15,000 writes a second, and started 12 s later with an empty page cache. That is no power loss: unsynced writes survived.
All ten metadata hosts had started within 0.8 s, and the first leaders followed 0.3 s later. Replicas then reported their backlog of entries, two groups missed a status request's deadline within the first 10 s, and at 10 s all had a leader.
My probe recorded the wrong exit status, so the moment at which every shard served is not known, and the target of 8 s was not shown.
[A real power loss](../faults-on-many-machines.md#a-power-loss) later took 5.4 s.
