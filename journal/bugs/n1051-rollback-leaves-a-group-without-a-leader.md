# N1051: a rollback leaves a group without a leader

**Found by** a model tester of the fix of [N1029](n1029-promotion-empties-the-partner.md), together with [N1050](n1050-restore-undid-a-rollback.md).

**Symptom.** A rollback exited with 0, and the node that had installed a shard then lost its disk. In five of eight such runs the shard had no leader,
and `admin restore DIRECTORY` was refused with "no Raft group has lost metadata".

**Cause.** A new epoch has one voter until a learner has copied it, which the command did not wait for. In the logs of a repeated run, the others were still learners.
A learner does not campaign, and the emptied voter stays behind its probe. Only marks made a group count as lost, and a replica that has followed a leader, or whose peers have the log, is behind none.
The first guess, that all replicas were empty, is only the earliest part of the window.

**Fix.** Both halves.

- The command also waits until each group has a second voter, unless no other replica runs. It fails if a group stays lost for 10 s meanwhile, where it used to wait for an hour.
- A group without a leader counts as lost if no log reaches the latest epoch, or if only a learner has the most current log and half the voters are behind their probes. The restore continues from that learner or from the backup.

| Rejected by reasoning | Why |
| --- | --- |
| The gateway waits for the second voter | A snapshot outlasts the request's 100 s at size |
| The learner takes over by itself | The only voter committed alone, so entries may be lost. That needs an operator and a new epoch |
| Probes ignore learners | The emptied voter would elect itself |

**Cost.** With `--no-salvage`, the command ends after one snapshot of each group. With a salvage it already waited for all replicas.

**Result.** On real processes, the installing node lost its disk at the first reset of a peer, at the first learner, and at the first snapshot, for shards and for the control group.
No such rollback exited with 0. Each time the status asked for a restore. In five runs that returned all 24 saved objects and none of the 24 undone ones.
In the sixth, the control group was lost before any shard had returned, so the status then asked to repeat the rollback.
If the disk is lost before the group's first election, the rollback fails only at its timeout of 100 s.

**Tests.** `TestGroupWithoutAnElectableLogIsLost`, `TestRestoreWaitsForASecondVoter` and `TestRestoreFailsIfAGroupStaysLost`. Each fails without its part of the fix.
