# N334: tasks without files failed on a node below its reserve

**Found by** a model tester of faults.

**Symptom.** 2 to 20 of 3,000 tasks of `sed | awk` failed with `DiskLimitExceeded`, and 0 B of scratch.

**Cause.** The watchdog took the descriptors that the runner sends to a persistent process for the task's own.

**Fix.** A provisional execution that exceeds a disk limit runs again in new processes, which decides. Cost: that second run.

**Test.** `TestPersistentProcessesRunBelowTheReserve`.
