# N63: one damaged inode kept a node from starting

**Found by** a model tester of the stored bytes.

**Symptom.** A storage node exited at every start with `stat ....segment: bad message`.

**Cause.** Recovery returned the errors of `Stat` and `Open` unclassified, and skipped a segment only for `Corrupt`. A file in `incoming/` that could not be
removed had the same effect.

**Fix.** Recovery skips such a segment and leaves its files, and reconciliation fetches its copies. A failed removal in `incoming/` is logged.

**Cost.** None.

**Test.** `TestDamagedInodeAffectsOnlyItsOwnCopies`.
