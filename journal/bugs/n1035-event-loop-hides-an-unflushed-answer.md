# N1035: an event loop hides an unflushed answer (open)

**Found by** a model tester of the fix of N845. Version 4 has it too.

**Symptom.** A worker that awaited stdin with asyncio, and did not flush its answer, made each task wait for `--timeout`.

**Cause.** Only a thread in `read` counts as waiting for stdin.

**Not fixed,** and no fix was built. The descriptors of an `epoll` are in its `fdinfo`, but those of `poll` and `select` are in the worker's memory.
And an event loop watches stdin during its tasks too, so every right asynchronous worker with a slow task would pay for a wrong finding, as in [N1032](n1032-idle-task-loses-stdin.md).

**Test.** `TestKnownBugUnflushedAnswerOfAnEventLoopNeverArrives`.
