# N323: a node without a free descriptor committed truncated outputs, or another input's

**Found by** a model tester, with a history checker.

**Symptom.** While a storage node's `RLIMIT_NOFILE` was lowered for 20 ms at a time, a job succeeded with outputs that were empty, truncated or those of other inputs.

**Cause.** `recvmsg` drops a descriptor that it cannot install, and reports that only with `MSG_CTRUNC`. The node took the reply that should have carried the stdout pipe for the final one, and the real one answered the next task.

**Fix.** Both functions that receive descriptors fail on that flag. The node then discards the runner, and the task runs again.

**Test.** `TestFrameThatLostItsDescriptorIsAnError`.
