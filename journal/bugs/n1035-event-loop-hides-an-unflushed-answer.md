# N1035: an event loop hides an unflushed answer (open)

**Found by** a model tester of the fix of N845. Version 4 has it too.

**Symptom.** A worker that awaited stdin with asyncio, and did not flush its answer, made each task wait for `--timeout`.

**Cause.** Only a thread in `read` counts as waiting for stdin.

**Tried and undone** (a1be8932). So does one in `epoll`, `poll` or `select` that waits for stdin's input. The runner reads those descriptors from `fdinfo` or from the worker's memory.
Such a thread counts as having a timer, so the worker must be idle for 5 s, and the rerun of [N1032](n1032-idle-task-loses-stdin.md) was to undo a wrong finding.

An event loop watches stdin during its tasks too, so a task that waited for 5 s lost it, and could commit a truncated output ([N1160](n1160-end-of-stdin-truncates-a-task.md)).

**Tests.** `TestKnownBugUnflushedAnswerOfAnEventLoopNeverArrives`, `TestTaskThatSleepsInTheEventLoopOfStdinSucceeds`.
