# K28: stalled disks and failed syncs

**Found by** a model tester, for the stall, and a model's review of the code.

**Symptom.** A CopyObject hung for 62 s on a frozen file system. After one failed fsync, a metadata node's replicas stay stopped although the disk works again.

**Cause.** The check for a stall synced a clean directory, which a frozen file system does at once. After a failed fsync the page cache may differ from the
disk, and Pebble's state is undefined.

**Fix.** Partial. The check now writes and syncs a block, so the composition fails within 6 s.

Still open, by reasoning: the replicas need a restart of the process. Pebble cannot close a database after a fatal error, and an exit would stop the node's
other roles. The status names the failure, and the replicas are rebuilt on another node if the site has one. A panic still ends the process, on purpose: to
continue with a broken invariant could give wrong answers.

Three automatic recoveries were considered:

| Option | Why it was not built |
| --- | --- |
| Repeat the fsync | The kernel may have marked the pages clean, so a second fsync can succeed without writing them. |
| Reopen the role in the process | `Fatalf` parks a goroutine that may hold Pebble's locks, so closing can hang, and the old databases could still write into the reopened directories. For a failure of the log alone it is possible, but it needs new handlers on a running transport and a limit on repetitions. That was not attempted. |
| Exit, so that systemd restarts the node | It ends the node's uploads and tasks. A disk that keeps failing would do so every few seconds. |

**Cost.** One synced block every 3 s of a long composition or repair.

**Test.** `TestComposeFailsOnAFrozenFileSystem`; `TestKnownBugFailedSyncStopsReplicasUntilARestart` shows the rest.
