# N34: the status was healthy while a removed node's objects had one copy

**Found by** a model tester of the operator's tools.

**Symptom.** `node remove --force` of a dead storage node changed the verdict from `degraded` to `healthy`, with half of the objects in one site.

**Cause.** The verdict came from heartbeats, and a removed node sends none.

**Fix.** The status reads each shard's copy index for the removed storage nodes. Their rows count as pending repairs, and as unreadable objects if no other
holder is live. A node that records name and that has not compared its disk with the shards since its start makes the verdict `degraded` too, as does a failure
of these reads.

**Cost.** One index read for each shard and removed or starting storage node. After a storage node's restart, `healthy` returns only after its first
reconciliation.

**Test.** `TestStatusCountsTheCopiesOfRemovedNodes`.
