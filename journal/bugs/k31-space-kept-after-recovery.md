# K31: space that was not reclaimed

**Found by** a model's review of the code and the documents.

**Symptom.** Orphans from before a restore, an upgrade or a node's first mark, superseded databases, and one row for each expired writer stay on disk.

**Cause.** The first two may be the last copy of a confirmed write, which only an operator can rule out. No command deleted the databases.

**Fix.** Partial. `admin gc --delete-kept` deletes all such orphans (N48), and then the superseded databases of the live metadata nodes. No cost.

**Still open.** An expired writer's row is what refuses its late writes and condemns the copies of a node that returns late, and neither has a time limit.
Writer IDs are random, so no watermark can replace the rows. Without its row, a paused writer's first command would register it again, and could link copies that were already collected.
A weekly restart of 1,200 nodes adds about 1.2 MB a year to a shard.

**Test.** `TestDeleteKeptDeletesSupersededDatabases`; `TestExpiredWriterKeepsItsRow` shows the rest.
