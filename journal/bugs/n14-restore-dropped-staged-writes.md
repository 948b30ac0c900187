# N14: a restore dropped confirmed writes

**Found by** a model tester of the operator's tools.

**Symptom.** After a backup under load, a drain and a restore, 7 to 15 of about 500 keys that were confirmed before the backup's instant gave 404.

**Cause.** A backup has confirmed writes whose finalization came later. The resolver probed their nodes after the restore, and took the refusal of the drained one as proof that the write was never confirmed.

**Fix.** A restore finalizes the backup's staged writes as unverified before any replica runs, and repair completes their copies. They [replace no version](k4-unverified-write-replaced-confirmed.md).
A backup of format version 4 also records which of them were aborted or stayed undecided.

**Overwrites.** Without that record, finalizing an overwrite that was never stored would end a confirmed version, and the resolver dropped one whose copies had both moved.
The restore now marks such a write, and every undecided one, as *restored*. No probe aborts it. The check after the restore looks for a moved copy by its label and links it, after which a resolver finalizes the write.
The check aborts it only once every storage node that is not removed has been searched. Until then the key gets 503, and the leader's log names it.
Failing the whole restore was rejected: nearly every snapshot under load has such a write.

**Still open.** Bytes that were never stored look like bytes that were deleted after a backup of version 2 or 3, which retains nothing.
A staged new key is then listed without bytes. A staged overwrite is dropped, and its predecessor, whose bytes were deleted too, fails to read.

**Test.** `TestRestoreFinalizesAStagedWrite`, `TestProbeDoesNotAbortARestoredOverwrite`, `TestRestoreFinalizesAnUndecidedWriteWhoseCopiesHaveMoved` and `TestRestoreListsNoStagedWriteThatWasNeverStored`.
