# N224: restoring a backup whose metadata nodes were drained and stopped left no leader

**Found by** a model tester of the fix of [N209](n209-backup-named-only-removed-hosts.md).

**Symptom.** `admin restore` hung, and no group had a leader.

**Cause.** That fix kept the later topology only if a host had been removed.

**Fix.** The later assignment of the replicas is always kept. The nodes get the backup's states, as before. No cost.

**Test.** `TestAmendedBackupKeepsTheLaterHostsOfADrainedNodesReplicas`.
