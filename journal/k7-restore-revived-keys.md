# K7: a restore revived revoked keys

**Found by** a model's review of the code and the documents.

**Symptom.** A key that was revoked after a backup worked again after the restore.

**Cause.** The restored map was the backup's.

**Fix.** The restoring gateway sends the keys, grants and groups of its cached map. If that is newer than the backup and of the same epoch, the backup's users
get their current keys, and lose the grants and memberships that have been removed, before the database is installed. The last administrator key always stays.
No cost.

**Still open.** These remain:

- A restarted gateway has no cached map. Saving one would put every gateway's disk among the copies of the sealed secrets.
- An object that was deleted after the backup is listed without bytes. Dropping its record would make it look like one whose holders are only late or damaged.
- The objects of a bucket that the restored map lacks stay unreachable, and the map cannot tell whether it was deleted or lost.
- Salvage lacks headers, tags and outputs of up to 256 bytes, which exist only in the lost records.

**Test.** `TestRestoreKeepsAKeyRotationThatItsGatewayKnows` and `TestAmendedBackupAllowsNothingThatTheKnownMapDenies`.
`TestKnownBugRestoreThroughARestartedGatewayRevivesAKey` shows the first open case.
