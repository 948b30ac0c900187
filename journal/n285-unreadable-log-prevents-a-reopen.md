# N285: an unreadable sector of the log keeps replicas stopped after a write fault

**Found by** a model tester of the last fixes. **Open.**

**Symptom.** After a write fault of 1 s, a node with one unreadable sector in its Raft log tried to reopen its replicas every 5 s, until it was restarted. Nothing was lost.

**Cause.** Since N271, a reopen skips no unreadable segment, because a passing fault of all nodes would drop their entries. Version 2 needed a restart after every write fault.

**Change.** The error now says that a restart helps. No fix was tried; it would have to ask the peers before the log is open.

**Test.** `TestKnownBugUnreadableSegmentPreventsAReopen`, on the log alone.
