# N925: a worker answered from damaged data that it had kept

**Found by** a model developer, by reading the code of [N797](n797-kept-input-was-not-verified.md).

**Symptom.** A worker read a damaged copy, and cached its result. The node discarded that attempt and ran the task again on an intact copy, in the same worker, which answered from its cache.

**Cause.** The worker returned to the pool at its answer, before the verification, and whatever that found. It also outlived a read of a corrupt compressed input, which the next region's task shares.

**Fix.** A worker whose task has files on disk waits for their verification, and ends if that fails. After a revocation the verification goes on for two starts' time, so that this still costs no start.
A damaged compressed input ends the worker if the task has variables. Without those, no other task has the object.

**Cost.** The worker idles during the verification, as its slot did before. In a table, each damaged input costs a start.

**Tests.** `TestWorkerThatHasReadADamagedCopyServesNoOtherAttempt` and `TestReadsThroughAWorkersKeptFileCountForTheirTask`.
