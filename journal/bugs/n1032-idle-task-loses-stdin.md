# N1032: a task that waits loses its worker's stdin

**Found by** a model tester of the fix of N845, which caused it.

**Symptom.** A right worker read stdin in one thread, and ran its task in a `multiprocessing.Pool`. A task that waited for over 5 s failed with "exited without answering". Version 4 ran it.

**Cause.** From outside, that worker looks like one with a timer and an unflushed answer. It got the end of stdin, and exited there, as the protocol demands.

**Fix.** The outcome tells the two apart: an unflushed answer arrives at the exit. If nothing does, or a failure, which a second tester got from a worker that cancels its task there, the task runs again, and that sandbox no longer closes stdin beside a timer.

**Cost.** Such a worker loses about 5 s and one start in each sandbox. One with a timer that never answers, or does not flush and has had a failed task, waits for `--timeout`, as in version 4.
A worker that finishes its task first gets a needless note to flush.

**Test.** `TestTaskThatSleepsBesideTheReaderOfStdinSucceeds` and `TestTaskThatTheEndOfStdinCancelsSucceeds`.
