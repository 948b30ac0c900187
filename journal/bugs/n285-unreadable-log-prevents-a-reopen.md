# N285: an unreadable sector of the log kept replicas stopped after a write fault

**Found by** a model tester of the last fixes.

**Symptom.** After a write fault of 1 s, a node with one unreadable sector in its Raft log tried to reopen its replicas every 5 s, until it was restarted. Nothing was lost.

**Cause.** Since N271, a reopen skipped no unreadable segment, because a passing fault of all nodes would drop their entries.

**Fix.** After a failed reopen, the node reads from every group. If all answer, each has a quorum without this node, and the next attempt skips the segment as a new process does.

**Cost.** One more failed attempt, so 5 s. While any group has no quorum, only a restart skips the segment.

**Test.** `TestReopenSkipsAnUnreadableLogOnlyIfThePeersServe`, on a whole cluster.
