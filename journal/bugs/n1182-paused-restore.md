# N1182: a restore whose gateway paused replaced a group that had recovered

**Found by** a model tester's reading of the code, and reproduced on real processes.

**Symptom.** `admin restore DIRECTORY --force` had planned to install the backup. Before it suspended the replicas, a node returned on its intact disk, and the group confirmed a write.
The restore then succeeded, and that write gave 404. Its bytes were kept.

**Cause.** The restore suspended the replicas to fix their logs, but kept the decisions of its plan. A forced site removal already plans again at that point.

**Fix.** After the suspension, the request fails without a change if a replica of the plan is silent, if the choice between the backup and a replica would differ, or if the group has a more current log and no longer counts as lost.
Requiring only that it still counts as lost was rejected by reasoning: that verdict can lapse during a probe, and it lags behind a return. The log alone does not decide, because a halted group appends an entry at each election.

After that point, an announcement, a promotion and an installation each require the suspension, which lasts 15 s. A rollback's halt does not, which was overlooked: see [N1186](n1186-paused-rollback-halted-the-shards.md).

**Cost.** Such a request leaves the group suspended for those 15 s. A replica that stops between the plan and the suspension fails the command, which can be repeated.

**Result.** On real processes, a silent node stretches the plan's last inspection to 1.5 s, and the gateway got SIGSTOP in that time. Before the fix, 8 of 8 later writes gave 404. After it, three runs were refused and kept all eight.

**Test.** `TestPausedRestoreKeepsTheWritesAfterAnIntactReplicaHasReturned`.
