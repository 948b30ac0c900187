# N1170: a metadata node of version 4 still begins a rival epoch in a rollback

**Found by** a model tester of the fix of [N1061](n1061-rollback-served-in-a-minority.md). It is open, and version 4 has it by itself.

**Symptom.** The gateways were upgraded, and the metadata nodes were not. A site was cut off as it installed the control group's backup, and the operator repeated the rollback in the other one.
In 5 of 8 runs both sites were `unavailable` after the heal. The advised restore then continued from the isolated site's map, so a later bucket was gone, and its objects were not salvaged.

**Cause.** That node ignores the previous voters in the request, and leads alone.

**Not tried.** A gateway could choose an upgraded node for the installation, and refuse if there is none. That would leave a cluster that has gone back to version 4 only that version's gateways for a rollback.

**Test.** `TestKnownBugRollbackOnVersion4LeadsInAnIsolatedSite` sends the request as version 4 reads it.
