# N116: a restore from old replicas revived keys and undid a site's return

**Found by** a model tester of the operator's tools.

**Symptom.** The metadata nodes returned on old disks. After `admin restore`, a revoked key worked again, and a site that had been added since was removed again.

**Cause.** Only an installed backup was [amended](k7-restore-revived-keys.md). A replica that was promoted was not.

**Fix.** The promotion's log write carries the amendment as a command, which precedes the first entry of the new epoch. No cost.

**Test.** `TestRestoreFromAnOldReplicaRevivesNoKeyOrLifecycleRule`.
