# N77: a stopped replica blocked the truncation of its node's log

**Found by** a model's review of the code.

**Symptom.** After `EMFILE` in one replica, every checkpoint of the node failed, and the shared log grew until a restart.

**Cause.** A checkpoint omitted all applied entries, and so waited for the commit of the open batch, which the stopped applier had dropped.

**Fix.** A checkpoint, and the compaction of the log in memory, keep the entries after the database's last commit. Nothing waits for the open batch.

**Cost.** A checkpoint also rewrites the entries of each open batch, which holds at most 200 ms of writes.

**Test.** `TestStoppedReplicaNeitherBlocksACheckpointNorLosesItsOpenBatch`.
