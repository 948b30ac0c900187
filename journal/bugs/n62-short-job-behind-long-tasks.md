# N62: a short job waited behind long tasks

**Found by** a model tester of overload.

**Symptom.** Behind three jobs of long tasks, `wc -c` of one object did not start, and its status gave no reason.

**Cause.** Long tasks that had started in the headroom kept it.

**Fix.** If no task has started within the headroom for a second, each job without a running task may start one beyond it. That ends at four tasks for each core, or where the tasks' memory limits
add up to the node's memory: without a bound, 400 queued jobs would run the node out of memory. A job that still waits says so after 5 s.

**Cost.** Long tasks can share a core with three others, so they take longer.

**Test.** `TestShortJobStartsWhenLongTasksFillTheHeadroom`.
