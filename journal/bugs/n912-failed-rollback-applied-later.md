# N912: a failed rollback took effect later

**Found by** a model tester of the operator's tools.

**Symptom.** A node crashed between installing a shard's backup and announcing it. The other replicas served again. At its return, 22 of 40 later writes gave 404 in a `healthy` cluster, also locked ones.

**Cause.** A later generation supersedes a replica at any time, and the rollback's durable fence stopped only locks. Its removal asked only the nodes that were still assigned to the shard.

**Fix.** The fence stops all writes to buckets, and its removal needs every metadata node to answer. The control group has no fence, so it is replaced first, and the shards follow once a second replica has its new epoch.
Rejected by reasoning: a node that discards its installed backup at a start does not cover a pause, and replicas that refuse the new epoch would leave two leaders.

A model tester then showed that any answer is too little: a starting node answers before its shards run, and 2 to 24 writes that followed the ending were undone.
So each node must report its replica or that it has none, and all replicas of a group must have one epoch. Before the finalization the fix does not apply; see [N924](n924-rollback-before-finalization.md).

**Cost.** After an interrupted rollback, writes get 503 until the operator repeats or ends it. The status says so.

**Test.** `TestInterruptedRollbackConfirmsNoWriteUntilEveryNodeHasAnswered`, `TestEpochsOfAReturningNodeAreInspected`.
