# N1185: a restore without a backup finalized the upgrade

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** During a rolling upgrade, `admin restore --yes` continued the control group empty. Version 5 was then active, and the four storage nodes of version 4 exited. No node could go back.

**Cause.** An empty map got the initial rows of a new cluster, which has the newest version.

**Fix.** After a restore, the host that proposes those rows gives them the highest version that it or the restoring gateway has seen active, as a backup gets. See [N1184](n1184-restore-without-a-backup-dropped-buckets.md) for why the state machine does not.

**Test.** `TestRestoreWithoutABackupFinalizesNoUpgrade`. The tester's script ends healthy in version 4.
