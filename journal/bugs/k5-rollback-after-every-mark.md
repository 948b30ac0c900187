# K5: a rollback after every mark goes unnoticed

**Found by** a model's review of the code and the documents.

**Symptom.** Four or five replicas return to a moment after every mark, and the confirming gateways have crashed. The last writes are lost. Their copies were
then deleted as orphans, and a fifth replica that still had the writes was overwritten.

**Cause.** Marks are saved up to 0.5 s after a write is confirmed.

**Fix.** Partial, in `internal/consensus/rollback.go`.

- A leader that counted the vote of a replica for which too few running peers have vouched starts its term with an even nonce. The database records the last
  such entry, and a storage node whose mark passes it keeps its copies. `admin salvage` recovers them by name. This also covers the starts without valid marks.
- A replica that has committed an entry which its leader's log or snapshot lacks accepts neither, and halts the group like a late mark.

**Cost.** After a restart of most metadata nodes at once, the copies of the writes that were then in flight stay until `admin gc --delete-kept`. A node's mark
file grows by about 20 bytes for each writer and shard of its copies.

**Still open.** The records of those writes are lost, and the group answers without them. No rule at the restart can prevent that, because the disks equal those of
a run in which the last writes stored their copies and were never proposed. Two options were built as prototypes, and not kept:

- A gateway synced its marks before it answered a PUT. On real processes, all nodes were killed directly after a PUT, and the metadata and the other nodes' marks were rolled back by 1 s.
  The GET then got 503 instead of the old bytes. It still returned the old bytes if that gateway stayed down, or if its disk was rolled back too, as by the same accident.
  So the option restores no write and detects only some losses, and every mutation would wait for its gateway's disk.
- A replica that no running peer vouches for waited for all five. That cannot help if all five are rolled back, and one dead node then stops a restart: `TestFullRestartWithOneNodeDown` and two other tests failed.

The fifth replica is protected only for entries that it knew to be committed: a longer log is normal after a power loss. An append does not show the conflict if
the rolled-back group repeats the term of that entry.

**Test.** `TestRollbackAfterEveryMarkKeepsTheCopiesForSalvage`, `TestRolledBackGroupHaltsAndKeepsAnIntactReplica` and `TestOnlyARestartOfMostReplicasIsAGap`.
`TestRollbackAfterEveryMarkLosesAWrite` shows the rest. `test/model/rollback.pml` checks both rules, and led to [N189](n189-replica-verified-too-early.md).
