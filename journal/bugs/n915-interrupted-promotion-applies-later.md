# N915: an interrupted promotion takes effect later (partly fixed)

**Found by** a model's search for the mistake of [N912](n912-failed-rollback-applied-later.md) elsewhere. It is shown in package consensus, and not on a cluster.

**Symptom.** During `site remove --force`, or a restore that is no rollback, the promoted node is cut off or crashes before any peer hears of its epoch. The command fails.
If the lost replicas return and nobody repeats it, the group confirms writes again. The promoted node then supersedes them at its return. Their bytes are kept.

**Cause.** A later generation supersedes a replica at any time. The group has no quorum when the command runs, so it cannot commit a fence, as a rollback does.

**Rejected by reasoning.** The peers could refuse an epoch that has no second voter, if both sites have acknowledged an entry since their suspension. But the promoted replica is then a second leader, which must be
reset by an earlier generation, and the replicas of the lost site were never suspended.
Survivors that adopt the new epoch in advance would supersede the returning replicas, which may have confirmed entries that only the promoted one shared. A mark of the new epoch is not durable, and does not bind a leader that was only paused.

**Fix.** Before it promotes a node, the command announces that to every other replica that it has suspended. Each records the node in its log, and takes part only in probes until a later epoch supersedes it.
No write is confirmed without a replica of each data site, so one blocked site suffices.

The cancellation needs no message of its own. A suspended replica takes no envelope, and the announcement changes the peer epoch that the named node has to echo. So an echo in the old recovery epoch proves that its suspension has ended without a promotion.

**Cost.** One round trip and one sync before a promotion. If the named node dies, its group waits for that node or for a repeated command, even if it was never promoted. A replica that stops between its suspension and the announcement fails the command.

**Still open** if the promoted replica's partner in its site did not answer, or had a failed disk, and too few others were reached to deny a quorum. Those that return then know nothing of the command, and nothing that they can reach does.
A site whose two replicas are blocked or dead can also regain one by a rebuild, if the other three have a quorum.

| Tried for the rest | Result |
| --- | --- |
| A replica that follows a leader with both sites refuses to be superseded (built) | The old group kept the later write, and the promoted replica read count 0 instead of 1 for as long as it ran. A loss became two groups that answer |
| That, and the promoted replica yields (reasoned) | It answers until it hears the others. In the control group it has by then spread a map whose version the old group never reaches. A rollback would yield too, to a replica that had missed it |
| A start voids a promotion that has never led (reasoned) | It covers a crash in the first moments, but neither a later one nor a cut, and the replica may have applied uncommitted entries |
| Announce to the site's gateways and storage nodes (reasoned) | A deletion through the other site is confirmed without any of them |

So the four replicas that return cannot be stopped, as in [K6](k6-forced-removal-of-a-running-site.md), and at the promoted node's return one of two histories has to go. The command needs `--accept-data-loss` or `--force` in this case.

**Tests.** `TestInterruptedPromotionStopsTheSurvivors`, `TestSurvivorsResumeIfTheAnnouncedNodeWasNotPromoted`, and `TestKnownBugInterruptedPromotionSupersedesLaterWrites` for the rest.
