# N845: an unflushed answer of a worker with a timer never arrives (open)

**Found by** a model tester of tasks.

**Symptom.** A Java worker, or a Python one with a `multiprocessing.Pool`, that did not flush its answer made each task wait for `--timeout`.

**Cause.** The runner closed stdin only if no thread of the worker could wake by itself.

**Tried and undone** (36b5ee86). With such a thread, it closes stdin once the thread that reads stdin has not moved for 5 s, the worker has used at most 100 ms of CPU time in that period, and no thread is runnable.
The last condition keeps a busy node from causing it. A worker that reads stdin in one thread and sleeps for 5 s in another also gets the end of stdin, which failed its task ([N1032](n1032-idle-task-loses-stdin.md)).

A rerun mended that, but not a worker that stops its task there and answers with status 0 ([N1160](n1160-end-of-stdin-truncates-a-task.md)).

**Test.** `TestKnownBugUnflushedAnswerOfAWorkerWithATimerNeverArrives`.
