# N215: a tool that links to an unmounted directory was skipped

**Found by** a model tester of the fix of N207.

**Symptom.** Jobs succeeded with the system's program of that name.

**Cause.** The link has no target in the sandbox, so the search of `PATH` continued.

**Fix.** The node's trial sandbox checks each program of the tool directories. If tasks cannot execute one and would find another, the node runs no tasks. Cost: one start of bash at the node's start. A link that is made later is found only at the next start.

**Test.** `TestToolThatTasksCannotExecuteIsRefused`.
