# N225: a launcher skipped a tool whose interpreter was not mounted

**Found by** a model tester of the fix of N215. Version 2 has it too.

**Symptom.** `timeout 10 rev` succeeded with the system's `rev` if the tool's script named an interpreter outside the sandbox. A direct call failed with status 127.

**Cause.** `execve` returns ENOENT for the interpreter, so `execvp` continues along `PATH`. The node's check tested only the script's permissions.

**Fix.** It also tests each `#!` interpreter and ELF loader in the chain, and the node runs no tasks if one is hidden and `PATH` has another program of the tool's name.
An interpreter that the node itself lacks does not count: tasks then behave as plain bash does there, and one stale script in a large environment would stop all jobs.
Cost: the node reads each tool's header at its start. A later change is found only at the next start.

**Test.** `TestToolWithoutItsInterpreterIsRefused`.
