# N798: one malformed input failed a worker's later tasks

**Found by** a model tester of field reports.

**Symptom.** A parser broke a worker's process pool, and the worker answered every later task with status 1.

**Cause.** A worker was kept after any status.

**Fix.** A worker's second failure in a row does not count, and its task runs again in a new worker. Doing so for every failure of a used worker would cost a start for each bad input.
If all tasks fail, each would cost a start. So from 16 failed tasks in a row, only each power of two does.

**Cost.** A start for two adjacent failures. After 16 bad inputs in a row, a broken worker can fail as many tasks again.

**Test.** `TestBrokenWorkerFailsNoOtherTask`.
