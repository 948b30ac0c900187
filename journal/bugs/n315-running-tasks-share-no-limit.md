# N315: each running task gets the whole limit of free space

**Found by** a model tester of the fix of [N272](n272-running-task-had-no-space-limit.md).

**Symptom.** Twenty slow maps took 89% of the free space, and a write got 503.

**Cause.** The limit subtracts only committed outputs, so N running tasks may take 3N/(3N+4) of the space.

**Open.** No fix was built. A sum over one job's tasks on a node would still allow 90% with three nodes or jobs. A real bound needs every node to report its outputs in progress to every scheduler.

**Test.** `TestKnownBugEachRunningTaskGetsTheWholeLimit`.

This describes version 3. [Version 4](../job-space.md) replaces it.
