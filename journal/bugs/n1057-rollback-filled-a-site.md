# N1057: a rollback after a node's removal filled its site

**Found by** a model tester of the operator's tools. It needs no fault, and loses nothing.

**Symptom.** A site was 80% full after a drain. A rollback to a backup from before that drain filled it to 0 bytes. Writes got 503, the salvage lacked space, and `gc --delete-kept` was refused because of that salvage.

**Cause.** The restored records name the removed node, so repair copies each object again, beside its moved copy, which is kept. [N913](n913-restore-on-full-nodes-never-ended.md) deletes such duplicates only while the check links an unreadable record, and these were readable in the other site.

**Fix.** In a cluster that has been restored, the first shard's leader also deletes the duplicates on each node with less than a quarter of its space free, by the same rule. It pauses for ten times the duration of a pass.
A listing of kept copies now asks the shards only about those, and not about every copy.

**What failed.** The first version ran only while a salvage was pending. In the tester's script the salvage ended at once, and the site still filled.

**Limit.** Repair needs room for one object. [N1181](n1181-deleted-duplicate-of-a-later-backup.md) narrowed the rule, and ended the copies that were kept because the rollback refused their link.
Deleting one of two kept copies was rejected: one of them may be about to be linked, and two passes could then delete both.

**Test.** `TestRollbackRepairsMoreMovedCopiesThanTheFreeSpaceHolds`. The tester's script ends with a healthy cluster.
