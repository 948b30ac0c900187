# N844: other tasks shrank a task's pipes

**Found by** a model tester of tasks.

**Symptom.** Beside 100 tasks with pipelines, a script with `tee` and a FIFO deadlocked until its timeout, also after the other job was cancelled.

**Cause.** The kernel counts the pages of pipes for each user ID, and beyond `fs.pipe-user-pages-soft` creates pipes of 8 KiB. All tasks of a machine have one ID, and a task with output took 128 pages for its stdout alone.

**Fix,** in three parts, since the default limit is only 1,024 pipes of the normal size and no budget makes 300 tasks fit in that:

- The package raises the limit 64 times. Pipes still count against a task's memory cgroup.
- A node enlarges the pipes of only as many running tasks as fit in its share of a quarter of the limit: 25 on a machine with the default. The others keep 64 KiB.
- Once a task has used no CPU time for a second, the watchdog enlarges its pipes of 8 KiB to 64. The kernel refuses that while the limit is exceeded, so the deadlock becomes a wait for other tasks.

The cost of the smaller pipes on a machine with the default limit was not measured. The reproduction passes with the kernel's limit unchanged.

**Not fixed.** A job can still use up the limit with its own pipes, and delay such a script for as long as it runs. That needs a user ID for each sandbox, which a node without root does not have.
Starting no task while the limit is exceeded would cap a machine at about 150 tasks.

**Test.** `TestTaskThatIsBlockedOnAShrunkenPipeContinuesAfterTheOtherJob`, `TestTasksBeyondThePipeBudgetKeepDefaultPipes`, and for the rest `TestKnownBugAnotherJobShrinksATasksPipes`.
