# N982: sync waited 2 s for each object while a storage node was paused

**Found by** a model tester of the fix for N888. It was not released.

**Symptom.** A `sync` of 6,000 unchanged files took 10 s, and 0.2 s in version 4.

**Cause.** `sync` needs one confirmed copy, and `stat` waited for every node up to `confirmationTimeout`.

**Fix.** With `any_copy`, which `sync` sends, `stat` returns at the first confirmation. A gateway of version 4 ignores the parameter.

**Cost.** None.

**Test.** `TestSyncWaitsForOnlyOneCopy`.
