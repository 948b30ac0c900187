# N1154: a restore emptied a shard whose only voter was merely down

**Found by** a model tester of the recoveries, on real processes.

**Symptom.** In a rollback, the node that had installed a shard's backup crashed after the other replicas were reset, and stayed down for `--replica-rebuild-delay`.
`admin restore --yes` then continued the shard empty without `--force`. The node returned on its intact disk and was discarded, and 9 and 16 of 20 saved objects gave 404. Their bytes were kept.

**Cause.** The controller reassigns the replicas of a dead node also in a group without a leader, and the restore required answers only from the assigned nodes.

**Fix.** For a lost group, every metadata node of a data site must answer, unless it has been removed.
Reassigning nothing without a leader was not tried: it changes the controller's behavior in every outage.

**Cost.** A restore needs `--force` while a metadata node without a replica of that group is down.

**Test.** `TestSilentUnassignedNodeMayHoldALostGroup`.

**What failed.** The first version also applied while the control group was lost. The gateway then has only an old map, which listed removed nodes, so `TestRestoreAfterMostInitialMetadataNodesWereReplaced` was refused.
The second version left that state out, and so overlooked a shard's reassigned only voter if the control group was lost afterwards.
The nodes now come from the latest topology, which every node saves. The gateway's view merges that into an old map, and only the merge had the removed nodes.

That version made the same test fail by chance. A node saves the topology once a second, and the test's `waitForSavedTopology` waited only for the groups' new locations, not for the removals that follow them.
When it then erased every other disk, no survivor knew of the last removals, and the restore rightly asked for those nodes or `--force`. In ten runs, the seven with such a saved topology failed, and the other three passed.
The helper now waits for the removals too, and the tests' assertions are unchanged.
