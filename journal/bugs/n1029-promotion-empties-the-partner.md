# N1029: a promotion empties the partner before its copy (open)

**Found by** a model tester of the fix of [N915](n915-interrupted-promotion-applies-later.md). The window is as old as [forced recovery](../forced-recovery.md); the advice that led into it was new.

**Symptom.** A site and the witness were lost. The promoted node crashed 0.2 s after its promotion, and was started with an empty disk, as the manual advised. Three of four shards were empty, and 36 of 48 confirmed objects gave 503.

**Cause.** The first envelope of a new epoch makes a replica set its database aside and drop its log. It has a copy again only after a snapshot, and no command reads the database that it has kept.

**What changed.** The manual and the status no longer advise an empty disk, and the manual has the steps to put the kept database back. With those steps the tester's case read all 48 objects and accepted writes, in one run.
The log is gone, so entries that the partner had not applied need a salvage.

**Not fixed,** and no fix was built, because each option changes the protocol of recoveries too shortly before a release:

| Option | Obstacle |
| --- | --- |
| Reset at the first append, not at the first envelope | The snapshot's transfer is most of the window at size |
| Keep the state until the snapshot is installed | A replica would have two epochs at once, and must vote in neither |
| Keep a log that is a prefix of the promoted one, and only adopt the term | The most promising: it is the state of a replica that has copied a prefix, which the probe already handles, and it saves the copy. The envelope must prove the prefix, and tell a promotion from an installed backup |
| A repeated command puts the kept database back | A preview must report it without opening it, and tell it from that of an earlier recovery |

**Test.** `TestKnownBugPromotionEmptiesThePartnerBeforeItsCopy`.
