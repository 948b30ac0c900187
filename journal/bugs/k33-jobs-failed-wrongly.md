# K33: jobs failed without cause

**Found by** the project's own review.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A retry after a quota eviction conflicted with its own files | That of [N60](n60-retry-conflicted-with-own-files.md) | The same | The same |
| Replacing a grant by narrower ones gave `AccessDenied` | The plan keeps only the common prefix of the keys under each grant | If that prefix is denied, each input, sidecar and asset is checked | `TestJobKeepsItsRightsWhenAGrantIsSplit` |
| A restore in a reduce phase failed the job | Reducers failed on the missing rows, and those failures were committed | A reducer's failure commits only after the earlier stages' results have been counted. If some are missing, the next claim runs them again | `TestReducerFailureIsNotCommittedOverLostResults` |

**Cost.** After a grant was split, each change of the cluster map scans the inputs once.
