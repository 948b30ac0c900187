# N107: the status was healthy after a restore whose records named missing copies

**Found by** a model tester of the operator's tools.

**Symptom.** Copies had moved after the backup, by a drain or a site's removal and return. After the restore the status was `healthy`, and without the other site up to all objects were unreadable.

**Cause.** A storage node compared its disk with the records only on its own schedule, which grows to 14 days.

**Fix.** A node starts that comparison when a shard's mark reaches a later generation. Its heartbeat carries the sum of the generations that its last complete comparison covered. The status is
`degraded`, and a joining site stays so, while that is below the leaders' sum. A flag would have left a window until the node's next heartbeat.

**Cost.** One comparison on each storage node after a restore or a forced site removal.

**Test.** `TestRestoreIsHealthyOnlyOnceMissingCopiesAreRepaired`.
