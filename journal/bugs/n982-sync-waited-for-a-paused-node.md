# N982: sync waited 2 s for each object while a storage node was paused

**Found by** a model tester of the fix for N888. It was not released.

**Symptom.** A `sync` of 6,000 unchanged files took 10 s, and 0.2 s in version 4.

**Cause.** `sync` needs one confirmed copy, and `stat` waited for every node up to `confirmationTimeout`.

**Fix.** The gateway waits for no node once each object has a confirmation. At first that was a parameter of `stat`, which [the batches](n888-sync-skipped-a-lost-object.md) have replaced.

**Cost.** None.

**Test.** `TestConfirmationWaitsForOnlyOneCopy`.
