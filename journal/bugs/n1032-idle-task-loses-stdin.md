# N1032: a task that waits loses its worker's stdin

**Found by** a model tester of the fix of N845, which caused it.

**Symptom.** A right worker read stdin in one thread, and ran its task in a `multiprocessing.Pool`. A task that waited for over 5 s failed with "exited without answering". Version 4 ran it.

**Cause.** From outside, that worker looks like one with a timer and an unflushed answer. It got the end of stdin, and exited there, as the protocol demands.

**First fix** (b8318acc). An unflushed answer arrives at the exit. If nothing did, or a failure, which a second tester got from a worker that cancels its task there, the task ran again with stdin left open.
That cost such a worker about 5 s and one start in each sandbox, and still trusted status 0.

**Fix.** A worker with a timer keeps its stdin ([N1160](n1160-end-of-stdin-truncates-a-task.md)).

**Test.** `TestTaskThatSleepsBesideTheReaderOfStdinSucceeds` and `TestTaskThatTheEndOfStdinCancelsSucceeds`.
