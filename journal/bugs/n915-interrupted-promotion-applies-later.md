# N915: an interrupted promotion takes effect later

**Found by** a model's search for the mistake of [N912](n912-failed-rollback-applied-later.md) elsewhere. It is shown in package consensus, and not on a cluster.

**Symptom.** During `site remove --force`, or a restore that is no rollback, the promoted node is cut off or crashes before any peer hears of its epoch. The command fails.
If the lost replicas return and nobody repeats it, the group confirms writes again. The promoted node then supersedes them at its return. Their bytes are kept.

**Cause.** A later generation supersedes a replica at any time. The group has no quorum when the command runs, so it cannot commit a fence, as a rollback does.

**Not fixed,** and no fix was built. The peers could refuse an epoch that has no second voter, if both sites have acknowledged an entry since their suspension. But the promoted replica is then a second leader, which must be
reset by an earlier generation, and the replicas of the lost site were never suspended. A durable suspension on the survivors is the other candidate; it needs a way to be cancelled.

**Test.** `TestKnownBugInterruptedPromotionSupersedesLaterWrites`.
