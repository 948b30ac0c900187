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

**Why no further fix exists.** Take two runs that end in a power loss. In one, a DELETE or PUT was confirmed and the disks then lost it. In the other it was never proposed. If all disks lose their last half second, both leave the same bytes everywhere.
Any rule that serves the old value in the second run serves it in the first, and one that refuses in both ends every restart after a power loss. These remaining options were reasoned, and not built:

| Option | Why it fails |
| --- | --- |
| Link the kept copies by their labels after a gap | A label does not say whether its write was confirmed, or refused with 412. A lost DELETE, tagging or completion leaves no copy |
| Answer 503 for the keys of kept copies until a salvage | Every power loss under load would block the keys that were in flight, and their listings, until an operator acts. It misses the same requests, and all if the storage disks are old too |
| Report `degraded` while copies are kept | The answers stay wrong, and an ordinary power loss gives the same report |
| Confirm a write only after the storage nodes have saved its mark | Each write waits for another sync and round trip, and the same accident rolls those disks back |

The fifth replica is protected only for entries that it knew to be committed: a longer log is normal after a power loss. An append does not show the conflict if
the rolled-back group repeats the term of that entry.

**Test.** `TestRollbackAfterEveryMarkKeepsTheCopiesForSalvage`, `TestRolledBackGroupHaltsAndKeepsAnIntactReplica` and `TestOnlyARestartOfMostReplicasIsAGap`.
`TestKnownBugRollbackAfterEveryMarkLosesAWrite` shows the rest. `test/model/rollback.pml` checks both rules, and led to [N189](n189-replica-verified-too-early.md).
