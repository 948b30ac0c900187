# N833: jobs with `--each` exhausted the schedulers' memory

**Found by** a model tester of limits.

**Symptom.** 150 jobs with `--each` over 100,000 objects held 3.2 GB of a scheduler's heap.

**Cause.** A table keeps the sorted keys of its inputs until it has listed its last task, and the budget of [N53](n53-queued-jobs-exhausted-schedulers.md) did not count them.

**Fix.** Listings of over 1 MiB share 384 MiB, and two are loaded at a time. A user's next job waits, with the reason in its status, while that user's listings have twice what is free. So other users keep room.

**Cost.** Such a job can wait until an earlier one has listed its last task. Its first MiB of keys is listed twice.

The size of one listing had no bound until [N955](n955-one-table-exceeded-the-memory.md).

**Test.** `TestTablesShareTheSchedulersMemory`.
