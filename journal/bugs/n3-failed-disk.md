# N3: the copies on a failed disk were never repaired

**Found by** a model tester of the stored bytes.

**Symptom.** A running storage node whose file system answered EIO stayed `live`, and the status `healthy`. 10 of 10 copies were unrepaired after 12 times
`--repair-delay`.

**Cause.** Only a missing heartbeat made a node lost, and a repair that could not write retried on the same disk without a limit.

**Fix.** The store writes, syncs and reads one block every 5 s. After two failed checks, or one that hangs for 30 s, its heartbeat names the error. Placement,
scheduling, repair and the status then treat its copies as those of a dead node. A lack of space, memory or descriptors is no failure. A copy whose restoration
fails twice with a write error moves to another node, which covers a disk that fails only in part. The process does not exit, because its other roles may still
work.

**Cost.** One synced write of 4 KiB for each node every 5 s.

**Test.** `TestRunningNodeWithAFailedDiskIsLost`, `TestCopyThatItsNodeCannotStoreAgainMovesToAnotherNode`, `TestOnlyRepeatedDiskErrorsAreAFailure`,
`TestHungDiskIsAFailure`.
