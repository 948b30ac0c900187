# N1140: a result that waited was confirmed with a copy that had been lost

**Found by** a model tester of the core. It is the sibling of [N875](n875-early-copy-was-not-checked-again.md).

**Symptom.** A task published twelve small files and a large one over a slow link. While the large one travelled, the other site's node of the small ones restarted with an empty disk. The job succeeded 20 to 40 s later, the status was healthy, and after the loss of the task's site up to twelve files gave 503.

**Cause.** Two mechanisms each relied on the other. The writer took an acknowledgement as valid for ever; N875 rechecked only inside one blob's replication. The emptied node's reconciliation compares its store with records, and a waiting result has none. Its repeats follow after 15 s, 2 min, 16 min and 2 h, so the longer a result had waited, the longer it had one copy. The same held for stdout, for a result that waits for a key, a quota, a backup or a scheduler, for a file between its reservation and its link, and for a small copy between two attempts during a site's outage.

**Fix.** Two layers.

- *The node.* Before it scans a shard, a reconciliation lists the shard's open tickets. A ticket that is closed by then has its record, which the scan finds. The node polls the others, unless it has their copy, with the orphan sweep's query, and repairs a copy as soon as it is referenced. That covers every kind of write and wait, and old disks as well as empty ones. It needs no new message, so it works beside version 4.
- *The writer.* After a task's last transfer, its node asks each other holder once for the files' copies that are over 2 s old, and replaces the lost ones and those of a failed node. A repeated attempt to store a small blob checks the copies of earlier attempts.

**What remains.** If the disk is emptied after the task's report, the result is still committed, and the repair starts within about a second of that, as it would had the disk been lost just after the commit. A ticket that its writer has not reported at the node's start (for about a second, and longer on a busy node of a large job) is found by the next reconciliation, 15 s later.

**Options that were not taken** (by reasoning, not measured).

| Option | Why not |
| --- | --- |
| Each result carries its stores' incarnations, and the scheduler compares them | It learns of restarts late, through heartbeats. It cannot cover the wait inside a shard or before a link, and its only remedy is to run the task again |
| An emptied node raises the placement epoch | A node cannot tell that its disk is old. Every waiting result of the cluster would run again |
| Reconcile every 15 s while any earlier ticket is open | One long upload would make the node scan all its records for hours |
| Replace the copies of a node that does not answer in 3 s, as N875 does | A task has up to 10,000 files, and their transfer would add to the load that delayed the answer. The first layer covers that node |

**Cost.** A task whose files are stored within 2 s sends nothing more; another sends one call to each holder. A reconciliation reads each shard's table of writers once. While a ticket from before it stays open, the node sends that shard two queries a second, and fewer in a large cluster or with many tickets.

**Tests.** `TestCopyThatIsLinkedAfterItsDiskWasEmptiedIsRestored`, `TestCopiesThatAreLostWhileTheirWritersWaitAreReplaced` and `TestSmallCopyThatIsLostBetweenTwoAttemptsIsReplaced`.
