# N1181: the deletion of duplicates lost the copies of a later backup

**Found by** a model tester's reading of the fix of [N1057](n1057-rollback-filled-a-site.md), and reproduced in a cluster of one process.

**Symptom.** An object's copies moved between two backups, and the old ones had not been collected, as when their nodes are down. A rollback to the earlier backup deleted the new copies on nearly full nodes, as duplicates of the old ones.
A rollback to the later backup then named the deleted copies, and its garbage queue deleted the old ones. No copy was left.

**Cause.** The rule assumed that the surviving copy can be linked again by its label after any restore. That holds unless the restored queue has it.

**Fix.** A duplicate goes only in favor of a copy that its node has received since the last recovery, and so has not kept. Only a backup of this epoch can queue that one, and it then names a successor.
This also keeps two passes on both sides of a restore from deleting each other's survivor.

That alone could have brought N1057 back, because a node also keeps the copies that arrive before it has noticed the new epoch. So a shard's leader now waits until its term is in both sites, and tells each target of the epoch before its first repair.
That also ends a limit of N1057: a copy that could not be linked yet was kept, and took the last free space. Its test had to stop a node to avoid that.

**A wrong guess.** That test failed once in 47 runs with no copy linked, which was blamed on such copies. It still failed in about one of eight loaded runs afterwards, and the logs showed two other causes.

- A drain's evacuation and the audit can both copy an object. The loser is an orphan for about 10 s, so a rollback in that time keeps it, and on the test's node those took all the free space. The test now moves the copies itself. In a cluster they stay until their object has a new copy, or until `gc --delete-kept`.
- One run stalled for 48 s, which fits a pass that had waited 5 s for a restored shard, and then paused for ten times that. The pause now follows the shorter of the last two passes.

| Rejected by reasoning | Why |
| --- | --- |
| Delete only copies that the shard calls unreferenceable | The copy in question can be one |
| A restore drops its garbage queue | Salvage would return objects that were deleted before the backup |
| Collect no garbage until the restore's check has ended | One unreadable object would stop all collection |

**Cost.** One call for each duplicate, and one for each shard and target after a restore. A duplicate whose partner is on a node of version 4, or precedes the last recovery or power loss, stays until `gc --delete-kept`.

**Tests.** `TestRollbackDeletesNoCopyThatALaterBackupNeeds`. `TestRollbackRepairsMoreMovedCopiesThanTheFreeSpaceHolds` no longer stops the node, and passed 48 of 48 loaded runs, in at most 18 s.
