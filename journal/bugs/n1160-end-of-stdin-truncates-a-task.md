# N1160: the end of stdin truncated a worker's task

**Found by** a model tester of the fix of [N1035](n1035-event-loop-hides-an-unflushed-answer.md). Its regression test showed that the fix of [N845](n845-unflushed-answer-with-a-timer.md) had the same fault. Version 4 has neither.

**Symptom.** A worker flushed its answers, and stopped its work at the end of stdin. A task that waited for over 5 s succeeded with 1 of 2 lines. A Node.js worker that killed its child there failed its task.

**Cause.** The runner took an idle worker with a timer or an event loop for one with an unflushed answer, and closed its stdin. An answer with status 0 that this has caused looks like one that it has flushed.

**Fix.** Both fixes are undone. As in version 4, stdin is closed only if no thread can wake by itself.

| Option (not built) | Why not |
| --- | --- |
| Discard that answer, and run the task again with stdin open | A worker that does not flush then waits for `--timeout` anyway, and a right one pays for a second run |
| Fail the task with the advice to flush | It fails every right worker whose task waits for 5 s |
| Close stdin only if `output_file` exists and is not open | A worker that opens it for each record is still cut short |

**Cost.** N845 and N1035 are open again: such a worker that does not flush waits for `--timeout`.

**Test.** `TestTaskThatTheEndOfStdinWouldTruncateIsComplete`.
