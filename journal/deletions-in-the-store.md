# What deletes a version or a copy in the store

A deletion needs a proof. This lists the paths of the store's own work, from reading them after [N783](bugs/n783-unfinished-backup-ended-the-finished-one.md) and [N785](bugs/n785-restore-deleted-published-files.md).

## Versions and records

| Path | Relies on | Test |
| --- | --- | --- |
| Lifecycle: a current or noncurrent version, a marker, an upload | An enabled rule of the bucket's generation, which the shard checks with the version's index or ordinal and its lock; a time that the replicas' clocks agree on. A restore disables rules that may have changed, and counts days anew. | `TestRestoreFromAnOldReplicaRevivesNoKeyOrLifecycleRule` |
| `--upload-lifetime` | The upload's age by the same clocks. The shard orders the abort and a completion. | |
| A deleted bucket's records | Its tombstone in the control group, or `--delete-kept` within one epoch | `TestShardsKeepTheBucketsOfARolledBackControlGroup` |
| A version that only pins retain | No pin with an index in its lifetime matches its key, and later pins have later indexes | The shard's model test |
| A row that only backups retain | No backup in the range of its key is left, and later backups have higher numbers | `TestBackupsRetainAndCountExactlyWhatTheyList` |
| A backup's retention | A later backup that every shard had when it finished; the operator; its limit; or a timeout, only if shard 0 has not finished it | `TestInterruptedBackupsEndByThemselvesAndSpareTheFinishedOne` |
| A restore: later records | The operator's command. Their copies are kept. Writes are fenced from before the first group is replaced. | `TestRecoveriesLoseNoConfirmedWrite` |
| A restore: pins and intermediate objects | Their jobs end in the same entry. The copies of staged files are kept. | `TestRestoreQueuesNoCopyOfAStagedFile` |
| A restore: an undecided write | The backup's list of aborted writes, or a search of every storage node. Its original copies are kept. | `TestRestoreFinalizesAnUndecidedWriteWhoseCopiesHaveMoved` |
| Salvage | Creates only. It replaces an earlier salvaged object of the same size and checksum that has no confirmed copy, on the condition of its ETag. | `TestSalvageRefillsAnEarlierSalvagedObjectWhoseCopiesHaveMoved` |

## Copies

| Path | Relies on | Test |
| --- | --- | --- |
| The garbage queue | An entry, durable in both sites, that has unlinked the copy, in a history that has the node's mark. It ignores the kept set, so a restored shard must queue nothing that a lost entry may have linked elsewhere. Only a staged file changes its key without new copies. | `TestRestoreQueuesNoCopyOfAStagedFile` |
| Orphans | The shard calls the ID unreferenceable, the mark is checked after that answer, and the copy is not kept | `TestRolledBackMetadataStopsAndARestoreKeepsNewerCopies` |
| `gc --delete-kept` | The operator's word, a finished check, and no unreadable object. It does not ask whether a salvage has succeeded. | `TestRecoveriesLoseNoConfirmedWrite` |
| A kept duplicate, during a restore on full nodes | The record of the same version names another copy in that site, which was read in full | `TestRestoreLinksMoreMovedCopiesThanTheFreeSpaceHolds` |
| Repair, drain, rebalancing and relinking: the replaced copy | One entry links a verified copy in the same site and unlinks the old one | `TestCutDuringRepairNeverCountsAPartialCopy` |
| A surplus copy | Every byte of the remaining ones was read, the record still names them all, and the placement epoch is current | `TestRemovalPlannedUnderAnOldMapIsRefused` |
| A damaged copy, by its own repair | The replacement has the record's checksum. Without one, the damaged copy stays. | `TestBlobWithoutAGoodCopyIsAnErrorAndIsKept` |
| `node remove` | No referenced copy after the fence, and none that awaits salvage; otherwise `--accept-data-loss` | `TestRemovalOfANodeThatIsDownIsRefusedWhileASalvageIsPending` |
| Superseded databases | `gc --delete-kept` | |

## The doubtful ones

| Doubt | Outcome |
| --- | --- |
| A restore deletes what a lost entry has published | It did: N785 |
| A restore's effect comes after its command has ended | It did: [N911](bugs/n911-write-confirmed-into-a-removed-bucket.md) and [N912](bugs/n912-failed-rollback-applied-later.md) |
| The expiry of a backup races with its finish, and both backups go | Prevented by the order in shard 0; see [N784](bugs/n784-dead-gateways-backup-blocked-publishing.md) |
| A restore on a full cluster waits for itself | It did: [N913](bugs/n913-restore-on-full-nodes-never-ended.md) |
| A restore releases the other backups in its snapshot | They were replaced when this one finished. A later backup is not in the snapshot, and what only it lists is kept until `--delete-kept`. By reading. |
| `gc --delete-kept` after a salvage that has run out of space | Deletes the rest, as a model tester saw. That is its documented request, and the status shows the pending salvage. A refusal would need another flag. |
