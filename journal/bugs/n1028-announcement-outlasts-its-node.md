# N1028: an announced promotion outlasts its node

**Found by** a model tester of the fix of [N915](n915-interrupted-promotion-applies-later.md), which caused it.

**Symptom.** `site remove --force` was interrupted by the loss of the node that it would promote. The other sites returned, and the operator removed that node. Its partners took no entries, also after restarts.
The status was `healthy`, and one stopped node then stopped the shard's writes.

**Cause.** Only an envelope of the named node withdrew an announcement. The status showed a replica's blocker only for a group without a leader.

**Fix.** The node's removal from the cluster withdraws the announcement too. That is safe because a replica now refuses to be superseded by a removed node, which may come back with its promoted disk.
Its removal from the group alone does not count: a rebuild is automatic, and the node may still return.
A blocked replica of a group with a leader is reported as `recovering` with its blocker, so the status is `degraded` and `ok-to-stop` does not count it.

**Tests.** `TestRemovalOfThePromotedNodeEndsTheAnnouncement` and `TestBlockedReplicaOfAGroupWithALeaderIsNoVoter`.
