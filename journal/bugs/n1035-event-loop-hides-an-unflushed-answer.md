# N1035: an event loop hides an unflushed answer

**Found by** a model tester of the fix of N845. Version 4 has it too.

**Symptom.** A worker that awaited stdin with asyncio, and did not flush its answer, made each task wait for `--timeout`.

**Cause.** Only a thread in `read` counts as waiting for stdin.

**Fix.** So does one in `epoll`, `poll` or `select` that waits for stdin's input. The runner reads those descriptors from `fdinfo` or from the worker's memory.
Such a thread counts as having a timer, so the worker must be idle for 5 s, and the rerun of [N1032](n1032-idle-task-loses-stdin.md) undoes a wrong finding.

**Cost.** An event loop watches stdin during its tasks too. A right worker whose task is idle for over 5 s loses that time and one start in each sandbox, or gets a needless note to flush.

**Test.** `TestUnflushedAnswerOfAnEventLoopArrives`, `TestTaskThatSleepsInTheEventLoopOfStdinSucceeds`.
