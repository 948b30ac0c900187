# N1170: a metadata node of version 4 began a rival epoch in a rollback

**Found by** a model tester of the fix of [N1061](n1061-rollback-served-in-a-minority.md). Version 4 has it by itself.

**Symptom.** The gateways were upgraded, and the metadata nodes were not. A site was cut off as it installed the control group's backup, and the operator repeated the rollback in the other one.
In 5 of 8 runs both sites were `unavailable` after the heal. The advised restore then continued from the isolated site's map, so a later bucket was gone, and its objects were not salvaged.

**Cause.** That node ignores the previous voters in the request, and leads alone.

**Fix.** A rollback uploads each group to an upgraded replica of a data site. If a group has none, its plan is refused, and names the node and its version. The other replicas may run version 4: they only have to answer the probe.

**Cost.** A cluster whose metadata nodes all run version 4 must upgrade those of one site before an upgraded gateway rolls it back. A restore of lost groups is not affected.
A gateway of version 4 still rolls back as that release does, because a node cannot tell its request from an ordinary restore. That case stays in the known issues.

**Test.** `TestInterruptedRollbackStopsTheWritesOfVersion4Replicas` expects the refusal, and then runs its case with one site's metadata nodes upgraded.
