# K14: a job on the host mixed versions of a program

**Found by** a model reviewer of version 4's changes.

**Symptom.** On nodes whose programs differed, or were updated during it, a job succeeded with results of both versions.

**Cause.** `ToolMismatch` had been deleted, because it inferred programs from the command's text.

**Fix.** [Digests of the programs that tasks execute](../host-programs.md), which also has the cost.

**Tests.** `TestEachUsedProgramOfTheHostIsReported`, `TestJobFailsIfItsProgramIsUpdated` and `TestJobFailsIfItsNodesHaveDifferentPrograms`.
