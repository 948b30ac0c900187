# N832: slow readers of a job's outputs exhausted a gateway's memory

**Found by** a model tester of limits.

**Symptom.** 100 slow clients of `job cat` took a gateway to 4.3 GB.

**Cause.** Each read up to 14 batches ahead, and reserved nothing. Neither did the listings of results and of jobs.

**Fix.** Each batch raises the request's reservation before it is fetched. A stream needs memory for one batch, and otherwise gets `SlowDown`. It reads further ahead only while three quarters of the budget stay free,
so slow readers cannot take the room of other requests with that. The listings reserve for each page once they know its size. The peak is now 1.3 GB.

**Cost.** On a gateway whose requests hold over 512 MiB, a new stream does not overlap its reads and writes.

**Tests.** `TestReadAheadEndsAtTheReservedMemory`, `TestSpareMemoryLeavesMostOfTheBudgetToOthers` and `TestReadersOfJobsReserveMemoryAndDoNotBlockEachOther`.
