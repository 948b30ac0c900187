# K28: stalled disks and failed syncs

**Found by** a model tester, for the stall, and a model's review of the code.

**Symptom.** A CopyObject hung for 62 s on a frozen file system. After one failed fsync, a metadata node's replicas stay stopped although the disk works again.

**Cause.** The check for a stall synced a clean directory, which a frozen file system does at once. After a failed fsync the page cache may differ from the
disk, and Pebble's state is undefined.

**Fix.** The check now writes and syncs a block, so the composition fails within 6 s.

After a failure, a metadata node syncs a test file every second. The stopped replicas keep reporting the cause until those tests have passed for a probation period.

- After an error of the log, or of a replica's applier, the node closes its metadata role and opens it again. That is the code of a restart: the log's last segment is rewritten, and each replica probes its peers.
- After Pebble's `Fatalf`, the node stops gracefully and exits with the cause. That goroutine stays parked and may hold Pebble's locks, so the databases cannot be closed.

A panic still ends the process, on purpose: to continue with a broken invariant could give wrong answers. That is the crash of one node.

| Rejected | Why |
| --- | --- |
| Repeat the fsync | The kernel may have marked the pages clean, so a second fsync can succeed without writing them. |
| Exit or reopen at once | A disk that keeps failing would end the node's uploads and tasks every few seconds, and the status would lose the cause. |

**Cost.** One synced block every 3 s of a long composition or repair. Without a supervisor, the exit also ends the node's other roles until it is started.

**Test.** `TestComposeFailsOnAFrozenFileSystem`, `TestReplicasRestartOnceAFailedDiskWorksAgain` and `TestRunEndsAfterAFatalDatabaseErrorOnceTheDiskWorks`.
On real processes under load, the writes of one metadata node and then of all seven failed for 3 s. The cluster became healthy by itself, with all 709 confirmed writes.
