# N1029: a promotion empties the partner before its copy

**Found by** a model tester of the fix of [N915](n915-interrupted-promotion-applies-later.md). The window is as old as [forced recovery](../forced-recovery.md); the advice that led into it was new.

**Symptom.** A site and the witness were lost. The promoted node crashed 0.2 s after its promotion, and was started with an empty disk, as the manual advised. Three of four shards were empty, and 36 of 48 confirmed objects gave 503.

**Cause.** The first envelope of a new epoch makes a replica set its database aside and drop its log. It has a copy again only after a snapshot, and no command reads the database that it has kept.

**First response.** The manual stopped advising an empty disk, and had steps to rename the kept database by hand. They recovered the tester's 48 objects, but without the log, so unapplied entries needed a salvage.

**Options** (all reasoned; only the last was built).

| Option | Obstacle |
| --- | --- |
| Reset at the first append, not at the first envelope | The snapshot's transfer is most of the window at size |
| Keep the state in place until a snapshot has been downloaded | Every recovery changes: the replica must stop leading and answering without a reset, and a restore, which waits for a second replica in the new epoch, would wait for a whole snapshot. Limiting it to replicas with an announcement fails, because an empty replica spreads the epoch too |
| Keep a log that is a prefix of the promoted one, and only adopt the term | It saves the copy, but the envelope must prove the prefix, and it covers no installed backup |
| Put the kept state back automatically | Nothing tells a lost promoted node from one that is down |
| A repeated command promotes the kept state | A preview must report it without opening it, and tell it from that of an earlier recovery |

**Fix.** A reset writes the unapplied end of the log and its membership into the directory that it sets aside. While a replica without a leader is behind that log, inspections report the kept log in place of its own, as `recovering`.
So `site remove --force` and `admin restore` choose it by their usual rule, and the first needs `--accept-data-loss`, because the promoted node may have had more. No message changes, and the kept state takes part in Raft only after its promotion.

Its promotion has three durable steps: the present database is moved away, the promoted log is written, and the next start moves back the database that this log continues. After a crash before the second, the command can be repeated.
After a later one, the start completes it. The same rule repairs a crash within an ordinary reset, which used to leave a log without a database.

Any entry of the new epoch outranks the kept log, so the state of an earlier recovery is not reported. The first version had an exception, found by reading it again: a promotion that yields to another lineage of its
generation may have the higher term, and would have outranked every later entry. Its log is not kept. A replica's removal deletes its kept logs.

**Cost.** One small file and two more syncs in each reset.

**Result.** The tester's case, followed by the command with `--accept-data-loss`: 35 of 48 objects gave 503 before, and none after. All 48 were also readable if the node stayed down, and with `admin restore --yes --force`. One run each.

**Tests.** `TestSupersededStateSurvivesTheLossOfThePromotedNode`, `TestPromotionOfASupersededStateSurvivesCrashes`, `TestUnusableSupersededStateIsNotReported` and `TestAbandonedLineageIsNotReported`.

**Which states are offered.** The first version also offered the state that a rollback had discarded: [N1050](n1050-restore-undid-a-rollback.md). The second kept a log only after an announcement, and after the finalization,
which left the manual steps to a replica that was down during the command. Now every reset keeps its log, and the epoch's nonce says which generations it continues. `TestSupersededStateOutlastsAnUnannouncedPromotion` covers that replica.
Version 4 keeps no log and sends no nonce, so the manual steps remain for its nodes.
