# N831: a row with many objects ended its nodes

**Found by** a model tester of limits.

**Symptom.** A row of 11,000 objects on a slow disk ended its node with `thread exhaustion`. The attempt did not count, so the task went on to the next node.

**Cause.** Each file had a goroutine, and all of them read at once when the command ended. A lost session was no fault of the task.

**Fix.**

- Only a task's first eight files have a goroutine beside its command. The node has 64 slots for the checks of the others, 64 for all reads of verifications, and 256 for the fetches of such rows.
- A task fails with `Internal` at the eighth lost attempt, if the node's process has ended in the seven before. The scheduler learns that from a refused connection, or from another process ID in a response.
  Counting all lost sessions would fail long tasks for pauses, cuts and overloads. A crash cannot be told from a kill, since the kernel's answer to a lack of memory is one.
- A panic in the work for an attempt discards it, which eight attempts bound. One in a job's scheduler fails that job.

**Cost.** A task fails if an operator kills its node eight times, and so can one that shares its nodes with the culprit. A new scheduler counts from zero.
A fatal error of the runtime, and a panic in an RPC handler or in a goroutine of another package, still end the process.

**Tests.** `TestFileChecksOfAllTasksAreBounded`, `TestTaskThatEndsItsNodesFailsAfterABound`, `TestPanicOfAnAttemptEndsNoNode` and `TestPanicOfARunnerFailsItsJob`.
