# N1184: a restore without a backup dropped every bucket

**Found by** a model tester of the operator's tools, on real processes, together with [N1185](n1185-restore-without-a-backup-finalized-the-upgrade.md).

**Symptom.** Only the control group's hosts lost their disks. After `admin restore --yes` the status was `healthy`, and 50 of 50 objects gave 404 in three of three runs.
Salvage found nothing, because the intact shards still referenced the copies.

**Cause.** An empty map saves the amendment until it gets its initial rows, and saved only the nodes and the topology of what the gateways knew.

**Fix.** The amendment has the known buckets in a field of its own, which is saved. The host that proposes the initial rows reads it, and adds those buckets by the rule for a backup: an administrator owns them, and they have no lifecycle rules.

**Rejected by reasoning.** Saving the bucket rows and adding them in the state machine is a changed effect, which needs a command of version 5. An emptied host proposes in version 4 even after the finalization.
With the chosen fix, a replica of version 4 saves the unknown field and applies the same rows.

**What failed.** A host of version 4 proposes the rows without the buckets, and a second tester showed that the restore chose one although upgraded ones answered. It now prefers an upgraded node among equal logs, and refuses to continue the control group empty on any other.
That node is the only member for at least a second, in which any node's read of the map makes it propose the rows.

**Cost.** The command that amends an old replica has each bucket twice, about 25 MB at the limit of 100,000.

**Tests.** `TestRestoreWithoutABackupKeepsTheKnownBuckets` and `TestRestorePrefersAnUpgradedNodeAmongEqualLogs`. The tester's script reads all 50 objects.
