# N242: a probe could end with the voters from before a replacement

**Found by** a model's review of [joint configurations](n199-site-loss-during-a-replica-move.md), and confirmed with Spin. It was not repeated on real processes.

**Symptom.** One replica stops applying and two lag during a replica move. Another then restarts with an empty disk, reaches only those three, and helps to elect a leader that lacks a committed entry.

**Cause.** A probe's replies named the applied membership. A replica acknowledges entries without applying them, so that could be two changes old, and majorities of the old and the new voters need not intersect.

**Fix.** A reply names the last membership that the replica knows to be committed. The append of each change carries the commit of the one before it.
A replica that has also lost its database still names the applied one. No cost.

**Test.** `TestProbeReplyNamesACommittedReplacementBeforeItIsApplied`, and `BUG_PROBE_REPORTS_APPLIED_MEMBERSHIP` in `test/model/joint.pml`.
