# N1175: the orphans of a drain fill a node after a rollback

**Found by** a test that failed in one of eight loaded runs: [N1181](n1181-deleted-duplicate-of-a-later-backup.md) has the search. That test was changed to move its copies itself.
A model tester of the last fixes objected that this hid a fault of the system, and it does.

**Symptom.** After a drain and a rollback, repair finds no space on a nearly full node, and objects stay in one site. Nothing is lost.

**Cause.** A drain's evacuation and the audit can both copy an object, and the loser is an orphan until the next sweep. A rollback keeps every unreferenced copy, and deletes a duplicate only once its object has a copy of the new epoch. That needs room for one more.

**Open; no fix was built.** Deleting one of two kept copies with the same bytes is unsafe, because a later backup may name either, which was N1181. One claim for each object in repair would remove this source of orphans, but not a lost reply's.

**Test.** `TestKnownBugOrphanOfADrainFillsANodeAfterARollback` makes the orphan itself. Without that step the node has room, and the test fails.
