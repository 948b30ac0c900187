# N15: a restore superseded an intact replica that was down

**Found by** a model tester of the operator's tools.

**Symptom.** All metadata disks were lost, except that of a stopped node which `cluster.toml` does not list. The restore did not name it, and returned its
shards to the backup.

**Cause.** A restarted gateway has no map while the control group is empty, so the restore planned with the nodes of `cluster.toml`.

**Fix.** The status, the restore and `site remove` use the newest topology that the gateway has saved or heard of. The restore is refused while a metadata node
reports a newer one. No cost.

**Test.** `TestRestoreWaitsForAnIntactReplicaOnAnAddedNode`.
