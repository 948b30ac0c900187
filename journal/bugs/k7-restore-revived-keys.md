# K7: a restore revived revoked keys and removed lifecycle rules

**Found by** a model's review of the code and the documents.

**Symptom.** A key that was revoked after a backup worked again after the restore. A removed lifecycle rule would have deleted versions, versioning was switched off
again, and the objects of later buckets were unreachable in shards that had lost nothing.

**Cause.** The restored map was the backup's.

**Fix.** The restoring gateway sends what it knows of the lost map, which [amends the old one](n116-restore-from-a-replica-was-not-amended.md) before any node acts on it.
Each gateway saves that knowledge in `known-map`, so it survives a restart. The file has no secrets, because the gateway's disk has the key that opens them.
A gateway that cannot read the map also leaves that file's content in the memory of the control group's hosts, and the restore uses the latest. Letting the hosts ask their callers
was rejected: an emptied host cannot tell a gateway from a storage node that it dials, and a storage node runs users' code.

| Row | After the restore |
| --- | --- |
| Keys, grants, group members | Removed if the known map is later and of the same epoch, and lacks them. An administrator [may keep one](n149-restore-revived-every-administrator.md). |
| Lifecycle rules | Disabled unless the known map has the same rules for the bucket |
| Versioning, copies per site | The setting that keeps more |
| Later buckets | Kept, unless every group returns to the backup |

**Cost.** A gateway writes and syncs the file after each change of the map, at most five times a second, and reads it each second of an outage. After its restart, a key that was added since the backup is lost
while its predecessor stays revoked, so that user needs a new one.

**Still open.**

- The key is revived if no running gateway has saved the revocation, so nothing reachable records it, or if the restore precedes its offer, which takes about 3 s. The same holds for a backup from before an earlier recovery: there an absent row may have been lost.
- An object that was deleted after the backup is listed without bytes. Dropping its record would make it look like one whose holders are only late or damaged.
  To tell them apart, each storage node would have to keep a synced record of every deletion for as long as any backup exists, and tell deletions from moves.
  So the status stays `unavailable` until those keys are deleted or replaced. On real processes, a restore of one shard left 9 such keys, and the status was `healthy` 12 s after their deletion.
- Salvage lacks headers, tags and outputs of up to 256 bytes, which exist only in the lost records.

**Test.** `TestRestoreKeepsAKeyRotationThatItsGatewayKnows`, `TestRestoreThroughARestartedGatewayRevivesNoKey`, `TestRestoreThroughAnEmptiedGatewayUsesAnotherGatewaysMap`, `TestRestoreOfTheControlGroupKeepsLaterBucketsAndVersioning` and the
two `TestAmendedBackup...`. `TestKnownBugRestoreThroughAnEmptiedGatewayRevivesAKey` and `TestKnownBugRestoreListsAnObjectWithoutBytes` show the first two open cases.
